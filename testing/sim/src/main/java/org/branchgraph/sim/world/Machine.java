package org.branchgraph.sim.world;

import static org.branchgraph.sim.world.World.MICROSECOND;
import static org.branchgraph.sim.world.World.MILLISECOND;

import org.branchgraph.core.cluster.status.MachineTotals;

/**
 * Hardware that several {@link Host}s share: cores, a network card and a disk. Each is a queue, so
 * work takes longer the more there is of it. A host without a machine has no such limits.
 *
 * <p>Simulating a commit takes about as long as making one, so a large cluster cannot be played at
 * its real rate. A machine is therefore some times slower than a real one, and is given that many
 * times less work.
 */
public final class Machine {
  /** Stands for the delay of a packet that found the card's queue full. */
  public static final long DROPPED = -1;

  /** With these, a commit of the night costs about what it does on real nodes. */
  static final long WAKE_NANOS = 12 * MICROSECOND;

  static final long TASK_NANOS = 12 * MICROSECOND;
  static final long HANDSHAKE_NANOS = MILLISECOND;

  private static final long SECOND = 1000 * MILLISECOND;
  private static final long CARD_QUEUE_NANOS = 100 * MILLISECOND;

  private final World world;
  private final String name;
  private final RandomSource random;
  private final long[] coresFreeAt;
  private double slowdown;
  private double processorShare = 1;
  private boolean tellsOfTheft;
  private long packetNanos;
  private long cardFreeAt;
  private long diskOperationNanos;
  private long diskFreeAt;
  private double lossChance;
  private long lateNanos;
  private long computedNanos;
  private long packets;
  private long sent;
  private long lost;
  private long stolenNanos;

  public Machine(World world, String name, int cores, double slowdown) {
    this.world = world;
    this.name = name;
    random = world.newRandom("machine " + name);
    this.slowdown = slowdown;
    coresFreeAt = new long[cores];
  }

  public String name() {
    return name;
  }

  public int cores() {
    return coresFreeAt.length;
  }

  /** Its cores take this many times as long as they did. */
  public void slowDown(double factor) {
    slowdown *= factor;
  }

  /** Other tenants get the rest of its cores' time. */
  public void setProcessorShare(double share) {
    processorShare = share;
  }

  /** From now on its kernel counts what other tenants get, as not all do. */
  public void countStolenTime() {
    tellsOfTheft = true;
  }

  /** In and out together. */
  public void setPacketsPerSecond(double packetsPerSecond) {
    packetNanos = (long) (SECOND / packetsPerSecond);
  }

  public void setDiskOperationsPerSecond(double operations) {
    diskOperationNanos = (long) (SECOND / operations);
  }

  /** Of the packets that it sends. */
  public void setLoss(double chance) {
    lossChance = chance;
  }

  /** Delays the packets that it sends. */
  public void setLateMillis(long millis) {
    lateNanos = millis * MILLISECOND;
  }

  /** The processor time that it has been asked for. */
  public long computedNanos() {
    return computedNanos;
  }

  /** All that have come to its card, from either side. */
  public long packets() {
    return packets;
  }

  /** Returns how long the packet waits for the card, or {@link #DROPPED}. */
  public long receivePacket() {
    packets++;
    long wait = Math.max(0, cardFreeAt - world.nanos());
    if (wait > CARD_QUEUE_NANOS) {
      return DROPPED;
    }
    cardFreeAt = world.nanos() + wait + packetNanos;
    return wait + packetNanos;
  }

  /** As {@link #receivePacket}. */
  public long sendPacket() {
    long wait = receivePacket();
    boolean dropped = wait == DROPPED || random.chance(lossChance);
    sent++;
    lost += dropped ? 1 : 0;
    return dropped ? DROPPED : wait + lateNanos;
  }

  public MachineTotals totals() {
    long time = cores() * world.nanos();
    return new MachineTotals(sent, lost, time, time - computedNanos - stolenNanos, stolenNanos);
  }

  /** Takes the first free core for work of a real core's so many nanoseconds. Returns the wait. */
  long compute(long nanos) {
    int core = 0;
    for (int other = 1; other < coresFreeAt.length; other++) {
      core = coresFreeAt[other] < coresFreeAt[core] ? other : core;
    }
    computedNanos += processorNanos(nanos);
    long cost = (long) (processorNanos(nanos) / processorShare);
    stolenNanos += tellsOfTheft ? cost - processorNanos(nanos) : 0;
    coresFreeAt[core] = Math.max(coresFreeAt[core], world.nanos()) + cost;
    return coresFreeAt[core] - world.nanos();
  }

  long processorNanos(long realNanos) {
    return (long) (realNanos * slowdown);
  }

  /** Returns how long one operation of the disk takes, behind those that are waiting. */
  long useDisk() {
    diskFreeAt = Math.max(diskFreeAt, world.nanos()) + diskOperationNanos;
    return diskFreeAt - world.nanos();
  }

  @Override
  public String toString() {
    return name;
  }
}
