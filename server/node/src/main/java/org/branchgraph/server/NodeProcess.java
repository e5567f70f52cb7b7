package org.branchgraph.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import io.netty.util.ResourceLeakDetector;
import java.io.IOError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.cluster.NodeSettings;
import org.branchgraph.core.node.Node;
import org.branchgraph.raft.DamagedLogException;
import org.branchgraph.raft.wal.Tallies;
import org.branchgraph.server.bolt.BoltServer;
import org.branchgraph.server.front.GrpcServer;
import org.branchgraph.server.front.Metrics;
import org.branchgraph.server.front.TlsIdentity;
import org.branchgraph.server.front.WebServer;
import org.branchgraph.server.lane.Lanes;
import org.branchgraph.storage.NativeLibrary;
import org.branchgraph.storage.RocksStore;
import org.branchgraph.transport.PacketCount;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link Node} on real threads, sockets and disks. It takes over the process: it handles
 * uncaught exceptions and the signal to stop, and leaves its resources for the exit to free.
 */
public final class NodeProcess {
  public static final String RELEASE = ClusterVersion.RELEASE;

  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

  /** The systemd unit's {@code TimeoutStopSec} allows for this and the rest of the stop. */
  private static final int TRANSACTIONS_SECONDS_MAX = 60;

  private static final int DRAIN_SECONDS_MAX = TRANSACTIONS_SECONDS_MAX + 10;

  private final ServerSettings settings;
  private final LiveCredentials credentials;
  private final Lanes lanes;
  private final RocksStore store;
  private final Node node;
  private final GrpcServer clients;
  private final DiskCare diskCare;
  private final Rehearsal rehearsal;
  private final MachineNotes notes;

  /** Starts the node, and returns once it listens. It serves when it has found its cluster. */
  public static void start(ServerSettings settings) throws IOException {
    // Its sampling takes stack traces, and its wrappers slow every call on a buffer.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    var credentials = new LiveCredentials(settings.credentials());
    DataFolder folder =
        DataFolder.open(
            settings.dir(), settings.address().forPeers(), old -> requireUpgradable(old, settings));
    if (settings.rules().getReplicas() == 1) {
      // Until the catalog can be read: a folder of release 0.1.0 has no such note.
      folder.noteOnlyCopy(true);
    }
    var notes =
        new MachineNotes(
            settings.notesDir(), settings.credentials(), settings.address().forPeers());
    var emergencies = new Emergencies(folder);
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> emergencies.failed(error));
    try {
      new NodeProcess(settings, credentials, folder, notes, emergencies).run(folder, emergencies);
    } catch (IOException | IOError e) {
      if (e instanceof DamagedLogException && notes.wasCopied(folder)) {
        folder.noteOnlyCopy(false);
      }
      if (Emergencies.isDamage(e) || emergencies.isUnreadableLogFile(e)) {
        emergencies.failed(e);
      }
      throw e;
    }
  }

  private static void loadNativeLibrary(DataFolder folder, ServerSettings settings)
      throws IOException {
    NativeLibrary.load(Objects.requireNonNullElse(settings.nativeDir(), folder.nativeLibraries()));
  }

  /** There is no way back from an upgrade that has begun. */
  private static void requireUpgradable(DataFolder folder, ServerSettings settings)
      throws IOException {
    loadNativeLibrary(folder, settings);
    String untouched = "; nothing was changed, so the earlier release still starts";
    try {
      long needed = RocksStore.bytesToUpgrade(folder.store());
      if (needed > folder.freeBytes()) {
        throw new IOException(
            "the upgrade of %s needs %s MiB of free space, and there are %s%s"
                .formatted(
                    settings.dir(),
                    Math.ceilDiv(needed, 1 << 20),
                    folder.freeBytes() >> 20,
                    untouched));
      }
    } catch (IOError damage) {
      // With other replicas, it is repaired on the way.
      if (folder.holdsOnlyCopy() || settings.rules().getReplicas() == 1) {
        throw new IOException(
            "The only copy of the data is damaged (%s)%s"
                .formatted(Throwables.getRootCause(damage).getMessage(), untouched),
            damage);
      }
    }
  }

  private NodeProcess(
      ServerSettings settings,
      LiveCredentials credentials,
      DataFolder folder,
      MachineNotes notes,
      Emergencies emergencies)
      throws IOException {
    this.settings = settings;
    this.credentials = credentials;
    Address address = settings.address();
    folder.requireStoreAndLog();
    this.notes = notes;
    NodeSettings nodeSettings = nodeSettings(folder);

    loadNativeLibrary(folder, settings);
    if (folder.isStoreSuspect()) {
      new StoreRepair(folder, settings.storeBytes()).run();
    }
    Path tally = notes.tallyIn(settings.memoryDir());
    VmGeneration generation =
        VmGeneration.open(settings.vmclock(), emergencies::resumedFromSnapshot);
    generation.breakSealOfAnother(tally);
    Machinery machinery =
        Machinery.open(
            address,
            credentials.forPeers,
            folder,
            new Tallies(tally, notes.tallyOf(folder), settings.trustsDiskAfterBoot()),
            generation,
            settings.lanes(),
            settings.storeBytes(),
            emergencies);
    store = machinery.store();
    lanes = machinery.lanes();
    generation.watch(lanes.all().getFirst());
    node = machinery.newNode(nodeSettings);
    HeapGuard.start(node.heap());
    rehearsal = new Rehearsal(folder, settings.clientTls());
    node.warmUpWith(rehearsal);

    node.carryThrough(new Outbound(settings.clientTls()));
    diskCare = new DiskCare(folder, notes, machinery, node::holdsOnlyCopy, emergencies);
    node.reportFolder(diskCare::use);
    Metrics metrics = metrics(folder);
    node.reportTimings(metrics.recentTimings(lanes.all().getFirst()));
    TlsIdentity tls = settings.clientTls() ? credentials.forClients : null;
    clients = new GrpcServer(address.clientSocket(), tls, node.frontends(), metrics, node.heap());
    new WebServer(
        address.httpSocket(),
        tls,
        node.frontends().getFirst(),
        node.tokenChecks(),
        node.heap(),
        metrics,
        node::isReady);
    BoltServer.start(address, RELEASE, tls, node.frontends(), node.heap());
  }

  private NodeSettings nodeSettings(DataFolder folder) throws IOException {
    // A node that has lost its data must not take the silence of its old peers for a new cluster.
    boolean mayFound =
        settings.founders() > 0 && !folder.hasSetDataAside() && notes.allowFounding();
    int founders = mayFound ? settings.founders() : 0;
    boolean founds = founders > 0 && settings.address().equals(settings.seeds().getFirst());
    MemoryBudget memory = MemoryBudget.ofThisProcess();
    return new NodeSettings(
        settings.labels().name(),
        settings.address().forClients(),
        settings.labels().host(),
        settings.labels().zone(),
        settings.seeds().stream().map(Address::forPeers).toList(),
        founders,
        settings.rules(),
        founds ? Credentials.adminTokenHash(settings.credentials()) : "",
        credentials::nodeTokenHash,
        credentials.forPeers::number,
        memory.heapCacheBytes(),
        settings.inheritedBytes(),
        settings.holderBytes());
  }

  private Metrics metrics(DataFolder folder) {
    Metrics metrics = new Metrics();
    Runtime runtime = Runtime.getRuntime();
    metrics.gauge("heap_bytes", "Heap in use", () -> runtime.totalMemory() - runtime.freeMemory());
    metrics.gauge("heap_limit_bytes", "Most heap allowed", runtime::maxMemory);
    metrics.gauge("ready", "1 while the node serves", () -> node.isReady() ? 1 : 0);
    metrics.gauge("store_bytes", "Size of the store's files", store::diskBytes);
    metrics.gauge("compaction_debt_bytes", "Left to compact", store::compactionDebtBytes);
    metrics.gauge("disk_free_bytes", "Free on the data's disk", folder::freeBytes);
    metrics.gauge("disk_spare_bytes", "Left for commits", () -> store.room().spareBytes());
    metrics.gauge("scrubs", "Whole readings of the store that found no damage", diskCare::scrubs);
    metrics.gauge("lane_delay_seconds", "Longest wait for a lane", lanes::longestDelaySeconds);
    ImageMetrics.register(metrics, node.images());
    metrics.total("write_stall_seconds", "Writers' waits for the store", store::stalledSeconds);
    metrics.total("remote_reads", "Reads sent to other nodes", node::remoteReads);
    metrics.total("packets_received", "From peers and clients", new PacketCount()::received);
    new ShardMetrics(node).register(metrics);
    node.reportMachine(KernelCounters::read, new PacketCount()::resentShare);
    node.reportRefusals(metrics::refusals);
    return metrics;
  }

  private void run(DataFolder folder, Emergencies emergencies) {
    LOG.info(
        "Node {} listens on {}, with {} lanes and its data in {}",
        settings.labels().name(),
        settings.address().forClients(),
        settings.lanes(),
        settings.dir());
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(folder), "stop"));
    var unused =
        node.start()
            .thenRun(notes::noteMembership)
            .thenRun(diskCare::start)
            .whenComplete(
                (ready, error) -> {
                  if (error != null) {
                    emergencies.failed(error);
                  }
                  clients.setServing(true);
                  LOG.info("Serving");
                });
    lanes.start();
    credentials.follow(this::noteNewCertificate);
  }

  /** The note of membership goes by the certificate. */
  private void noteNewCertificate() {
    node.noteNewCertificate();
    try {
      if (node.isReady()) {
        new MachineNotes(settings.notesDir(), settings.credentials(), settings.address().forPeers())
            .noteMembership();
      }
    } catch (IOException e) {
      LOG.warn("Cannot note that the new certificate is a member's: {}", e.toString());
    }
  }

  private void stop(DataFolder folder) {
    LOG.info("Stopping: finishing transactions and handing over leadership");
    clients.setServing(false);
    rehearsal.stop();
    try {
      folder.noteStopping();
    } catch (IOException e) {
      LOG.warn("Cannot note that this node is stopping: {}", e.toString());
    }
    try {
      node.drain(SECONDS.toMillis(TRANSACTIONS_SECONDS_MAX)).get(DRAIN_SECONDS_MAX, SECONDS);
    } catch (InterruptedException | ExecutionException | TimeoutException e) {
      LOG.warn("Stopping without a full hand-over: {}", e.toString());
    }
    clients.disconnect();
    // From here on a stop is a crash. The flush only spares the next start from replaying the log.
    store.flush();
    rehearsal.awaitEnd();
    LOG.info("Stopped");
    // Otherwise the exit code would be the signal's, which supervisors take for a failure.
    Runtime.getRuntime().halt(0);
  }
}
