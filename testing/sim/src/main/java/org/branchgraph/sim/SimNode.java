package org.branchgraph.sim;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.cluster.NodeSettings;
import org.branchgraph.core.cluster.WarmUp;
import org.branchgraph.core.cluster.recovery.Salvage;
import org.branchgraph.core.image.ImageReader;
import org.branchgraph.core.image.Images;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.node.Node;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pacer;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.sync.carry.Outside;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.client.Server;
import org.branchgraph.sim.log.SimReplication;
import org.branchgraph.sim.world.Host;
import org.branchgraph.sim.world.Machine;
import org.branchgraph.sim.world.RandomSource;
import org.branchgraph.sim.world.SimProcess;
import org.branchgraph.sim.world.Traffic;
import org.jspecify.annotations.Nullable;

/** A real node on a simulated host, and the things that can happen to it. */
public final class SimNode implements Server {
  private static final long DRAIN_MILLIS_MAX = 30_000;

  private final Host host;
  private final NodeSettings settings;
  private final SimReplication replication;
  private final int laneCount;
  private final RandomSource doors;
  private long heapBytes = Runtime.getRuntime().maxMemory();
  private ClusterVersion release = ClusterVersion.SPOKEN;
  private @Nullable Node node;
  private @Nullable WarmUp warmUp;
  private @Nullable Outside outside;

  SimNode(Host host, NodeSettings settings, SimReplication replication, int laneCount) {
    this.host = host;
    this.settings = settings;
    this.replication = replication;
    this.laneCount = laneCount;
    doors = host.world().newRandom("doors of " + host);
  }

  public String name() {
    return settings.name();
  }

  /** Its peer address. */
  public String address() {
    return host.address();
  }

  /** Its disk and its clock. */
  public Host host() {
    return host;
  }

  public boolean isUp() {
    return host.isUp();
  }

  public boolean isReady() {
    return isUp() && node != null && node.isReady();
  }

  /** The running node's, on its control lane. */
  public Gateway gateway() {
    return Invariants.present(node, "a node that was started").gateway();
  }

  public List<ImageReader> imageReaders() {
    return Invariants.present(node, "a node that was started").frontends().stream()
        .map(each -> images().readerOn(each.lane()))
        .toList();
  }

  public Images images() {
    return Invariants.present(node, "a node that was started").images();
  }

  /** For its later starts. */
  public void warmUpWith(WarmUp next) {
    warmUp = next;
  }

  /** For its later starts. */
  public void setHeapBytes(long bytes) {
    heapBytes = bytes;
  }

  /** For its later starts. */
  public void install(ClusterVersion next) {
    release = next;
  }

  /** From now on, and after restarts. */
  public void carryThrough(Outside way) {
    outside = way;
    if (node != null) {
      node.carryThrough(way);
    }
  }

  /** Starts it if it is down, without waiting. */
  public void start() {
    if (isUp()) {
      return;
    }
    SimProcess process = host.boot();
    List<Lane> lanes = Stream.generate(process::newLane).limit(laneCount).toList();
    HeapBudget heap = new HeapBudget(heapBytes);
    process.heap().holdTo(heap);
    node =
        new Node(
            new org.branchgraph.core.node.Host(
                process.network(Traffic.CALLS),
                process.network(Traffic.REJOIN),
                lanes,
                new Pacer(lanes, lanes.getFirst()::nanos),
                heap,
                host.store(),
                host.setAside(),
                replication.on(process, this::startAfresh),
                host::wallMicros,
                () -> {},
                process.newRandom("secrets"),
                release),
            settings);
    process.identify(node.identity());
    if (host.machine() instanceof Machine machine) {
      node.reportMachine(machine::totals, null);
    }
    host.setAside().startAfreshBy(() -> process.newLane().execute(this::startAfresh));
    if (warmUp != null) {
      node.warmUpWith(warmUp);
    }
    if (outside != null) {
      node.carryThrough(outside);
    }
    node.start()
        .whenComplete(
            (unused, error) -> {
              if (error != null) {
                host.world().fail(new AssertionError(this + " could not start", error));
              }
            });
  }

  /** Kills its process: writes that were not flushed may be lost. */
  public void crash() {
    host.crash();
  }

  /** As a crash, but its next start follows a boot, so its replicas wait for all their peers. */
  public void cutPower() {
    host.cutPower();
  }

  /** Crashes it and empties its disk. */
  public void wipe() {
    host.wipe();
  }

  /** Crashes it, and has it give up the replicas that have one of these damaged ranges. */
  public void rot(Predicate<KeyRange> isDamaged) {
    crash();
    Salvage.of(host.store(), isDamaged.negate()).applyTo(host.store());
  }

  private void startAfresh() {
    host.distrust();
    start();
  }

  /** Stops it as an operator would, once it has handed over its work. */
  public void stop() {
    SimProcess process = host.process();
    if (process != null && node != null) {
      CompletableFuture<Done> drained = node.drain(DRAIN_MILLIS_MAX / 2);
      host.world()
          .await(
              this + " to drain",
              DRAIN_MILLIS_MAX,
              () -> drained.isDone() || process.ended().isDone());
      crash();
    }
  }

  public void pause() {
    SimProcess process = host.process();
    if (process != null) {
      process.pause();
    }
  }

  public void resume() {
    SimProcess process = host.process();
    if (process != null) {
      process.resume();
    }
  }

  @Override
  public @Nullable Door door() {
    return door(doors::nextInt);
  }

  /** For a client that follows referrals: the lane that has this node's replica of the shard. */
  public Server laneOf(int shard) {
    return () -> door(lanes -> shard % lanes);
  }

  private @Nullable Door door(IntUnaryOperator chooser) {
    SimProcess process = host.process();
    if (process == null || node == null || !node.isReady()) {
      return null;
    }
    List<Frontend> frontends = node.frontends();
    return new Door(process, frontends.get(chooser.applyAsInt(frontends.size())));
  }

  @Override
  public String toString() {
    return name();
  }
}
