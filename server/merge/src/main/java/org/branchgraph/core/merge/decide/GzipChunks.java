package org.branchgraph.core.merge.decide;

import com.google.common.collect.Streams;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.branchgraph.api.Chunks;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.MergeSide;

/**
 * Compares chunks of two sides. Gzip puts the time of writing into its header, so equal values make
 * different chunks.
 */
record GzipChunks(MergeSide side, MergeSide otherSide) {
  private static final Pattern CODEC =
      Pattern.compile("\"(name|id)\"\\s*:\\s*\"(numcodecs\\.)?gzip\"");

  /** What comes before the time, in a header without optional parts. */
  private static final byte[] START = {0x1f, (byte) 0x8b, 8, 0};

  /** Bounds the work for a chunk of at most 1 MiB that is proved to be gzip. */
  private static final int PROOF_BYTES_MAX = 64 << 20;

  static boolean isNamedIn(String metadata) {
    return CODEC.matcher(metadata).find();
  }

  boolean haveEqualValues(String chunk, String other) {
    return differOnlyInTimes(chunk, other) && beginsAsGzip(chunk);
  }

  /** A shard has a header for each of its chunks. Any other difference shows in a checksum. */
  private boolean differOnlyInTimes(String chunk, String other) {
    if (chunk.equals(other) || Chunks.isIndex(chunk) != Chunks.isIndex(other)) {
      return chunk.equals(other);
    } else if (!Chunks.isIndex(chunk)) {
      return Arrays.equals(
          withoutTimes(side.content(chunk)), withoutTimes(otherSide.content(other)));
    }
    List<String> parts = parts(side, chunk);
    List<String> others = parts(otherSide, other);
    return parts.size() == others.size()
        && Streams.zip(parts.stream(), others.stream(), this::differOnlyInTimes).allMatch(it -> it);
  }

  private static List<String> parts(MergeSide side, String index) {
    return side.read(List.of(Slots.all(index))).getFirst().stream()
        .map(Version::getKey)
        .sorted(Comparator.comparing(Slots::slot))
        .map(Slots::chunk)
        .toList();
  }

  private static byte[] withoutTimes(ByteString chunk) {
    byte[] bytes = chunk.toByteArray();
    for (int at = 0; at + START.length + Integer.BYTES <= bytes.length; at++) {
      int time = at + START.length;
      if (bytes[at] == START[0] && Arrays.equals(bytes, at, time, START, 0, START.length)) {
        Arrays.fill(bytes, time, time + Integer.BYTES, (byte) 0);
      }
    }
    return bytes;
  }

  private boolean beginsAsGzip(String chunk) {
    if (Chunks.isIndex(chunk)) {
      return parts(side, chunk).stream().limit(1).anyMatch(this::beginsAsGzip);
    }
    ByteString bytes = side.content(chunk);
    try (InputStream in = new GZIPInputStream(bytes.newInput())) {
      ByteStreams.limit(in, PROOF_BYTES_MAX).transferTo(OutputStream.nullOutputStream());
      return true;
    } catch (EOFException cut) {
      return bytes.size() == Chunks.BYTES;
    } catch (IOException notGzip) {
      return false;
    }
  }
}
