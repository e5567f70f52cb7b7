package org.branchgraph.storage;

import com.google.common.base.Strings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Tells stored bytes that are wrong or unreadable, which peers can replace, from a disk that takes
 * no writes or a bug, after which a node can only halt.
 */
public final class Damage {
  // RocksDB tells its I/O errors apart only by their texts: see its env/fs_posix.cc and
  // io_posix.cc. The part after the file's name is the C library's, in the machine's language.
  private static final Pattern READING = Pattern.compile("^While (pread|reading)");
  private static final Pattern OPENING =
      Pattern.compile(
          "(?:While open(?:ing)? a file for (?:random read|sequentially reading)|while stat a file)[^:]*: (.+): [^:]*");

  private Damage() {}

  public static boolean is(Throwable error) {
    return switch (error) {
      case DamagedTableException unused -> true;
      case RocksDBException e -> e.getStatus() != null && isCorruptOrUnreadable(e.getStatus());
      default -> false;
    };
  }

  private static boolean isCorruptOrUnreadable(Status status) {
    String text = Strings.nullToEmpty(status.getState());
    if (status.getCode() != Status.Code.IOError) {
      return status.getCode() == Status.Code.Corruption;
    }
    Matcher opening = OPENING.matcher(text);
    return READING.matcher(text).find()
        || (opening.matches() && isUnreadable(Path.of(opening.group(1))));
  }

  /** What to throw for an error that came of opening or reading a file which has to be there. */
  static IOException blame(Path file, IOException error) {
    return isUnreadable(file) ? new DamagedTableException(file, "no access: " + error) : error;
  }

  /**
   * Whether the file itself is missing or bad. A lack of descriptors, memory or rights is no reason
   * to repair. Java names only some errors, so the rest are told apart by trying: what the process
   * lacks keeps it from opening the file's folder too.
   */
  public static boolean isUnreadable(Path file) {
    // The second try keeps a shortage that has just ended from being blamed on the file.
    return failsToRead(file) && opens(file.resolveSibling(".")) && failsToRead(file);
  }

  private static boolean failsToRead(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      in.readNBytes(1);
      return false;
    } catch (IOException e) {
      return !(e instanceof AccessDeniedException);
    }
  }

  private static boolean opens(Path folder) {
    try {
      FileChannel.open(folder).close();
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
