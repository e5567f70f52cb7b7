package org.branchgraph.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.api.NamedSnapshot;

/**
 * Tells a finished backup from one that was cut short. Chunks show only whether their own branch is
 * whole, and not that another branch is missing altogether, or has been deleted.
 */
record BackupFolder(Path path) {
  private static final String UNFINISHED = "unfinished";
  private static final String CONTENTS = "branches.json";

  /** All branches that there were at a stamp. */
  record Contents(long stamp, Set<String> branches) {}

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

  /** For a backup of all branches. */
  void list(List<NamedSnapshot> all) {
    var contents =
        new Contents(
            all.getFirst().getSnapshot().getStamp(),
            new TreeSet<>(Lists.transform(all, NamedSnapshot::getName)));
    try {
      Files.writeString(
          path.resolve(CONTENTS), Output.toJson(contents), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Empty unless the folder holds a backup of all branches. */
  Optional<Contents> contents() {
    Path file = path.resolve(CONTENTS);
    try {
      return Files.exists(file)
          ? Optional.of(new ObjectMapper().readValue(file.toFile(), Contents.class))
          : Optional.empty();
    } catch (IOException e) {
      throw new Failure("cannot read " + file + ": " + e.getMessage());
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
