package org.branchgraph.raft.wal;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.branchgraph.raft.DamagedLogException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that a log is the one which this node wrote last, and has all of its batches.
 *
 * <p>Nothing on a disk can prove that, since a snapshot takes the proof back with the log. So the
 * proof is a <em>tally</em> in the machine's memory, which outlasts a process but not a boot. It
 * has the number of the last synced batch, and a random <em>lineage</em> that the folder's file
 * {@code synced} has too. An earlier copy of the folder lacks batches, any other folder has another
 * lineage, and a machine that was rolled back has no tally. In each case the seal is broken. The
 * lineage is then 0, until the log has caught up and gets a new one.
 *
 * <p>The file {@code synced} and a tally on another volume get the batch's number at each renewal.
 * They prove nothing, but can show after a boot that the only copy of a log is short.
 */
final class FileSeal implements Seal {
  private static final Logger LOG = LoggerFactory.getLogger(FileSeal.class);
  private static final long UNPROVEN = 0;

  private record Tally(long batch, long lineage) {
    static final int BYTES = 2 * Long.BYTES;

    static @Nullable Tally read(@Nullable Path file) throws IOException {
      if (file == null || !Files.exists(file)) {
        return null;
      }
      ByteBuffer bytes = ByteBuffer.wrap(Arrays.copyOf(Files.readAllBytes(file), BYTES));
      return new Tally(bytes.getLong(), bytes.getLong());
    }

    byte[] followedBy(long nextLineage) {
      return ByteBuffer.allocate(BYTES + Long.BYTES).put(toBytes()).putLong(nextLineage).array();
    }

    byte[] toBytes() {
      return ByteBuffer.allocate(BYTES).putLong(batch).putLong(lineage).array();
    }
  }

  private final Path synced;

  /** Exists while the log is known to be short, since a start overwrites the tallies. */
  private final Path shortMark;

  private final long idleMillis;
  private final boolean onlyAway;
  private final boolean wasShort;
  private @Nullable Path onDisk;

  /** Mapped, so that a batch costs no system call. Its one page exists, so no store can fault. */
  private final ByteBuffer inMemory;

  private volatile long batch;
  private volatile long lineage;

  /** Takes over a folder whose log ends with that batch. */
  FileSeal(LocalFolder log, long lastBatch) throws IOException {
    synced = log.path().resolve("synced");
    onDisk = log.tallies().onDisk();
    shortMark = log.path().resolve("short");
    idleMillis =
        Files.exists(synced)
            ? System.currentTimeMillis() - Files.getLastModifiedTime(synced).toMillis()
            : 0;
    batch = lastBatch;
    lineage = provenLineage(log);
    onlyAway = log.tallies().inMemory() instanceof Path memory && followAbsence(memory);
    wasShort = isBroken() && Files.exists(shortMark);
    Tally tally = new Tally(batch, lineage);
    Files.write(synced, tally.toBytes(), CREATE, WRITE, SYNC);
    Disk.syncFolder(log.path());
    inMemory = mapAnew(log.tallies().inMemory(), tally);
    noteOnDisk();
  }

  private long provenLineage(LocalFolder log) throws IOException {
    Tally own = Tally.read(synced);
    Tally remembered = Tally.read(log.tallies().inMemory());
    boolean related = own != null && remembered != null && own.lineage() == remembered.lineage();
    Map<Path, Long> ahead = new LinkedHashMap<>();
    for (Path file : Arrays.asList(synced, onDisk, related ? log.tallies().inMemory() : null)) {
      if (Tally.read(file) instanceof Tally tally && tally.batch() > batch) {
        ahead.put(file, tally.batch());
      }
    }
    if (!ahead.isEmpty()) {
      String gap = "its log ends at batch " + batch + " of " + Collections.max(ahead.values());
      if (log.isOnlyCopy()) {
        throw new DamagedLogException(
            gap + "; to go on without the later commits, delete " + ahead.keySet());
      }
      LOG.warn("This folder is old: {}", gap);
      Files.write(shortMark, new byte[0]);
      return UNPROVEN;
    } else if (own == null) {
      // A folder that no node has ever run on has nothing to forget.
      return batch == 0 ? newLineage() : UNPROVEN;
    }
    boolean trusted = remembered == null && log.tallies().trustsDiskAfterBoot();
    return related || trusted ? own.lineage() : UNPROVEN;
  }

  /**
   * A new folder keeps the tally that it displaces, with its own lineage after it. While that
   * lineage is the last, the kept tally vouches for a folder that was only unmounted.
   */
  private boolean followAbsence(Path memory) throws IOException {
    Path displaced = memory.resolveSibling(memory.getFileName() + ".displaced");
    Tally own = Tally.read(synced);
    Tally remembered = Tally.read(memory);
    if (remembered == null || remembered.lineage() == UNPROVEN) {
      return false;
    } else if (own == null) {
      Files.write(displaced, remembered.followedBy(lineage));
      return false;
    }
    return Tally.read(displaced) instanceof Tally kept
        && kept.lineage() == own.lineage()
        && kept.batch() <= batch
        && Arrays.equals(Files.readAllBytes(displaced), kept.followedBy(remembered.lineage()));
  }

  /** A new file, so that no other process has it mapped, and only its owner can read it. */
  private static ByteBuffer mapAnew(@Nullable Path file, Tally tally) throws IOException {
    if (file == null) {
      return ByteBuffer.allocate(Tally.BYTES);
    }
    Path fresh = Files.createTempFile(file.getParent(), file.getFileName().toString(), ".new");
    try (FileChannel channel = FileChannel.open(fresh, READ, WRITE)) {
      Disk.write(channel, 0, ByteBuffer.wrap(tally.toBytes()));
      Files.move(fresh, file, ATOMIC_MOVE);
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, Tally.BYTES);
    } finally {
      Files.deleteIfExists(fresh);
    }
  }

  private static long newLineage() {
    return new SecureRandom().nextLong() | 1;
  }

  @Override
  public boolean isBroken() {
    return lineage == UNPROVEN;
  }

  @Override
  public void renew() throws IOException {
    if (isBroken()) {
      Files.deleteIfExists(shortMark);
    }
    note(isBroken() ? newLineage() : lineage);
  }

  @Override
  public boolean isShort() {
    return wasShort && isBroken();
  }

  @Override
  public boolean wasOnlyAway() {
    return onlyAway;
  }

  @Override
  public long idleMillis() {
    return idleMillis;
  }

  @Override
  public void advance(long syncedBatch) {
    batch = syncedBatch;
    inMemory.putLong(0, syncedBatch);
  }

  @Override
  public void close() throws IOException {
    note(lineage);
  }

  private void note(long next) throws IOException {
    Files.write(synced, new Tally(batch, next).toBytes(), CREATE, WRITE);
    inMemory.putLong(Long.BYTES, next);
    lineage = next;
    noteOnDisk();
  }

  /** That volume may be full or failing, which is no reason to stop the node. */
  private void noteOnDisk() {
    try {
      if (onDisk != null) {
        Files.write(onDisk, new Tally(batch, lineage).toBytes(), CREATE, WRITE);
      }
    } catch (IOException e) {
      LOG.warn("The tally among the notes is given up until the next start: {}", e.toString());
      onDisk = null;
    }
  }
}
