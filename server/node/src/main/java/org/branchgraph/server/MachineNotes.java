package org.branchgraph.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.branchgraph.raft.wal.Disk;
import org.branchgraph.transport.Certificates;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node notes outside its folder, to tell a volume that was replaced or rolled back from one
 * that is new or current. They are only evidence, so a node that cannot write them runs without.
 */
final class MachineNotes {
  private static final Logger LOG = LoggerFactory.getLogger(MachineNotes.class);

  private final Path dir;
  private final String address;
  private final Path membership;

  MachineNotes(Path dir, Path credentials, String address) throws IOException {
    this.dir = dir;
    this.address = address;
    membership = pathOf("member", Files.readString(credentials.resolve(Certificates.NODE)));
  }

  /** The file that counts the batches of the folder's log; null if it cannot be had. */
  @Nullable Path tallyOf(DataFolder folder) throws IOException {
    Path tally = pathOf("tally", folder.log().toRealPath() + folder.dataId());
    return (Files.isWritable(tally) && Files.size(tally) >= Long.BYTES)
            || write(tally, new byte[Long.BYTES])
        ? tally
        : null;
  }

  /**
   * The file that counts them in memory. All folders that this node runs on share it, so that it
   * vouches only for the last.
   */
  Path tallyIn(Path memoryDir) throws IOException {
    // It is gone after a boot. If it cannot be made, the refusal below says what to do.
    memoryDir.toFile().mkdirs();
    if (!Files.isWritable(memoryDir) || !Files.getFileStore(memoryDir).type().equals("tmpfs")) {
      throw new IOException(
          memoryDir + " is no writable folder in memory; give --memory-dir one on a tmpfs");
    }
    return memoryDir.resolve(pathOf("tally", "").getFileName());
  }

  /** False once a node with this address and certificate has been in a cluster. */
  boolean allowFounding() {
    boolean wasMember = Files.exists(membership);
    if (wasMember) {
      LOG.info(
          "This node has been in a cluster, so it founds none. To start anew, stop it, delete {}"
              + " and start it again",
          membership);
    }
    return !wasMember;
  }

  void noteMembership() {
    write(membership, address.getBytes(UTF_8));
  }

  /**
   * Call it before the folder loses its mark of an only copy, which a rollback would bring back.
   */
  void noteCopied(DataFolder folder) throws IOException {
    String id = folder.onlyCopyId();
    if (!id.isEmpty()) {
      write(pathOf("copied", id), address.getBytes(UTF_8));
    }
  }

  /** Whether peers have since got what the folder takes for an only copy. */
  boolean wasCopied(DataFolder folder) throws IOException {
    return Files.exists(pathOf("copied", folder.onlyCopyId()));
  }

  private Path pathOf(String kind, String subject) {
    return dir.resolve(kind + "-" + UUID.nameUUIDFromBytes((address + subject).getBytes(UTF_8)));
  }

  private boolean write(Path note, byte[] bytes) {
    try {
      Files.createDirectories(dir);
      Files.write(note, bytes, CREATE, WRITE, SYNC);
      Disk.syncFolder(dir);
      return true;
    } catch (IOException e) {
      LOG.warn(
          "A volume that is replaced or rolled back may go unnoticed; correct --notes-dir: {}",
          e.toString());
      return false;
    }
  }
}
