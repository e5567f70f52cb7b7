package org.branchgraph.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Tells a finished backup from one that was cut short. Chunks show only whether their own branch is
 * whole, and not that another branch is missing altogether.
 */
record BackupFolder(Path path) {
  private static final String UNFINISHED = "unfinished";

  <T> T fill(Supplier<T> backup) throws IOException {
    boolean wasUnfinished = Files.exists(mark());
    Files.createDirectories(path);
    Files.writeString(mark(), "This backup has not finished.\n", CREATE, WRITE, SYNC);
    sync();
    long files = countFiles();
    T result;
    try {
      result = backup.get();
    } catch (RuntimeException e) {
      if (!wasUnfinished && countFiles() == files) {
        unmark();
      }
      throw e;
    }
    unmark();
    return result;
  }

  void requireFinished() {
    if (Files.exists(mark())) {
      throw new Failure(
          "the backup in %s did not finish, and may lack branches; to restore it anyway, delete %s"
              .formatted(path, mark()));
    }
  }

  private void unmark() throws IOException {
    Files.deleteIfExists(mark());
    sync();
  }

  private long countFiles() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.count();
    }
  }

  private void sync() throws IOException {
    try (FileChannel folder = FileChannel.open(path)) {
      folder.force(true);
    }
  }

  private Path mark() {
    return path.resolve(UNFINISHED);
  }
}
