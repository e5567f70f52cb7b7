package org.branchgraph.pump;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.ChunkHead;
import org.branchgraph.api.Range;
import org.branchgraph.api.Run;
import org.jspecify.annotations.Nullable;

/**
 * A chunk that is read only when it is needed.
 *
 * @param label what errors call it
 * @param knownHead from an index that has a checksum of its own
 */
public record StoredChunk(String label, long size, Opener opener, @Nullable Head knownHead) {
  private static final long FILE_BYTES_MAX = 90 << 20;
  private static final long BATCH_BYTES = 256 << 10;
  private static final int BATCH_CHUNKS_MAX = 128;

  /** Gives the chunk's bytes from their start. */
  @FunctionalInterface
  public interface Opener {
    InputStream open() throws IOException;
  }

  /** The run that a chunk is part of, and its first key. */
  public record Head(Run run, ByteString start) {}

  public static StoredChunk of(ByteString bytes) {
    return new StoredChunk("a chunk", bytes.size(), bytes::newInput, null);
  }

  static StoredChunk of(Path file) throws IOException {
    long size = Files.size(file);
    if (size > FILE_BYTES_MAX) {
      throw new IOException(file + " is too large to be a chunk; check the path");
    }
    return new StoredChunk(file.toString(), size, () -> Files.newInputStream(file), null);
  }

  public Head head() {
    return new Head(run(), start());
  }

  /** Reads it all. A sound chunk in another's place does not pass. */
  public boolean isSound() {
    ByteString bytes = read();
    return ChunkHead.matches(bytes) && (knownHead == null || knownHead.equals(of(bytes).head()));
  }

  ByteString read() {
    try (InputStream in = opener.open()) {
      return UnsafeByteOperations.unsafeWrap(in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads only the chunk's first field, which {@link #verify} vouches for. */
  Run run() {
    if (knownHead != null) {
      return knownHead.run();
    }
    try (InputStream in = opener.open()) {
      CodedInputStream fields = fields(in);
      fields.readTag();
      return fields.readMessage(Run.parser(), ExtensionRegistryLite.getEmptyRegistry());
    } catch (IOException e) {
      verify();
      throw new UncheckedIOException(e);
    }
  }

  /** In the order of their keys, so that the cluster need remember only a few ranges as done. */
  static List<StoredChunk> inOrder(List<StoredChunk> chunks) {
    Map<StoredChunk, ByteString> starts = new IdentityHashMap<>();
    chunks.forEach(chunk -> starts.put(chunk, chunk.start()));
    return chunks.stream()
        .sorted(Comparator.comparing(starts::get, ByteString.unsignedLexicographicalComparator()))
        .toList();
  }

  /**
   * The span follows the run, and is laid out as a range is. The cluster judges a damaged chunk.
   */
  private ByteString start() {
    if (knownHead != null) {
      return knownHead.start();
    }
    try (InputStream in = opener.open()) {
      CodedInputStream fields = fields(in);
      fields.skipField(fields.readTag());
      fields.readTag();
      return Range.parseFrom(fields.readBytes()).getFrom();
    } catch (IOException e) {
      return ByteString.EMPTY;
    }
  }

  private static CodedInputStream fields(InputStream in) throws IOException {
    in.skipNBytes(ChunkHead.BYTES);
    return CodedInputStream.newInstance(in);
  }

  void verify() {
    if (!isSound()) {
      throw new IllegalStateException(label + " is damaged, or is no chunk; copy it again");
    }
  }

  /** Small chunks share a call. */
  static List<List<StoredChunk>> batches(List<StoredChunk> chunks) {
    List<List<StoredChunk>> batches = new ArrayList<>();
    List<StoredChunk> batch = new ArrayList<>();
    long bytes = 0;
    for (StoredChunk chunk : chunks) {
      if (batch.isEmpty() || bytes + chunk.size > BATCH_BYTES || batch.size() == BATCH_CHUNKS_MAX) {
        batch = new ArrayList<>();
        batches.add(batch);
        bytes = 0;
      }
      batch.add(chunk);
      bytes += chunk.size;
    }
    return batches;
  }
}
