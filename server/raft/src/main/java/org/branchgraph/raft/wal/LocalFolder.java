package org.branchgraph.raft.wal;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.raft.DamagedLogException;
import org.jspecify.annotations.Nullable;

/**
 * A folder of the machine's file system.
 *
 * @param isOnlyCopy whether no other node has what it holds
 */
public record LocalFolder(Path path, Tallies tallies, boolean isOnlyCopy) implements Folder {
  public LocalFolder(Path path) {
    this(path, Tallies.NONE, false);
  }

  private record LocalFile(FileChannel channel) implements File {

    @Override
    public ByteBuffer read(long offset, int length) throws IOException {
      return read(offset, length, ByteBuffer.allocate(0));
    }

    @Override
    public ByteBuffer readStart(int length, ByteBuffer spare) throws IOException {
      return read(0, length, spare);
    }

    private ByteBuffer read(long offset, int length, ByteBuffer spare) throws IOException {
      try {
        return Disk.read(channel, offset, length, spare);
      } catch (ClosedChannelException e) {
        throw e;
      } catch (IOException e) {
        // A bad sector mostly gives an error, and not wrong bytes.
        throw new DamagedLogException("the log cannot be read: " + e.getMessage());
      }
    }

    @Override
    public void write(long offset, ByteBuffer bytes) throws IOException {
      Disk.write(channel, offset, bytes);
    }

    /** This covers the file's size too, and leaves out only its times. */
    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }

  @Override
  public List<String> mount() throws IOException {
    Files.createDirectories(path);
    Disk.syncFolder(path.resolve(".."));
    try (Stream<Path> files = Files.list(path)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  @Override
  public File open(String name) throws IOException {
    return new LocalFile(FileChannel.open(path.resolve(name), CREATE, READ, WRITE));
  }

  @Override
  public @Nullable File openDirect(String name) {
    try {
      // The JDK keeps this option in a module that cannot be compiled against without a warning.
      var direct =
          (OpenOption)
              Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
      return pageBytes() % Files.getFileStore(path).getBlockSize() == 0
          ? new LocalFile(FileChannel.open(path.resolve(name), WRITE, direct))
          : null;
    } catch (IOException
        | ReflectiveOperationException
        | UnsupportedOperationException unsupported) {
      return null;
    }
  }

  @Override
  public int pageBytes() {
    return Segment.PAGE_BYTES;
  }

  @Override
  public void rename(String name, String newName) throws IOException {
    Files.move(path.resolve(name), path.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(path.resolve(name));
  }

  @Override
  public void sync() throws IOException {
    Disk.syncFolder(path);
  }

  @Override
  public long usableBytes() throws IOException {
    return Files.getFileStore(path).getUsableSpace();
  }

  @Override
  public Seal seal(long lastBatch) throws IOException {
    return new FileSeal(this, lastBatch);
  }

  @Override
  public String pathOf(String name) {
    return path.toAbsolutePath().resolve(name).toString();
  }
}
