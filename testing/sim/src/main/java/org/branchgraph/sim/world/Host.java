package org.branchgraph.sim.world;

import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/** One node's disk and wall clock, which outlast the processes that use them. */
public final class Host {

  private static final long SMALL_CACHE_BYTES = 32 << 10;
  private static final double MISS_CHANCE = 0.2;

  private final World world;
  private final String address;
  private final RandomSource random;
  private SimStore store;
  private SimSetAside setAside;
  private @Nullable SimProcess process;
  private long clockErrorMillis;
  private double stallChance;
  private double coldness = 1;
  private int slowness = 1;
  private int messageMicros;
  private SimFolder folder;
  private long diskMillis;
  private boolean diskStuck;
  private int disksLost;
  private @Nullable Machine machine;
  private long packetsFromPeers;

  Host(World world, String address) {
    this.world = world;
    this.address = address;
    random = world.newRandom("host " + address);
    folder = newFolder();
    store = newStore();
    setAside = new SimSetAside(store);
  }

  public World world() {
    return world;
  }

  public String address() {
    return address;
  }

  /** From now on it has only its share of that machine's cores, packets and disk. */
  public void putOn(Machine shared) {
    machine = shared;
  }

  public @Nullable Machine machine() {
    return machine;
  }

  /** Those that other machines' nodes have sent it, without bare acknowledgements. */
  public long packetsFromPeers() {
    return packetsFromPeers;
  }

  void countPacket() {
    packetsFromPeers++;
  }

  public SimStore store() {
    return store;
  }

  public SimSetAside setAside() {
    return setAside;
  }

  /** Where its log is. */
  public SimFolder folder() {
    return folder;
  }

  /** Makes each of the log's jobs wait so much longer for the disk. */
  public void setDiskMillis(long millis) {
    diskMillis = millis;
  }

  /** While it is stuck, none of the log's jobs ends. */
  public void setDiskStuck(boolean stuck) {
    diskStuck = stuck;
  }

  /** Copies the disk, and returns what crashes the host and puts that copy back. */
  public Runnable backUp() {
    Runnable restoreFolder = folder.backUp();
    Runnable restoreStore = store.backUp();
    return () -> {
      crash();
      restoreFolder.run();
      restoreStore.run();
    };
  }

  /** Crashes, and hides the disk behind an empty one. Returns what crashes and mounts it again. */
  public Runnable unmount() {
    SimFolder realFolder = folder;
    SimStore realStore = store;
    SimSetAside realSetAside = setAside;
    wipe();
    SimFolder interim = folder;
    return () -> {
      crash();
      if (!folder.equals(interim)) {
        interim.breakSeal();
      }
      realFolder.returnAfter(interim);
      folder = realFolder;
      store = realStore;
      setAside = realSetAside;
    };
  }

  long diskMillis() {
    return diskMillis;
  }

  boolean isDiskStuck() {
    return diskStuck;
  }

  public long wallMicros() {
    return world.unixMicros() + clockErrorMillis * 1000;
  }

  /** The wall clock jumps, and is then this far ahead of true time. */
  public void setClockError(long millis) {
    clockErrorMillis = millis;
  }

  /** How often a lane is held up for some milliseconds before its next turn. */
  public void setStallChance(double chance) {
    stallChance = chance;
  }

  /** Its lanes take this many times as long for the same work. */
  public void setSlowness(int factor) {
    slowness = factor;
  }

  /** On a {@link Machine}, its work takes this many times the processor time, as cold code does. */
  public void setColdness(double factor) {
    coldness = factor;
  }

  double coldness() {
    return coldness;
  }

  /** What each request or call costs the lane that serves it, on top of the lane's turns. */
  public void setMessageMicros(int micros) {
    messageMicros = micros;
  }

  public @Nullable SimProcess process() {
    return process;
  }

  public boolean isUp() {
    return process != null;
  }

  public SimProcess boot() {
    Invariants.check(process == null, "one process on a host");
    process = new SimProcess(this, random.child("process"));
    return process;
  }

  /** Crashes, and clears the machine's memory too, so that its next start follows a boot. */
  public void cutPower() {
    crash();
    folder.breakSeal();
  }

  /**
   * Ends the process, but leaves the tally in the machine's memory. To be harsh, it loses unsynced
   * writes as a power cut does. Peers may or may not see connections close.
   */
  public void crash() {
    if (process != null) {
      process.end();
      process = null;
      store.crash();
      // If only the process dies, its unsynced writes are still there, and still at risk.
      if (random.chance(0.8)) {
        folder.losePower();
      }
      if (random.chance(0.7)) {
        world.network().closeConnections(this);
      }
    }
  }

  /** Crashes, and swaps the disk for an empty one. */
  public void wipe() {
    crash();
    disksLost++;
    folder = newFolder();
    store = newStore();
    setAside = new SimSetAside(store);
  }

  /** How often it has been given an empty disk. */
  public int disksLost() {
    return disksLost;
  }

  /** Crashes, and sets all its data aside. */
  public void distrust() {
    SimSetAside before = setAside;
    wipe();
    setAside.inherit(before);
  }

  private SimFolder newFolder() {
    return new SimFolder(world, random.child("folder"));
  }

  private SimStore newStore() {
    SimStore empty = new SimStore(random.child("store"), world.stepMeter());
    if (world.hasRealStores()) {
      empty.runOn(new RealStore(world, random.child("real store")));
    }
    if (world.hasSmallCaches()) {
      empty.setCacheBytes(SMALL_CACHE_BYTES);
    }
    empty.setMissChance(world.hasColdDisks() ? MISS_CHANCE : 0);
    return empty;
  }

  int messageMicros() {
    return messageMicros;
  }

  int slowness() {
    return slowness;
  }

  double stallChance() {
    return stallChance;
  }

  @Override
  public String toString() {
    return address;
  }
}
