package org.branchgraph.cli.sync;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.branchgraph.api.Manifest;
import org.branchgraph.cli.common.BranchOption;
import org.branchgraph.cli.common.Failure;

/**
 * Tells a finished backup from one that was cut short. Chunks show only whether their own branch is
 * whole, and not that another branch is missing altogether, or has been deleted.
 */
public record BackupFolder(Path path) {
  private static final String UNFINISHED = "unfinished";
  private static final String MANIFEST = "manifest";
  private static final String CONTENTS = "branches.json";

  /** All branches that there were at a stamp. */
  record Contents(long stamp, Set<String> branches) {}

  public <T> T fill(Supplier<T> backup) throws IOException {
    Files.createDirectories(path);
    if (holdsBackup() || holdsChunks()) {
      throw new Failure(
          "%s holds %s already; give --out a new folder, or delete that one"
              .formatted(
                  path, Files.exists(mark()) ? "an unfinished backup" : "a backup or an export"));
    }
    Files.writeString(mark(), "This backup has not finished.\n", CREATE_NEW, WRITE, SYNC);
    sync();
    T result;
    try {
      result = backup.get();
    } catch (RuntimeException e) {
      if (!holdsChunks()) {
        unmark();
      }
      throw e;
    }
    unmark();
    return result;
  }

  boolean holdsBackup() {
    return Stream.of(UNFINISHED, MANIFEST, CONTENTS).map(path::resolve).anyMatch(Files::exists);
  }

  /** With gzip, whose checksum shows damage. */
  public void write(Manifest manifest) {
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
    try (var out =
        new GZIPOutputStream(
            Files.newOutputStream(
                Files.createFile(path.resolve(MANIFEST), ownerOnly), WRITE, SYNC))) {
      manifest.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Empty for an export. That of a backup in chunk format 1 lists no branches. */
  public Optional<Manifest> manifest() {
    Optional<Manifest> stored = storedManifest();
    return contents()
        .map(
            all ->
                stored.orElse(Manifest.getDefaultInstance()).toBuilder()
                    .setStamp(all.stamp())
                    .addAllGlobs(BranchOption.ALL)
                    .build())
        .or(() -> stored);
  }

  private Optional<Manifest> storedManifest() {
    Path file = path.resolve(MANIFEST);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try (var in = new GZIPInputStream(Files.newInputStream(file))) {
      return Optional.of(Manifest.parseFrom(in.readAllBytes()));
    } catch (IOException e) {
      throw new Failure(file + " is damaged (" + e.getMessage() + "); copy it again");
    }
  }

  public void requireFinished() {
    if (Files.exists(mark())) {
      throw new Failure(
          "the backup in %s did not finish; `sync --apply` can load what it has as mirrors"
              .formatted(path));
    }
  }

  /** Before chunk format 3, a backup of all branches listed them in a file of their own. */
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

  private boolean holdsChunks() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.anyMatch(file -> file.toString().endsWith(".chunk"));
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
