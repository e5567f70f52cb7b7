package org.branchgraph.files;

import com.github.luben.zstd.Zstd;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.pump.LoadSpool;

/** Keeps a load's blocks in a temporary file, compressed. */
final class SpoolFile implements LoadSpool.Storage {
  private static final int LEVEL = 1;

  private final FileChannel file;
  private final AtomicLong end = new AtomicLong();

  SpoolFile(Scratch scratch) {
    file = scratch.file();
  }

  @Override
  public LoadSpool.Stored put(byte[] bytes, int length) {
    byte[] frame = new byte[(int) Zstd.compressBound(length)];
    int size = (int) Zstd.compressByteArray(frame, 0, frame.length, bytes, 0, length, LEVEL);
    long offset = end.getAndAdd(size);
    try {
      for (ByteBuffer rest = ByteBuffer.wrap(frame, 0, size); rest.hasRemaining(); ) {
        file.write(rest, offset + rest.position());
      }
    } catch (IOException e) {
      throw Scratch.unwritable(e);
    }
    return (target, at) -> {
      if (Zstd.decompressByteArray(target, at, length, read(offset, size), 0, size) != length) {
        throw new UncheckedIOException(new IOException("a temporary file is damaged"));
      }
    };
  }

  private byte[] read(long offset, int size) {
    ByteBuffer frame = ByteBuffer.allocate(size);
    try {
      while (frame.hasRemaining()) {
        if (file.read(frame, offset + frame.position()) < 0) {
          throw new EOFException("a temporary file is cut short");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return frame.array();
  }
}
