package org.branchgraph.storage;

import com.google.common.base.Strings;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Tells stored bytes that are wrong or unreadable, which peers can replace, from a disk that takes
 * no writes or a bug, after which a node can only halt.
 */
public final class Damage {
  // RocksDB tells its I/O errors apart only by their texts: see its env/fs_posix.cc and
  // io_posix.cc.
  private static final Pattern READING = Pattern.compile("^While (pread|reading)");
  private static final Pattern OPENING =
      Pattern.compile(
          "^(While open(ing)? a file for (random read|sequentially reading)|while stat a file)");

  /** Those that blame the file. A lack of descriptors, memory or rights is no reason to repair. */
  private static final Pattern BAD_FILE =
      Pattern.compile(
          "(No such file or directory|Input/output error|Structure needs cleaning|Bad message)$");

  private Damage() {}

  public static boolean is(Throwable error) {
    return switch (error) {
      case DamagedTableException unused -> true;
      case RocksDBException e -> e.getStatus() != null && isCorruptOrUnreadable(e.getStatus());
      // How the JVM reports a bad sector under a mapping: later, and so not where it was read.
      case InternalError e -> Strings.nullToEmpty(e.getMessage()).contains("unsafe memory access");
      default -> false;
    };
  }

  private static boolean isCorruptOrUnreadable(Status status) {
    String text = Strings.nullToEmpty(status.getState());
    boolean unreadable =
        READING.matcher(text).find()
            || (OPENING.matcher(text).find() && BAD_FILE.matcher(text).find());
    return status.getCode() == Status.Code.Corruption
        || (status.getCode() == Status.Code.IOError && unreadable);
  }
}
