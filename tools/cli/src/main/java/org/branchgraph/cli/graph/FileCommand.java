package org.branchgraph.cli.graph;

import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Set;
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
  private static final Path STANDARD_OUTPUT = Path.of("/dev/stdout");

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
        if (isStandardOutput(path)) {
          // Not by its name, which would empty a file that the shell appends to. Nor is it closed.
          copy(in.position(start), end, new FileOutputStream(FileDescriptor.out));
          return;
        }
        long bytes = save(in.position(start), end, path);
        output.result(
            new Document(id, bytes, stamp), "Saved %s bytes to %s.".formatted(bytes, path));
      }
    }
  }

  private static boolean isStandardOutput(Path path) throws IOException {
    return Files.exists(path)
        && Files.exists(STANDARD_OUTPUT)
        && Files.isSameFile(path, STANDARD_OUTPUT);
  }

  /** Returns how many bytes it has written. After an error, the path has what it had before. */
  static long save(FileInput in, long end, Path path) throws IOException {
    if (Files.exists(path) && !Files.isRegularFile(path)) {
      return copy(in, end, path);
    }
    Path real = Files.exists(path) ? path.toRealPath() : path;
    Path partial = real.resolveSibling("." + UUID.randomUUID() + ".part");
    try {
      PosixFileAttributes old =
          Files.exists(real) ? Files.readAttributes(real, PosixFileAttributes.class) : null;
      if (old != null) {
        Files.createFile(
            partial, PosixFilePermissions.asFileAttribute(Set.of(OWNER_READ, OWNER_WRITE)));
      }
      long bytes = copy(in, end, partial);
      if (old != null) {
        giveRights(partial, old);
      }
      Files.move(partial, real, StandardCopyOption.ATOMIC_MOVE);
      return bytes;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  /** Only root may give a file away. A group that cannot be kept must not pass on its rights. */
  private static void giveRights(Path path, PosixFileAttributes old) throws IOException {
    Set<PosixFilePermission> mode = new HashSet<>(old.permissions());
    try {
      Files.setAttribute(path, "posix:group", old.group());
      Files.setOwner(path, old.owner());
    } catch (FileSystemException notPermitted) {
      if (!Files.getAttribute(path, "posix:group").equals(old.group())) {
        mode.removeAll(PosixFilePermissions.fromString("---rwx---"));
      }
    }
    Files.setPosixFilePermissions(path, mode);
  }

  private static long copy(FileInput in, long end, Path path) throws IOException {
    try (OutputStream out = Files.newOutputStream(path)) {
      return copy(in, end, out);
    }
  }

  private static long copy(FileInput in, long end, OutputStream out) throws IOException {
    long start = in.position();
    ByteBuffer buffer = ByteBuffer.allocate(Chunks.BYTES);
    while (in.position() < Math.min(end, in.size())) {
      buffer.clear().limit((int) Math.min(buffer.capacity(), end - in.position()));
      out.write(buffer.array(), 0, in.read(buffer));
    }
    return in.position() - start;
  }
}
