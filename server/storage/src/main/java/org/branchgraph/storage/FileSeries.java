package org.branchgraph.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Numbers and names the store's files of one kind. RocksDB leaves such names alone. */
final class FileSeries {
  final TableFolder folder;
  private final String prefix;
  private final String suffix;
  private final AtomicLong lastNumber = new AtomicLong();
  private final Set<Path> named = new HashSet<>();

  FileSeries(TableFolder folder, String prefix, String suffix) {
    this.folder = folder;
    this.prefix = prefix;
    this.suffix = suffix;
  }

  long nextNumber() {
    return lastNumber.incrementAndGet();
  }

  Path pathOf(long number) {
    return folder.pathOf(prefix + number + suffix);
  }

  boolean includes(Path file) {
    return file.getFileName().toString().startsWith(prefix);
  }

  /** While the store opens, for each number that the database has. */
  void keep(long number) {
    named.add(pathOf(number));
    skip(number);
  }

  /** For a number that is taken, and not by a file. */
  void skip(long number) {
    lastNumber.accumulateAndGet(number, Math::max);
  }

  /** Once the store is open, deletes what a crash has left. */
  void deleteUnnamed() throws IOException {
    for (Path file : folder.list()) {
      if (includes(file) && !named.contains(file)) {
        folder.delete(file);
      }
    }
    named.clear();
  }

  void delete(Collection<FileEntry> files) throws IOException {
    for (FileEntry file : files) {
      folder.delete(pathOf(file.number()));
    }
  }
}
