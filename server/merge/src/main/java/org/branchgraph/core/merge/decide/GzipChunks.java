package org.branchgraph.core.merge.decide;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;

/** Gzip puts the time of writing into its header, so equal values make different chunks. */
final class GzipChunks {
  private static final Pattern CODEC =
      Pattern.compile("\"(name|id)\"\\s*:\\s*\"(numcodecs\\.)?gzip\"");

  /** What comes before the time, in a header without optional parts. */
  private static final byte[] START = {0x1f, (byte) 0x8b, 8, 0};

  /** Bounds the work for a chunk of at most 1 MiB that is proved to be gzip. */
  private static final int PROOF_BYTES_MAX = 64 << 20;

  private GzipChunks() {}

  static boolean isNamedIn(String metadata) {
    return CODEC.matcher(metadata).find();
  }

  /** A shard has a header for each of its chunks. Any other difference shows in a checksum. */
  static boolean haveEqualValues(ByteString one, ByteString other) {
    return one.size() == other.size()
        && Arrays.equals(withoutTimes(one), withoutTimes(other))
        && isGzip(one);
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

  private static boolean isGzip(ByteString chunk) {
    try (InputStream in = new GZIPInputStream(chunk.newInput())) {
      ByteStreams.limit(in, PROOF_BYTES_MAX).transferTo(OutputStream.nullOutputStream());
      return true;
    } catch (IOException notGzip) {
      return false;
    }
  }
}
