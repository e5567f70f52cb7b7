package org.branchgraph.sim.world;

import static org.branchgraph.core.runtime.Invariants.check;
import static org.branchgraph.core.runtime.Invariants.present;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.branchgraph.raft.wal.Folder;
import org.branchgraph.raft.wal.Seal;

/**
 * A log's folder in memory. A loss of power undoes a tail of the unsynced changes of names, and any
 * sectors of the unsynced writes.
 */
public final class SimFolder implements Folder, Seal {

  private static final class PowerLost extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final World world;
  private final RandomSource random;

  /** The names at the last sync, and after each change since. */
  private final List<Map<String, SimFile>> versions = new ArrayList<>(List.of(Map.of()));

  private long changesUntilCrash = Long.MAX_VALUE;
  private long syncedBatch;
  private boolean broken;
  private boolean restored;

  /** What the machine's memory has counted, until a boot. */
  private long tally;

  private boolean foundShort;
  private boolean hasFirstLineage = true;
  private boolean onlyAway;
  private long renewedMillis;
  private long idleMillis;
  private long usableBytes = Long.MAX_VALUE;

  SimFolder(World world, RandomSource random) {
    this.world = world;
    this.random = random;
    renewedMillis = world.millis();
  }

  /** Those that any loss of power leaves. */
  public Set<String> durableNames() {
    return Set.copyOf(versions.getFirst().keySet());
  }

  /** The number that a real node keeps in its tally. */
  public long syncedBatch() {
    return syncedBatch;
  }

  /** Whether it has ever come back old. */
  public boolean wasRestored() {
    return restored;
  }

  @Override
  public List<String> mount() {
    return List.copyOf(versions.getLast().keySet());
  }

  @Override
  public File open(String name) {
    if (!versions.getLast().containsKey(name)) {
      nextVersion().put(name, new SimFile(this::beforeChange));
    }
    return present(versions.getLast().get(name), "a file");
  }

  @Override
  public File openDirect(String name) {
    return open(name);
  }

  /** Far smaller than a real one, as its segments are. */
  @Override
  public int pageBytes() {
    return 256;
  }

  @Override
  public void rename(String name, String newName) {
    Map<String, SimFile> files = nextVersion();
    files.put(newName, present(files.remove(name), "a file to rename"));
  }

  @Override
  public void delete(String name) {
    if (versions.getLast().containsKey(name)) {
      nextVersion().remove(name);
    }
  }

  @Override
  public void sync() {
    beforeChange();
    versions.subList(0, versions.size() - 1).clear();
  }

  @Override
  public long usableBytes() {
    return usableBytes;
  }

  /** What it reports. No write fails for it. */
  public void setUsableBytes(long bytes) {
    usableBytes = bytes;
  }

  /** It is mounted again, in place of the new folder that had displaced its tally. */
  void returnAfter(SimFolder interim) {
    boolean vouched = !broken && interim.hasFirstLineage;
    breakSeal();
    onlyAway = vouched;
  }

  /** The tally in its machine's memory is gone, or is another folder's. That loses nothing. */
  void breakSeal() {
    hasFirstLineage = false;
    tally = 0;
    onlyAway = false;
    broken = true;
  }

  @Override
  public String pathOf(String name) {
    return name;
  }

  @Override
  public Seal seal(long lastBatch) {
    check(lastBatch >= syncedBatch, "every batch that was synced is recovered");
    foundShort |= broken && tally > lastBatch;
    idleMillis = world.millis() - renewedMillis;
    return this;
  }

  @Override
  public boolean isBroken() {
    return broken;
  }

  @Override
  public void renew() {
    broken = false;
    foundShort = false;
    onlyAway = false;
    renewedMillis = world.millis();
  }

  @Override
  public boolean isShort() {
    return foundShort;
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
  public void advance(long batch) {
    tally = batch;
    syncedBatch = batch;
  }

  @Override
  public void close() {
    // It holds nothing of the system's.
  }

  /** Lets the work get some way, and then stops it in the middle. */
  void interrupt(Runnable work) {
    interruptAt(random.nextInt(random.chance(0.5) ? 3 : 20), work);
  }

  /** Stops the work before that change, counted from 0. Returns whether it came so far. */
  boolean interruptAt(int change, Runnable work) {
    changesUntilCrash = change;
    try {
      work.run();
      return false;
    } catch (PowerLost expected) {
      // The process is dead, so only what has reached the disk matters.
      return true;
    } finally {
      changesUntilCrash = Long.MAX_VALUE;
    }
  }

  void losePower() {
    RandomSource loss = random.child("loss of power");
    double share = loss.pick(List.of(0.0, 0.1, 0.5, 1.0));
    Map<String, SimFile> left = new TreeMap<>(loss.pick(versions));
    left.replaceAll((name, file) -> file.without(() -> loss.chance(share), loss.chance(0.7)));
    replace(left);
  }

  /** Copies what is synced, and returns what puts that back. A restore breaks the seal. */
  Runnable backUp() {
    Map<String, SimFile> copy = new TreeMap<>(versions.getFirst());
    copy.replaceAll((name, file) -> file.without(() -> true, false));
    long batch = syncedBatch;
    return () -> {
      replace(copy);
      syncedBatch = batch;
      broken = true;
      restored = true;
      onlyAway = false;
    };
  }

  private void replace(Map<String, SimFile> files) {
    versions.clear();
    versions.add(files);
  }

  private Map<String, SimFile> nextVersion() {
    beforeChange();
    versions.add(new TreeMap<>(versions.getLast()));
    return versions.getLast();
  }

  void beforeChange() {
    if (--changesUntilCrash < 0) {
      throw new PowerLost();
    }
  }
}
