package org.branchgraph.sim.world;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.raft.wal.Folder;
import org.branchgraph.storage.TableFolder;

/** A store's tables in a {@link SimFolder}, which can lose power at any change. */
record SimTableFolder(SimFolder folder, Runnable beforeCreate) implements TableFolder {
  @Override
  public Path pathOf(String name) {
    return Path.of(name);
  }

  @Override
  public List<Path> list() {
    return folder.mount().stream().map(this::pathOf).toList();
  }

  @Override
  public TableFolder.Output create(Path path) throws IOException {
    beforeCreate.run();
    if (list().contains(path)) {
      throw new FileAlreadyExistsException(path.toString());
    }
    Folder.File file = folder.open(path.toString());
    return new TableFolder.Output() {
      private long size;

      @Override
      public void append(ByteBuffer bytes) throws IOException {
        long offset = size;
        size += bytes.remaining();
        file.write(offset, bytes);
      }

      @Override
      public void sync() throws IOException {
        file.sync();
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  @Override
  public TableFolder.Input open(Path path) throws IOException {
    if (!list().contains(path)) {
      throw new NoSuchFileException(path.toString());
    }
    try (Folder.File file = folder.open(path.toString())) {
      return new OpenFile(file.read(0, Integer.MAX_VALUE).array());
    }
  }

  @Override
  public void delete(Path path) {
    folder.delete(path.toString());
  }

  @Override
  public void sync() {
    folder.sync();
  }

  private static final class OpenFile implements TableFolder.Input {
    private final byte[] bytes;
    private boolean closed;

    OpenFile(byte[] bytes) {
      this.bytes = bytes;
    }

    @Override
    public long size() {
      return bytes.length;
    }

    @Override
    public boolean isInMemory(long offset, int length) {
      return true;
    }

    @Override
    public int read(ByteBuffer into, long offset) {
      Invariants.check(!closed, "a table is read only while it is held");
      if (offset >= bytes.length) {
        return -1;
      }
      int length = Math.min(into.remaining(), bytes.length - (int) offset);
      into.put(bytes, (int) offset, length);
      return length;
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
