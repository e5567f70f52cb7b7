package org.branchgraph.storage;

import com.google.common.base.Strings;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Tells stored bytes that are wrong or unreadable, which peers can replace, from a disk that takes
 * no writes or a bug, after which a node can only halt.
 */
public final class Damage {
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
    return status.getCode() == Status.Code.Corruption
        || (status.getCode() == Status.Code.IOError
            && Strings.nullToEmpty(status.getState()).matches("(?s)While (pread|reading).*"));
  }
}
