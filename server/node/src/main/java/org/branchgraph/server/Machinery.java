package org.branchgraph.server;

import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.cluster.NodeSettings;
import org.branchgraph.core.cluster.recovery.SetAside;
import org.branchgraph.core.node.Host;
import org.branchgraph.core.node.Node;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Pacer;
import org.branchgraph.raft.RaftReplication;
import org.branchgraph.raft.Wires;
import org.branchgraph.raft.wal.LocalFolder;
import org.branchgraph.raft.wal.Tallies;
import org.branchgraph.server.lane.Lanes;
import org.branchgraph.storage.RocksStore;
import org.branchgraph.transport.Certificates;
import org.branchgraph.transport.Descriptors;
import org.branchgraph.transport.Traffic;
import org.branchgraph.transport.Transport;

/** The threads, sockets and files that one node runs on. */
record Machinery(
    Transport transport,
    RocksStore store,
    SetAside setAside,
    RaftReplication replication,
    Lanes lanes,
    Pacer pacer,
    HeapBudget heap,
    VmGeneration generation)
    implements Closeable {
  /** A node with nothing to do keeps 27 to 41 MiB alive. */
  private static final long OWN_HEAP_BYTES = 48 << 20;

  /** The store's native library must have been loaded. The lanes are not started. */
  static Machinery open(
      Address address,
      Certificates certificates,
      DataFolder folder,
      Tallies tallies,
      VmGeneration generation,
      int laneCount,
      long storeBytes,
      RaftReplication.Alarms alarms)
      throws IOException {
    int cores = Runtime.getRuntime().availableProcessors();
    Lanes lanes = new Lanes(laneCount, cores);
    Pacer pacer =
        new Pacer(lanes.all(), ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
    HeapBudget heap = new HeapBudget(Runtime.getRuntime().maxMemory(), OWN_HEAP_BYTES);
    Transport transport =
        new Transport(
            address.forPeers(),
            certificates,
            lanes.all().stream().map(Lanes::loopOf).toList(),
            heap);
    RocksStore store = RocksStore.open(folder.store(), storeBytes, cores, Descriptors.FOR_STORE);
    store.beforePacks(() -> folder.notePacks(address.forPeers()));
    store.paceBy(pacer);
    Wires wires =
        new Wires(
            generation.guard(transport.network(Traffic.LOG)),
            generation.guard(transport.network(Traffic.PULSE)),
            generation.guard(transport.network(Traffic.BULK)));
    var replication =
        new RaftReplication(
            new LocalFolder(folder.log(), tallies, folder.holdsOnlyCopy()), wires, store, alarms);
    replication.paceBy(pacer);
    return new Machinery(
        transport,
        store,
        new SetAsideFolders(folder, store),
        replication,
        lanes,
        pacer,
        heap,
        generation);
  }

  /** Makes the node, whose peers are accepted from now on. */
  Node newNode(NodeSettings settings) {
    Node node = new Node(host(), settings);
    transport.open(node.identity());
    return node;
  }

  private Host host() {
    return new Host(
        transport.network(),
        transport.network(Traffic.REJOIN),
        lanes.all(),
        pacer,
        heap,
        store,
        setAside,
        replication,
        () -> ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
        generation::requireSame,
        new SecureRandom(),
        ClusterVersion.SPOKEN);
  }

  @Override
  public void close() {
    replication.close();
    transport.close();
    lanes.close();
    store.close();
  }
}
