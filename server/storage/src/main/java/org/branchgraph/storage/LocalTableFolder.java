package org.branchgraph.storage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The {@link TableFolder} of a real node. */
record LocalTableFolder(Path dir) implements TableFolder {
  @Override
  public Path pathOf(String name) {
    return dir.resolve(name);
  }

  @Override
  public List<Path> list() throws IOException {
    try (Stream<Path> files = Files.list(dir)) {
      return files.toList();
    }
  }

  @Override
  public TableFolder.Output create(Path file) throws IOException {
    return new NewFile(FileChannel.open(file, CREATE_NEW, WRITE));
  }

  @Override
  public TableFolder.Input open(Path file) throws IOException {
    try {
      return new TableFile(file);
    } catch (IOException e) {
      throw Damage.blame(file, e);
    }
  }

  @Override
  public TableFolder.Input openPack(Path file) throws IOException {
    try {
      return new PackFile(FileChannel.open(file));
    } catch (IOException e) {
      throw Damage.blame(file, e);
    }
  }

  @Override
  public void delete(Path file) throws IOException {
    Files.deleteIfExists(file);
  }

  @Override
  public void sync() throws IOException {
    try (FileChannel channel = FileChannel.open(dir)) {
      channel.force(true);
    }
  }

  /** The kernel reads ahead in it, since a scan of keys goes through each pack in order. */
  private record PackFile(FileChannel channel) implements TableFolder.Input {
    @Override
    public long size() throws IOException {
      return channel.size();
    }

    @Override
    public boolean isInMemory(long offset, int length) {
      return false;
    }

    @Override
    public int read(ByteBuffer into, long offset) throws IOException {
      return channel.read(into, offset);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }

  private record NewFile(FileChannel channel) implements TableFolder.Output {
    @Override
    public void append(ByteBuffer bytes) throws IOException {
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
    }

    @Override
    public void sync() throws IOException {
      channel.force(true);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
