package org.branchgraph.raft.wal;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The files of a node's log. A crash may undo any change that has not been synced. */
public interface Folder {

  /** An open file. It stays open when it is renamed. */
  interface File extends Closeable {

    /** Reads that many bytes, or as many as the file has, into a buffer on the heap. */
    ByteBuffer read(long offset, int length) throws IOException;

    /** As {@link #read} from the start, but it may fill and return the spare buffer. */
    default ByteBuffer readStart(int length, ByteBuffer spare) throws IOException {
      return read(0, length);
    }

    void write(long offset, ByteBuffer bytes) throws IOException;

    /** Makes its contents durable, but not its name. */
    void sync() throws IOException;
  }

  /** Comes before all other calls. Creates the folder if need be, and returns its files' names. */
  List<String> mount() throws IOException;

  /** Creates the file if there is none. */
  File open(String name) throws IOException;

  /**
   * Opens an existing file for writes that go past the system's cache, or returns null if that
   * cannot be done. They must be of whole pages, from an aligned buffer outside the heap.
   */
  @Nullable File openDirect(String name) throws IOException;

  int pageBytes();

  void rename(String name, String newName) throws IOException;

  /** Does nothing if there is no such file. */
  void delete(String name) throws IOException;

  /** Makes the creations, renames and deletions so far durable. */
  void sync() throws IOException;

  long usableBytes() throws IOException;

  /** Takes over the folder's seal, once its log is known to end with that batch. */
  Seal seal(long lastBatch) throws IOException;

  /** For messages. */
  String pathOf(String name);
}
