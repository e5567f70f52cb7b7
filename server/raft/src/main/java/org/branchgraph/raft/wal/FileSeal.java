package org.branchgraph.raft.wal;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.branchgraph.raft.DamagedLogException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a log folder that was restored, in whole or in part, from one that only lost its process or
 * its power. It rests on the two times that no tool can set: a file's birth and its last change.
 *
 * <ul>
 *   <li>The seal is an empty file named after its own times and the last synced batch. It is
 *       replaced all the time, so a restore brings back one whose name is no longer true.
 *   <li>The file {@code synced} holds the number of the last synced batch, its own identity, and
 *       whether the seal is broken. A restore that leaves it alone leaves the log short of it.
 *   <li>A tally on another volume holds that number too, since a volume that is rolled back shows
 *       no trace.
 * </ul>
 *
 * <p>None needs a sync, and none depends on another: all their earlier states are valid.
 */
public final class FileSeal implements Seal {
  private static final Logger LOG = LoggerFactory.getLogger(FileSeal.class);
  private static final String PREFIX = "seal-";
  private static final String BROKEN = PREFIX + "broken";
  private static final String SHORT = PREFIX + "short";
  private static final String SYNCED = "synced";
  private static final int IDENTITY_AT = Long.BYTES;
  private static final int BROKEN_AT = 2 * Long.BYTES;
  private static final int SYNCED_BYTES = BROKEN_AT + 1;
  private static final Pattern NAME = Pattern.compile("(seal-[0-9-]+)(?:@([0-9]{1,18}))?");

  private final Path folder;
  private final FileChannel synced;

  /** Mapped, so that a batch costs no system call. */
  private final List<ByteBuffer> numbers = new ArrayList<>();

  private volatile long sequence;
  private volatile boolean broken;
  private volatile boolean lacksBatches;

  /** Takes over an inspected folder, whose log ends with that batch. */
  FileSeal(LocalFolder log, long lastSequence) throws IOException {
    folder = log.path();
    requireBatches(log, lastSequence);
    lacksBatches = Files.exists(folder.resolve(SHORT));
    sequence = lastSequence;
    broken = Files.exists(folder.resolve(BROKEN));
    Path file = folder.resolve(SYNCED);
    Files.deleteIfExists(file);
    synced = FileChannel.open(file, CREATE_NEW, READ, WRITE);
    ByteBuffer contents = ByteBuffer.allocate(SYNCED_BYTES);
    contents.putLong(lastSequence).putLong(identity(file)).put((byte) (broken ? 1 : 0));
    Disk.write(synced, 0, contents.flip());
    synced.force(true);
    numbers.add(synced.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES));
    if (log.tally() != null) {
      try (FileChannel tally = FileChannel.open(log.tally(), CREATE, READ, WRITE)) {
        numbers.add(
            tally.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES).putLong(0, lastSequence));
      }
    }
    if (!broken) {
      renew();
    }
    Disk.syncFolder(folder);
  }

  /** Breaks the seal if the log is short, or refuses it if no peer could make up for that. */
  private static void requireBatches(LocalFolder log, long lastSequence) throws IOException {
    Path folder = log.path();
    Map<Path, Long> noted = new LinkedHashMap<>();
    noted.put(folder.resolve(SYNCED), readSynced(folder).getLong(0));
    if (log.tally() != null) {
      noted.put(log.tally(), readPadded(log.tally()).getLong(0));
    }
    for (Path seal : seals(folder)) {
      Matcher name = NAME.matcher(seal.getFileName().toString());
      if (name.matches() && name.group(2) != null) {
        noted.put(seal, Long.parseLong(name.group(2)));
      }
    }
    noted.values().removeIf(batch -> batch <= lastSequence);
    if (noted.isEmpty()) {
      return;
    }
    String evidence =
        "its log ends at batch " + lastSequence + " of " + Collections.max(noted.values());
    if (log.isOnlyCopy()) {
      throw new DamagedLogException(
          evidence + "; to go on without the later commits, delete " + noted.keySet());
    }
    Files.write(folder.resolve(SHORT), new byte[0]);
    breakSeal(folder, evidence);
  }

  /**
   * Breaks the seal if the folder shows a trace of a restore. Call it before writing to the folder
   * or to one that holds it, which would wipe out the trace of a move.
   */
  public static void inspect(Path folder) throws IOException {
    if (Files.isDirectory(folder)) {
      String trace = traceIn(folder.toAbsolutePath());
      if (trace != null) {
        breakSeal(folder, trace);
      }
    }
  }

  @Override
  public boolean isBroken() {
    return broken;
  }

  @Override
  public boolean lacksBatches() {
    return lacksBatches;
  }

  @Override
  public void renew() throws IOException {
    // Also when it is no change: the write makes a change of mode under a running node forgotten.
    Disk.write(synced, BROKEN_AT, ByteBuffer.allocate(1));
    List<Path> former = seals(folder);
    Path blank = folder.resolve("seal");
    Files.deleteIfExists(blank);
    Files.createFile(blank);
    Path seal = folder.resolve(nameFor(blank) + "@" + sequence);
    if (!former.contains(seal)) {
      Files.move(blank, seal);
      for (Path old : former) {
        Files.deleteIfExists(old);
      }
    }
    broken = false;
    lacksBatches = false;
  }

  @Override
  public void advance(long batch) {
    sequence = batch;
    for (ByteBuffer number : numbers) {
      number.putLong(0, batch);
    }
  }

  @Override
  public void close() throws IOException {
    synced.close();
  }

  private static @Nullable String traceIn(Path folder) throws IOException {
    Path synced = folder.resolve(SYNCED);
    ByteBuffer noted = readSynced(folder);
    List<Path> seals = seals(folder);
    if (seals.isEmpty() && noted.get(BROKEN_AT) != 0) {
      // The operator has deleted a broken seal. That holds whatever was done to the files since.
      return null;
    } else if (Files.exists(synced) && wasHandled(synced)) {
      return synced + " was restored, or given another owner or mode";
    } else if (seals.isEmpty()) {
      // An operator may delete a whole seal too, but a copy can also lack one.
      long identity = noted.getLong(IDENTITY_AT);
      boolean own =
          Files.exists(synced) && (identity == born(synced) || identity == -inode(synced));
      return own || list(folder, ".wal").isEmpty() ? null : "it is a copy without a seal";
    }
    long sealed = Long.MIN_VALUE;
    for (Path seal : seals) {
      Matcher name = NAME.matcher(seal.getFileName().toString());
      if (!name.matches() || !name.group(1).equals(nameFor(seal))) {
        return seal + " is not as the node left it";
      }
      sealed = Math.max(sealed, born(seal));
    }
    for (Path dir = folder; dir != null && belongsWith(dir, folder); dir = dir.getParent()) {
      if (time(dir, "ctime") > sealed && (wasHandled(dir) || Files.isSymbolicLink(dir))) {
        return dir + " was moved, restored, or given another owner or mode";
      }
    }
    return null;
  }

  /** A write sets both times. Moving a file, or setting its times, owner or mode, sets only one. */
  private static boolean wasHandled(Path file) throws IOException {
    // In one call, since another program may be writing to a folder above the node's.
    Map<String, Object> times =
        Files.readAttributes(file, "unix:ctime,lastModifiedTime", NOFOLLOW_LINKS);
    return !Objects.equals(times.get("ctime"), times.get("lastModifiedTime"));
  }

  /**
   * Of a new file: its time of birth, or minus its inode's number where there are no such times.
   */
  private static long identity(Path file) throws IOException {
    // Without them, the JDK gives the time of the last write.
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    return born(file) == 0 ? -inode(file) : born(file);
  }

  private static long inode(Path file) throws IOException {
    return (long) Files.getAttribute(file, "unix:ino");
  }

  /** The system tends shared folders such as /tmp, and mount points, and nobody moves them. */
  private static boolean belongsWith(Path dir, Path folder) throws IOException {
    int sticky = 1 << 9;
    Path parent = dir.getParent();
    return parent != null
        && ((int) Files.getAttribute(dir, "unix:mode") & sticky) == 0
        && (Files.isSymbolicLink(dir) || device(parent).equals(device(folder)));
  }

  private static void breakSeal(Path folder, String trace) throws IOException {
    Path mark = folder.resolve(BROKEN);
    if (!Files.exists(mark)) {
      LOG.warn("This folder may have been restored: {}", trace);
      Files.createFile(mark);
    }
    Disk.syncFolder(folder);
  }

  private static ByteBuffer readSynced(Path folder) throws IOException {
    return readPadded(folder.resolve(SYNCED));
  }

  private static ByteBuffer readPadded(Path file) throws IOException {
    byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    return ByteBuffer.wrap(Arrays.copyOf(bytes, SYNCED_BYTES));
  }

  private static List<Path> seals(Path folder) throws IOException {
    return list(folder, PREFIX);
  }

  private static List<Path> list(Path folder, String partOfName) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.getFileName().toString().contains(partOfName)).toList();
    }
  }

  private static String nameFor(Path file) throws IOException {
    long born = born(file);
    long written = time(file, "lastModifiedTime");
    return PREFIX + born + (written == born ? "" : "-" + written);
  }

  private static long born(Path file) throws IOException {
    return time(file, "creationTime");
  }

  private static long time(Path file, String which) throws IOException {
    return ((FileTime) Files.getAttribute(file, "unix:" + which, NOFOLLOW_LINKS)).to(MICROSECONDS);
  }

  private static Object device(Path file) throws IOException {
    return Files.getAttribute(file, "unix:dev");
  }
}
