package org.branchgraph.files.scratch;

import com.github.luben.zstd.Zstd;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.pump.LoadSpool;

/**
 * Keeps a load's first blocks in memory, and the rest in a temporary file, compressed. If that has
 * no room, it drops them all: the rows can still be committed.
 *
 * <pre>
 * frame = length of the block(4) length of the rest(4) Zstandard
 * </pre>
 */
public final class SpoolFile implements LoadSpool.Storage {
  private static final int LEVEL = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final long MEMORY_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 8, 512 << 20);

  /** It leaves so much of the disk to others, and looks again after so much. */
  private static final long SPARE_BYTES = 256 << 20;

  private final FileChannel file;
  private final LoadSpool.Storage memory = new LoadSpool.InMemory();
  private final AtomicLong received = new AtomicLong();
  private final AtomicLong end = new AtomicLong();
  private volatile boolean isWhole = true;

  public SpoolFile(Scratch scratch) {
    file = scratch.file();
  }

  /** False if it has run out of room. */
  public boolean isWhole() {
    return isWhole;
  }

  @Override
  public long put(byte[] bytes, int length) {
    if (received.addAndGet(length) <= MEMORY_BYTES) {
      return ~memory.put(bytes, length);
    }
    try {
      return isWhole ? write(bytes, length) : 0;
    } catch (IOException e) {
      drop();
      return 0;
    }
  }

  private long write(byte[] bytes, int length) throws IOException {
    int bound = (int) Zstd.compressBound(length);
    byte[] frame = new byte[HEADER_BYTES + bound];
    int size = (int) Zstd.compressByteArray(frame, HEADER_BYTES, bound, bytes, 0, length, LEVEL);
    ByteBuffer rest = ByteBuffer.wrap(frame, 0, HEADER_BYTES + size);
    rest.putInt(0, length).putInt(Integer.BYTES, size);
    long offset = end.getAndAdd(rest.remaining());
    if (offset % SPARE_BYTES < rest.remaining() && !hasRoom()) {
      throw new IOException("the temporary folder is nearly full");
    }
    while (rest.hasRemaining()) {
      file.write(rest, offset + rest.position());
    }
    return offset;
  }

  private static boolean hasRoom() throws IOException {
    FileStore disk = Files.getFileStore(Path.of(System.getProperty("java.io.tmpdir")));
    return disk.getUsableSpace() > 2 * SPARE_BYTES;
  }

  private void drop() {
    isWhole = false;
    try {
      file.truncate(0);
    } catch (IOException e) {
      throw Scratch.unwritable(e);
    }
  }

  @Override
  public byte[] get(long handle) {
    if (handle < 0) {
      return memory.get(~handle);
    }
    ByteBuffer header = read(handle, HEADER_BYTES);
    byte[] frame = read(handle + HEADER_BYTES, header.getInt(Integer.BYTES)).array();
    return Zstd.decompress(frame, header.getInt(0));
  }

  private ByteBuffer read(long offset, int size) {
    ByteBuffer bytes = ByteBuffer.allocate(size);
    try {
      while (bytes.hasRemaining()) {
        if (file.read(bytes, offset + bytes.position()) < 0) {
          throw new EOFException("a temporary file is cut short");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }
}
