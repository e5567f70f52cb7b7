package org.branchgraph.files;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.io.FastBufferedOutputStream;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import org.branchgraph.api.IdHash;

/**
 * Checked edits in a temporary file, so that what is written is exactly what was checked. They are
 * added in the files' order, and read in that of the places where they are stored.
 */
final class Spool implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int SMALL_BYTES = 256;

  private final FileChannel file;
  private final OutputStream out;
  private final Arena mapping = Arena.ofShared();
  private final LongArrayList offsets = LongArrayList.of(0);

  /** For each edit, its place in the high half and its number in the low. */
  private final LongArrayList order = new LongArrayList();

  private MemorySegment mapped = MemorySegment.NULL;
  private long fingerprint;
  private int largest;

  Spool() throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile("branchgraph", ".edits"), READ, WRITE, DELETE_ON_CLOSE);
    out = new FastBufferedOutputStream(Channels.newOutputStream(file), BUFFER_BYTES);
  }

  int size() {
    return order.size();
  }

  /** Equal for the same edits in the same order. */
  long fingerprint() {
    return fingerprint;
  }

  void add(byte[] subject, int place) {
    try {
      out.write(subject);
    } catch (IOException e) {
      throw unwritable(e);
    }
    largest = Math.max(largest, subject.length);
    offsets.add(offsets.topLong() + subject.length);
    order.add((long) place << Integer.SIZE | order.size());
    fingerprint = HashCommon.murmurHash3(fingerprint) + IdHash.wide(subject, 0, subject.length);
  }

  /** Ends the adding, and sorts the edits by place. Any thread may read them afterwards. */
  void seal() {
    try {
      out.flush();
      mapped = file.map(FileChannel.MapMode.READ_ONLY, 0, offsets.topLong(), mapping);
    } catch (IOException e) {
      throw unwritable(e);
    }
    LongArrays.radixSort(order.elements(), 0, order.size());
  }

  /** How many edits were added before the one that has this rank by place. */
  int number(int rank) {
    return (int) order.getLong(rank);
  }

  /** At least the edit's size. Where all are small, looking each up would be wasted. */
  int weight(int rank) {
    return largest <= SMALL_BYTES ? largest : bytes(number(rank));
  }

  /** The entity or link of an edit, still encoded. */
  ByteString subject(int rank) {
    return added(number(rank));
  }

  /** The same decoded, by the number of edits that were added before it. */
  <T> T parse(int number, Parser<T> parser) {
    try {
      return parser.parseFrom(added(number));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(new IOException("a temporary file is damaged", e));
    }
  }

  private ByteString added(int number) {
    var bytes = new byte[bytes(number)];
    MemorySegment.copy(
        mapped, ValueLayout.JAVA_BYTE, offsets.getLong(number), bytes, 0, bytes.length);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  private int bytes(int number) {
    return (int) (offsets.getLong(number + 1) - offsets.getLong(number));
  }

  @Override
  public void close() throws IOException {
    mapping.close();
    file.close();
  }

  private static UncheckedIOException unwritable(IOException e) {
    return new UncheckedIOException(
        new IOException("cannot write to the temporary folder: " + e.getMessage(), e));
  }
}
