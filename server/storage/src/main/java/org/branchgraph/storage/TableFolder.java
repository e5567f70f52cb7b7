package org.branchgraph.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/** The files of a store's tables. A crash may undo any change that has not been synced. */
public interface TableFolder {
  /** A new file. */
  interface Output extends Closeable {
    void append(ByteBuffer bytes) throws IOException;

    /** Makes its contents durable, but not its name. */
    void sync() throws IOException;
  }

  /** A finished file. It can still be read once it is deleted. Thread-safe. */
  interface Input extends Closeable {
    long size() throws IOException;

    /** Whether reading these bytes now would take no disk. */
    boolean isInMemory(long offset, int length);

    /** Returns how many bytes it has read, or -1 at the file's end. */
    int read(ByteBuffer into, long offset) throws IOException;
  }

  Path pathOf(String name);

  List<Path> list() throws IOException;

  Output create(Path file) throws IOException;

  /** Throws {@link java.nio.file.NoSuchFileException} if there is none. */
  Input open(Path file) throws IOException;

  /** As {@link #open}, but cheaply, for a file that is read only by those who may wait. */
  default Input openPack(Path file) throws IOException {
    return open(file);
  }

  /** Does nothing if there is no such file. */
  void delete(Path file) throws IOException;

  /** Makes the creations and deletions so far durable. */
  void sync() throws IOException;
}
