package org.branchgraph.files.export;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.branchgraph.files.BadFileException;
import org.jspecify.annotations.Nullable;

/** A file that gets its name only once it is whole. */
final class PartialFile implements AutoCloseable {
  private final Path file;
  private final Path partial;
  private final FileChannel out;
  private @Nullable FileChannel scratch;
  private boolean published;

  PartialFile(Path file) throws IOException {
    this.file = file;
    partial = partialOf(file);
    out = FileChannel.open(partial, CREATE, WRITE);
    if (!isLocked()) {
      out.close();
      throw new BadFileException(
          file, "another export is writing it; wait, or choose another folder");
    }
    out.truncate(0);
  }

  /** Whether the file is there with that size, and no killed writer has left another beside it. */
  static boolean isPublished(Path file, long bytes) throws IOException {
    return Files.exists(file) && Files.size(file) == bytes && !Files.exists(partialOf(file));
  }

  private static Path partialOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".partial");
  }

  /** If the name is gone, the other export has just published the file that was opened here. */
  private boolean isLocked() throws IOException {
    try {
      return out.tryLock() != null && Files.exists(partial);
    } catch (OverlappingFileLockException inThisProcess) {
      return false;
    }
  }

  /** Do not close it. */
  OutputStream stream() {
    return Channels.newOutputStream(out);
  }

  /** A file beside it for the writer's own use, which not even a crash leaves behind. */
  FileChannel scratch() throws IOException {
    if (scratch == null) {
      Path name = file.resolveSibling("." + file.getFileName() + ".rows");
      scratch = FileChannel.open(name, CREATE, TRUNCATE_EXISTING, READ, WRITE, DELETE_ON_CLOSE);
    }
    return scratch;
  }

  void makeDurable() throws IOException {
    out.force(true);
  }

  void publish() throws IOException {
    makeDurable();
    Files.move(partial, file, ATOMIC_MOVE);
    published = true;
  }

  @Override
  public void close() throws IOException {
    try (FileChannel _ = out;
        FileChannel _ = scratch) {
      if (!published) {
        Files.deleteIfExists(partial);
      }
    }
  }
}
