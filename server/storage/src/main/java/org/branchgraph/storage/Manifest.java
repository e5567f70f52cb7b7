package org.branchgraph.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * RocksDB's list of its files. It deletes those that the list leaves out, and takes a list that is
 * missing or cut short for a new or a torn one. So the list is checked before RocksDB sees it.
 */
final class Manifest {
  /** How far the list had come at a flush. It needs no sync: any earlier note is true too. */
  private static final String NOTE = "flushed";

  private static final String PREFIX = "MANIFEST-";
  private static final Pattern NAME = Pattern.compile(PREFIX + "([0-9]{1,18})");
  private static final Pattern NOTED = Pattern.compile(NAME + " ([0-9]{1,18})\\n");

  private Manifest() {}

  static void requireWhole(Path dir) throws IOException {
    Matcher name = NAME.matcher(read(dir.resolve("CURRENT")).strip());
    if (!name.matches() || Damage.isUnreadable(dir.resolve(name.group()))) {
      throw new DamagedTableException(dir, "no readable CURRENT, or no manifest that it names,");
    }
    Path manifest = dir.resolve(name.group());
    Matcher noted = NOTED.matcher(read(dir.resolve(NOTE)));
    if (noted.matches()) {
      long newer = Long.parseLong(name.group(1)) - Long.parseLong(noted.group(1));
      if (newer < 0 || (newer == 0 && Files.size(manifest) < Long.parseLong(noted.group(2)))) {
        throw new DamagedTableException(manifest, "flushes are missing");
      }
    }
  }

  static synchronized void noteFlush(RocksDB db) throws IOException, RocksDBException {
    RocksDB.LiveFiles live = db.getLiveFiles(false);
    String name = live.files.stream().filter(file -> file.contains(PREFIX)).findAny().orElseThrow();
    Path partial = Path.of(db.getName(), NOTE + ".new");
    Files.writeString(partial, Path.of(name).getFileName() + " " + live.manifestFileSize + "\n");
    Files.move(partial, partial.resolveSibling(NOTE), ATOMIC_MOVE);
  }

  /** Empty if the file is missing or bad. */
  private static String read(Path file) throws IOException {
    return Damage.isUnreadable(file) ? "" : new String(Files.readAllBytes(file), US_ASCII);
  }
}
