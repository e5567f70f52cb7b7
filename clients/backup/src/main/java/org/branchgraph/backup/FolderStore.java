package org.branchgraph.backup;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.branchgraph.api.RepositoryAccess;

/** Objects as files, which only their owner may read. */
record FolderStore(Path root) implements ObjectStore {
  @Override
  public void put(String key, byte[] bytes) {
    Path file = root.resolve(key);
    try {
      create(parent(file));
      Path partial = Files.createTempFile(parent(file), ".", ".partial");
      Files.write(partial, bytes, WRITE, SYNC);
      Files.move(partial, file, ATOMIC_MOVE);
      sync(parent(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public byte[] get(String key) {
    try {
      return Files.readAllBytes(root.resolve(key));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public byte[] start(String key, int bytes) {
    try (InputStream in = Files.newInputStream(root.resolve(key))) {
      byte[] start = new byte[bytes];
      int found = in.readNBytes(start, 0, bytes);
      return found == bytes ? start : Arrays.copyOf(start, found);
    } catch (IOException e) {
      throw new UncheckedIOException("a node cannot read " + root, e);
    }
  }

  @Override
  public void requireOwn(String key) {
    try {
      if (!Files.getOwner(root.resolve(key)).equals(Files.getOwner(Path.of("/proc/self")))) {
        throw new IllegalStateException("the nodes run as another user");
      }
    } catch (IOException e) {
      throw new UncheckedIOException("a node does not see " + root, e);
    }
  }

  @Override
  public RepositoryAccess access() {
    return RepositoryAccess.newBuilder().setLocation(root.toString()).build();
  }

  @Override
  public List<Listed> list(String prefix) {
    List<Listed> found = new ArrayList<>();
    var visitor =
        new SimpleFileVisitor<Path>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes about) {
            String key = root.relativize(file).toString();
            found.add(new Listed(key, about.size(), about.lastModifiedTime().toInstant()));
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
            // A prefix need not exist, and another command may be writing.
            return e instanceof NoSuchFileException
                ? FileVisitResult.CONTINUE
                : super.visitFileFailed(file, e);
          }
        };
    try {
      Files.walkFileTree(
          root.resolve(prefix), Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, visitor);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return found;
  }

  @Override
  public void delete(String key) {
    try {
      Files.deleteIfExists(root.resolve(key));
      // A link would go although its folder is not empty.
      if (!Files.isSymbolicLink(parent(root.resolve(key)))) {
        Files.deleteIfExists(parent(root.resolve(key)));
      }
    } catch (DirectoryNotEmptyException e) {
      // The folder goes with its last file.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {}

  @Override
  public String toString() {
    return root.toString();
  }

  private static void create(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      create(parent(folder));
      Files.createDirectories(folder);
      sync(parent(folder));
    }
  }

  private static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder)) {
      channel.force(true);
    }
  }

  private static Path parent(Path path) {
    return Objects.requireNonNull(path.getParent());
  }
}
