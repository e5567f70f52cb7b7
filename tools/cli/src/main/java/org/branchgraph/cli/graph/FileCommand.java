package org.branchgraph.cli.graph;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import org.branchgraph.api.Chunks;
import org.branchgraph.cli.common.AtOption;
import org.branchgraph.cli.common.BranchOption;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.common.MessageOption;
import org.branchgraph.cli.print.Printable;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.FileInput;
import org.branchgraph.client.FileOutput;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code file} commands. */
@Command(
    name = "file",
    description = "Copy a file of any size in or out.",
    subcommands = {FileCommand.Put.class, FileCommand.Get.class})
public final class FileCommand {
  private record Document(String id, long bytes, long stamp) {}

  @Command(name = "put", description = "Store a file. It appears, or replaces the old one, whole.")
  static final class Put extends ClientCommand {
    @Parameters(index = "0", paramLabel = "ID", description = "The entity, which is then kept.")
    private String id;

    @Parameters(index = "1", paramLabel = "PATH")
    private Path path;

    @Mixin private BranchOption branch;
    @Mixin private MessageOption message;

    @Override
    public void run(Database db) throws IOException {
      try (InputStream in = Files.newInputStream(path);
          FileOutput out = message.on(branch.in(db)).createFile(id)) {
        byte[] buffer = new byte[Chunks.BYTES];
        long bytes = 0;
        for (int count; (count = in.read(buffer)) >= 0; bytes += count) {
          out.write(buffer, 0, count);
        }
        long stamp = out.commit();
        output.result(
            new Document(id, bytes, stamp),
            "Stored %s bytes as %s at stamp %s.".formatted(bytes, Printable.line(id), stamp));
      }
    }
  }

  @Command(name = "get", description = "Save a file, or any entity's content.")
  static final class Get extends ClientCommand {
    @Parameters(index = "0", paramLabel = "ID")
    private String id;

    @Parameters(index = "1", paramLabel = "PATH")
    private Path path;

    @Option(names = "--start", paramLabel = "N", description = "The first byte. Default: 0.")
    private long start;

    @Option(names = "--end", paramLabel = "N", description = "The byte to stop before.")
    private long end = Long.MAX_VALUE;

    @Mixin private BranchOption branch;
    @Mixin private AtOption at;

    @Override
    public void checkOptions() {
      if (start < 0 || end < start) {
        throw new Failure("give a --start from 0, and an --end that is not below it");
      }
    }

    @Override
    public void run(Database db) throws IOException {
      Branch source = branch.in(db);
      long stamp = at.stampOn(source);
      try (FileInput in = source.openFile(id, stamp)) {
        long bytes = save(in.position(start), end, path);
        output.result(
            new Document(id, bytes, stamp), "Saved %s bytes to %s.".formatted(bytes, path));
      }
    }
  }

  /** Returns how many bytes it has written. After an error, the path has what it had before. */
  static long save(FileInput in, long end, Path path) throws IOException {
    if (Files.exists(path) && !Files.isRegularFile(path)) {
      return copy(in, end, path);
    }
    Path real = Files.exists(path) ? path.toRealPath() : path;
    Path partial = real.resolveSibling("." + UUID.randomUUID() + ".part");
    try {
      long bytes = copy(in, end, partial);
      Files.move(partial, real, StandardCopyOption.ATOMIC_MOVE);
      return bytes;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private static long copy(FileInput in, long end, Path path) throws IOException {
    long start = in.position();
    ByteBuffer buffer = ByteBuffer.allocate(Chunks.BYTES);
    try (OutputStream out = Files.newOutputStream(path)) {
      while (in.position() < Math.min(end, in.size())) {
        buffer.clear().limit((int) Math.min(buffer.capacity(), end - in.position()));
        out.write(buffer.array(), 0, in.read(buffer));
      }
    }
    return in.position() - start;
  }
}
