package org.branchgraph.files.scratch;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.Closer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** An import's temporary files. They have no names, so they go with the process at the latest. */
public final class Scratch implements AutoCloseable {
  private final Arena mappings = Arena.ofShared();
  private final Closer files = Closer.create();

  /** An array of zeros that takes none of the heap. */
  public record Longs(MemorySegment segment) {
    public long get(long index) {
      return segment.getAtIndex(JAVA_LONG, index);
    }

    public void set(long index, long value) {
      segment.setAtIndex(JAVA_LONG, index, value);
    }
  }

  synchronized FileChannel file() {
    try {
      Path path = Files.createTempFile("branchgraph", ".import");
      return files.register(FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE));
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  MemorySegment map(FileChannel file, long bytes) {
    try {
      return file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, mappings);
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  public Longs longs(long count) {
    long bytes = count * Long.BYTES;
    FileChannel file = file();
    // A sparse file would find the disk full under the mapping, where that is no IOException.
    ByteBuffer zeros = ByteBuffer.allocate(1 << 16);
    try {
      while (file.position() < bytes) {
        file.write(zeros.clear());
      }
    } catch (IOException e) {
      throw unwritable(e);
    }
    return new Longs(map(file, bytes));
  }

  public static UncheckedIOException unwritable(IOException e) {
    return new UncheckedIOException(
        new IOException("cannot write to the temporary folder: " + e.getMessage(), e));
  }

  @Override
  public void close() throws IOException {
    mappings.close();
    files.close();
  }
}
