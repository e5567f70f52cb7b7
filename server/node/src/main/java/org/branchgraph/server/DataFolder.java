package org.branchgraph.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.File;
import java.io.IOError;
import java.io.IOException;
import java.io.Reader;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.branchgraph.raft.DamagedLogException;
import org.branchgraph.raft.wal.Disk;
import org.branchgraph.storage.RocksStore;

/**
 * A node's folder, held by one process at a time.
 *
 * <pre>
 * lock              locked while a node runs
 * node.properties   the format, and the address of the node that the data belongs to
 * stopping          present from a signal to stop until the next start
 * data/id           tells this data from any that the folder held before
 * data/store/       the store
 * data/log/         the replicated logs
 * data/distrusted   present once the data has proved damaged or out of date
 * data/suspect      present from finding damage in the store until {@link StoreRepair} is done
 * data/last-damage  what that file said last
 * data/rebuilt/     the store that is to replace a damaged one
 * data/damaged/     damaged stores, until the replicas that they held are whole again
 * data/only-copy    present while it has the only replica of some group, which no peer could refill
 * data/history      the cluster and its count of revivals, for {@link SetAsideFolders}
 * scratch/          present while the node warms up; nothing in it matters
 * set-aside-*       data that was distrusted or that a revival left behind; only an operator deletes it
 * </pre>
 */
final class DataFolder implements AutoCloseable {
  /**
   * Rises with every change that an older release would misread. Folders of format 2 also say 1.
   */
  private static final String FORMAT = "5";

  /** From the first pack on, which waits until the cluster can no longer go back to 0.5.0. */
  private static final String FORMAT_WITH_PACKS = "6";

  private static final Set<String> FORMATS_READ = Set.of("1", "3", "4", FORMAT, FORMAT_WITH_PACKS);
  private static final String DESCRIPTION = "node.properties";
  private static final String SET_ASIDE = "set-aside-";
  private static final String STOPPING = "stopping";
  private static final String DISTRUSTED = "distrusted";
  private static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  /** A node whose folder was replaced while it ran marks its stop in the new one. */
  private static final Set<String> PRESENT_BEFORE_FIRST_START =
      Set.of("lock", "lost+found", DESCRIPTION + ".new", STOPPING);

  /** A process that was just killed holds its lock for a moment longer. */
  private static final int LOCK_TRIES = 20;

  private static final Duration LOCK_PAUSE = Duration.ofMillis(100);

  private final Path dir;
  private final FileChannel lock;

  private DataFolder(Path dir, FileChannel lock) {
    this.dir = dir;
    this.lock = lock;
  }

  /** May refuse a folder of an earlier release, which can then still open it. */
  interface UpgradeCheck {
    void run(DataFolder folder) throws IOException;
  }

  static DataFolder open(Path dir, String address) throws IOException {
    return open(dir, address, folder -> {});
  }

  /** Opens the folder of the node with this peer address, or makes one. */
  static DataFolder open(Path dir, String address, UpgradeCheck check) throws IOException {
    Files.createDirectories(dir);
    refuseForeignFiles(dir);
    var folder = new DataFolder(dir, FileChannel.open(dir.resolve("lock"), CREATE, WRITE));
    try {
      folder.acquire();
      String format = folder.checkedFormat(address);
      if (format.compareTo(FORMAT) < 0) {
        // From format 3 on, an upgrade moves no data.
        if (format.compareTo("3") < 0 && RocksStore.holdsData(folder.store())) {
          check.run(folder);
        }
        folder.describe(FORMAT, address);
      }
      folder.prepareData();
      Files.deleteIfExists(folder.stoppingMark());
      return folder;
    } catch (IOException e) {
      folder.close();
      throw e;
    }
  }

  /** Keeps the releases before 0.6.0 from opening it. */
  void notePacks(String address) {
    try {
      if (!checkedFormat(address).equals(FORMAT_WITH_PACKS)) {
        describe(FORMAT_WITH_PACKS, address);
      }
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  Path store() {
    return data().resolve("store");
  }

  Path log() {
    return data().resolve("log");
  }

  String dataId() throws IOException {
    Path file = data().resolve("id");
    if (!Files.exists(file)) {
      Files.writeString(file, UUID.randomUUID().toString(), CREATE, WRITE, SYNC);
      Disk.syncFolder(data());
    }
    return new String(Files.readAllBytes(file), UTF_8);
  }

  /** Neither half may be made anew beside the other. The log's folder gets its first file first. */
  void requireStoreAndLog() throws IOException {
    boolean hasStore = RocksStore.holdsData(store());
    try (Stream<Path> files = Files.list(log())) {
      List<String> names = files.map(file -> file.getFileName().toString()).toList();
      if (hasStore && names.isEmpty()) {
        throw new DamagedLogException(log() + " is empty, though the store has data");
      } else if (!hasStore && names.stream().anyMatch(name -> name.endsWith(".wal"))) {
        throw new DamagedLogException(store() + " has no data, though the log has");
      }
    }
  }

  /** Tells whoever would start this node that its process is about to end. */
  void noteStopping() throws IOException {
    Files.write(stoppingMark(), new byte[0]);
  }

  Path scratch() {
    return dir.resolve("scratch");
  }

  Path nativeLibraries() {
    return dir.resolve("native");
  }

  /** Makes the next start set the data aside, so that the node refills from its peers. */
  void distrust(String cause) throws IOException {
    Files.writeString(distrustMark(), cause + "\n", CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
    Disk.syncFolder(data());
  }

  /** Makes the next start repair the store. */
  void suspectStore(String cause) throws IOException {
    String text = Instant.now().truncatedTo(ChronoUnit.SECONDS) + ": " + cause;
    Files.writeString(suspectMark(), text, CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
    Disk.syncFolder(data());
  }

  boolean isStoreSuspect() {
    return Files.exists(suspectMark());
  }

  void clearStoreSuspicion() throws IOException {
    Files.move(suspectMark(), lastDamageNote(), ATOMIC_MOVE);
    Disk.syncFolder(data());
  }

  /** Empty if there was none. */
  String lastDamage() throws IOException {
    Path note = lastDamageNote();
    return Files.exists(note) ? new String(Files.readAllBytes(note), UTF_8) : "";
  }

  Path emptyRebuiltStore() throws IOException {
    delete(rebuiltStore());
    return Files.createDirectory(rebuiltStore());
  }

  /** After a crash between the two moves, the next start makes the second. */
  void adoptRebuiltStore() throws IOException {
    if (Files.exists(store())) {
      Files.move(store(), nextDamagedStore(), ATOMIC_MOVE);
      Disk.syncFolder(damagedStores());
    }
    Files.move(rebuiltStore(), store(), ATOMIC_MOVE);
    Disk.syncFolder(data());
  }

  /** A folder that does not exist yet. */
  Path nextDamagedStore() throws IOException {
    return Files.createDirectories(damagedStores()).resolve(UUID.randomUUID().toString());
  }

  boolean holdsDamagedStores() {
    return Files.exists(damagedStores());
  }

  void deleteDamagedStores() throws IOException {
    delete(damagedStores());
  }

  private static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  long logBytes() {
    return bytesUnder(log());
  }

  long setAsideBytes() throws IOException {
    return bytesUnder(damagedStores())
        + setAside().stream().mapToLong(DataFolder::bytesUnder).sum();
  }

  /** Files that go meanwhile count for nothing. */
  private static long bytesUnder(Path folder) {
    return Streams.stream(com.google.common.io.Files.fileTraverser().breadthFirst(folder.toFile()))
        .filter(File::isFile)
        .mapToLong(File::length)
        .sum();
  }

  /** Noted outside the store, which may be what is damaged when it matters. */
  synchronized void noteOnlyCopy(boolean only) throws IOException {
    if (only == holdsOnlyCopy()) {
      return;
    } else if (only) {
      Files.writeString(onlyCopyMark(), UUID.randomUUID().toString(), CREATE, WRITE, SYNC);
    } else {
      Files.deleteIfExists(onlyCopyMark());
    }
    Disk.syncFolder(data());
  }

  boolean holdsOnlyCopy() {
    return Files.exists(onlyCopyMark());
  }

  /**
   * Tells one time of holding an only copy from another. Empty if there is none, or before 0.4.1.
   */
  synchronized String onlyCopyId() throws IOException {
    return holdsOnlyCopy() ? new String(Files.readAllBytes(onlyCopyMark()), UTF_8) : "";
  }

  boolean hasSetDataAside() throws IOException {
    return !setAside().isEmpty();
  }

  /** An empty one, but for the reason. */
  Path newSetAside(String reason) throws IOException {
    Path folder = Files.createDirectory(nextSetAside(), OWNER_ONLY);
    Files.writeString(folder.resolve(DISTRUSTED), reason + "\n", CREATE, WRITE, SYNC);
    Disk.syncFolder(dir);
    return folder;
  }

  private Path nextSetAside() {
    return dir.resolve(SET_ASIDE + System.currentTimeMillis());
  }

  List<Path> setAside() throws IOException {
    try (Stream<Path> files = Files.list(dir)) {
      return files.filter(file -> file.getFileName().toString().startsWith(SET_ASIDE)).toList();
    }
  }

  long freeBytes() {
    return dir.toFile().getUsableSpace();
  }

  private static void refuseForeignFiles(Path dir) throws IOException {
    if (Files.exists(dir.resolve(DESCRIPTION))) {
      return;
    }
    try (Stream<Path> files = Files.list(dir)) {
      if (!files.allMatch(f -> PRESENT_BEFORE_FIRST_START.contains(f.getFileName().toString()))) {
        throw new IOException(dir + " is neither empty nor a node's folder; give --dir a new one");
      }
    }
  }

  private void acquire() throws IOException {
    for (int tries = 1; lock.tryLock() == null; tries++) {
      if (tries == LOCK_TRIES) {
        throw new IOException("another node is running in " + dir + "; stop it first");
      }
      Uninterruptibles.sleepUninterruptibly(LOCK_PAUSE);
    }
  }

  /** Durably, and before any data is written, so that no older release ever opens new data. */
  private void describe(String format, String address) throws IOException {
    Path partial = dir.resolve(DESCRIPTION + ".new");
    String text = "format=%s\naddress=%s\n".formatted(format, address);
    Files.writeString(partial, text, CREATE, WRITE, TRUNCATE_EXISTING, SYNC);
    Files.move(partial, dir.resolve(DESCRIPTION), ATOMIC_MOVE);
    Disk.syncFolder(dir);
  }

  /** Empty for a new folder. */
  private String checkedFormat(String address) throws IOException {
    Path file = dir.resolve(DESCRIPTION);
    if (!Files.exists(file)) {
      return "";
    }
    Properties description = new Properties();
    try (Reader in = Files.newBufferedReader(file)) {
      description.load(in);
    }
    String format = description.getProperty("format", "none");
    if (!FORMATS_READ.contains(format)) {
      throw new IOException(
          "%s has format %s, and this release knows only up to %s; run the release that wrote it"
              .formatted(dir, format, FORMAT_WITH_PACKS));
    }
    if (!address.equals(description.getProperty("address"))) {
      throw new IOException(
          "%s belongs to the node with peer address %s, not %s; use that address or a new folder"
              .formatted(dir, description.getProperty("address"), address));
    }
    return format;
  }

  private void prepareData() throws IOException {
    if (Files.exists(distrustMark())) {
      // One rename takes the store and the logs together; neither is of use without the other.
      Files.move(data(), nextSetAside(), ATOMIC_MOVE);
    }
    Files.createDirectories(data(), OWNER_ONLY);
    if (Files.exists(rebuiltStore()) && !Files.exists(store())) {
      adoptRebuiltStore();
    }
    Files.createDirectories(store());
    Files.createDirectories(log());
    Disk.syncFolder(data());
    Disk.syncFolder(dir);
    Disk.syncFolder(dir.resolve(".."));
  }

  Path data() {
    return dir.resolve("data");
  }

  private Path stoppingMark() {
    return dir.resolve(STOPPING);
  }

  private Path rebuiltStore() {
    return data().resolve("rebuilt");
  }

  private Path damagedStores() {
    return data().resolve("damaged");
  }

  private Path suspectMark() {
    return data().resolve("suspect");
  }

  private Path lastDamageNote() {
    return data().resolve("last-damage");
  }

  private Path onlyCopyMark() {
    return data().resolve("only-copy");
  }

  private Path distrustMark() {
    return data().resolve(DISTRUSTED);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
