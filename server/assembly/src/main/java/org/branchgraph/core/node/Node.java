package org.branchgraph.core.node;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.branchgraph.api.DiskUse;
import org.branchgraph.core.access.Authenticator;
import org.branchgraph.core.access.Revocations;
import org.branchgraph.core.access.TokenCopy;
import org.branchgraph.core.access.Tokens;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.branch.ForgottenCopies;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.RevivalLog;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.Membership;
import org.branchgraph.core.cluster.NodeParts;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.cluster.NodeSettings;
import org.branchgraph.core.cluster.Timings;
import org.branchgraph.core.cluster.Upgrades;
import org.branchgraph.core.cluster.WarmUp;
import org.branchgraph.core.cluster.status.MachineTotals;
import org.branchgraph.core.cluster.time.ClusterClock;
import org.branchgraph.core.collector.Collector;
import org.branchgraph.core.image.Images;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Identity;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.query.Queries;
import org.branchgraph.core.query.push.ColumnScans;
import org.branchgraph.core.query.push.FragmentService;
import org.branchgraph.core.query.push.Sites;
import org.branchgraph.core.query.push.TableCache;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.RecentUsers;
import org.branchgraph.core.shard.index.IndexMemory;
import org.branchgraph.core.shard.index.IndexService;
import org.branchgraph.core.shard.route.Peers;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.carry.Outside;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.usage.Tabs;
import org.branchgraph.core.view.InheritedCache;
import org.jspecify.annotations.Nullable;

/** One node. Make it while its lanes are idle; after that, any thread may call its methods. */
public final class Node {
  private static final long HAND_OVER_MILLIS = 3000;

  private final Host host;
  private final Lane control;
  private final Exchange exchange;
  private final CatalogService catalog;
  private final ClusterClock clock;
  private final Membership membership;
  private final HeapBudget heap;
  private final RecentUsers recentUsers = new RecentUsers();
  private final IndexMemory indexMemory;
  private final TableCache tables;
  private final InheritedCache cache;
  private final Images images;
  private final TokenCopy tokenCopy;
  private final Supplier<String> nodeTokenHash;

  private final List<AuthenticatingFrontend> entrances = new ArrayList<>();
  private final List<Collector.LaneParts> laneParts = new ArrayList<>();

  public Node(Host host, NodeSettings settings) {
    this.host = host;
    heap = host.heap();
    indexMemory = new IndexMemory(heap);
    control = host.lanes().getFirst();
    tables = new TableCache(heap, control);
    exchange = new Exchange(host.network(), host.lanes(), host.pacer());
    Rpc rpc = exchange.endpointFor(Exchange.CONTROL_SLOT);
    catalog = new CatalogService(rpc, host.store(), settings.seeds(), heap.heapBytes());
    tokenCopy = new TokenCopy(rpc, catalog, host.replication()::mayBeOld, host.requireNotResumed());
    nodeTokenHash = settings.nodeTokenHash();
    clock = new ClusterClock(control, host.wallMicros());
    membership =
        new Membership(
            new NodeParts(
                rpc,
                host.rejoinNetwork(),
                settings,
                host.store(),
                host.setAside(),
                host.replication(),
                catalog,
                clock,
                host.spoken()),
            exchange,
            update -> Tokens.addFirst(update, settings.adminTokenHash(), clock.now()));
    cache = new InheritedCache(settings.inheritedBytes());
    images = new Images(cache, settings.holderBytes());
    catalog.watch(List.of(RevivalLog.TABLE), cache::forgetPages);
    ForgottenCopies.watch(catalog, control);
    Peers peers = new Peers(rpc.self());
    exchange.endpoints().forEach(endpoint -> equip(endpoint, peers));
    Collector.install(laneParts, host.store());
  }

  private void equip(Rpc rpc, Peers peers) {
    Lane lane = rpc.lane();
    membership.vitals().watch(lane.failingJobs());
    Catalog access = catalog.on(lane);
    rpc.namePipelinedCallsOnce(
        () -> ClusterVersion.isInForce(ClusterVersion.SINCE_0_6_0, access.view()));
    rpc.useOldFailureCodesWith(node -> Upgrades.mayRunRelease041(access.view(), node));
    Router router = new Router(rpc, access, peers, GroupChanges::plannedShards);
    Sites sites = new Sites(rpc, router, () -> images.readerOn(lane), heap.heapBytes());
    Queries queries = new Queries(router, sites, heap.heapBytes(), clock);
    Gateway gateway = new Gateway(rpc, access, clock, router, cache, heap, recentUsers, queries);
    gateway.transactions().setPresence(membership.lease());
    gateway.sessions().askForWorkWhile(membership::isColdInBusyCluster);
    Api api = new Api(heap);
    Services services =
        new Services(host, membership, gateway, membership.hostOn(rpc, router), api);
    services.registerOnEveryLane();
    images.install(
        gateway.rpc(),
        gateway.catalog(),
        gateway.router(),
        gateway.reader(),
        gateway.heap(),
        gateway.transactions(),
        services.replicas());
    IndexService.serve(rpc, services.replicas(), access, indexMemory);
    ColumnScans scans =
        FragmentService.serve(
            gateway.rpc(),
            gateway.catalog(),
            sites,
            gateway.reader(),
            gateway.heap(),
            gateway.sessions(),
            services.replicas(),
            images.readerOn(lane),
            tables);
    queries.install(gateway.transactions(), gateway.views(), scans);
    Revocations revocations = new Revocations(access);
    catalog.watch(List.of(CatalogTable.TOKENS), revocations::forget);
    services
        .replicas()
        .checkTokensWith(
            token -> {
              long nanos = lane.nanos();
              membership.lease().require(nanos);
              revocations.requireGood(token);
              recentUsers.note(token, nanos);
            });
    laneParts.add(new Collector.LaneParts(gateway, services.replicas()));
    if (lane.equals(control)) {
      services.registerOnControlLane();
    }
    if (!lane.equals(control) || host.lanes().size() == 1) {
      AuthenticatingFrontend authenticatingFrontend = newEntrance(gateway, api);
      catalog.watch(
          List.of(CatalogTable.TOKENS), () -> lane.execute(authenticatingFrontend::recheck));
      membership.servingLease().watch(() -> lane.execute(authenticatingFrontend::recheck));
      gateway
          .sessions()
          .tabs()
          .keepIn(host.store(), entrances.size(), Math.max(1, host.lanes().size() - 1));
      entrances.add(authenticatingFrontend);
    }
  }

  private AuthenticatingFrontend newEntrance(Gateway gateway, Api api) {
    var authenticator =
        new Authenticator(gateway.lane(), gateway.catalog(), tokenCopy, nodeTokenHash);
    return new AuthenticatingFrontend(
        gateway.lane(),
        gateway.catalog(),
        gateway.heap(),
        gateway.sessions(),
        api,
        membership,
        authenticator);
  }

  /** For their figures. */
  public Images images() {
    return images;
  }

  /** How many reads this node has sent to others since it started. */
  public long remoteReads() {
    return laneParts.stream().mapToLong(parts -> parts.gateway().router().remoteReads()).sum();
  }

  /** Fails until the node has joined. */
  public CompletableFuture<Figures> figures() {
    return control.submit(
        () -> {
          if (!membership.hasJoined()) {
            throw UNAVAILABLE.because("this node has not joined its cluster yet");
          }
          return Figures.of(membership, gateway().catalog(), gateway().clock());
        });
  }

  /**
   * Puts a front end's running total of refusals into the status. Call it before {@link #start}.
   */
  public void reportRefusals(LongSupplier total) {
    membership.vitals().countRefusalsWith(total);
  }

  /**
   * Lets the node and the placement controller see that the machine loses packets or time. Call it
   * before the node starts.
   */
  public void reportMachine(Supplier<MachineTotals> totals, @Nullable DoubleSupplier ownLoss) {
    membership.vitals().machine().use(totals, ownLoss);
  }

  /** For the front end to count what it holds. */
  public HeapBudget heap() {
    return heap;
  }

  /** Puts the latency that a front end measures into the status. Call it before {@link #start}. */
  public void reportTimings(Supplier<Timings> source) {
    membership.reportTimings(source);
  }

  /** As {@link #reportTimings}, for what the store cannot say of the disk. */
  public void reportFolder(Supplier<DiskUse> source) {
    membership.reportFolder(source);
  }

  /** Lets it carry chunks. Call it before its {@link #frontends} are asked for their methods. */
  public void carryThrough(Outside outside) {
    entrances.forEach(each -> each.carryThrough(outside));
  }

  /** For a start into a busy cluster. Call it before {@link #start}. */
  public void warmUpWith(WarmUp warmUp) {
    membership.warmUpWith(warmUp);
  }

  /** Listens to the network, and founds, joins or resumes. Ends when the node {@link #isReady}. */
  public CompletableFuture<Done> start() {
    host.network().listen(exchange.listener());
    return control.submit(
        () -> {
          membership.join();
          control.start(tokenCopy::catchUp);
          return Done.DONE;
        });
  }

  /** Any thread may call. */
  public void noteNewCertificate() {
    control.execute(membership::registerAgain);
  }

  /** Whether it belongs to a cluster, and is not draining. */
  public boolean isReady() {
    return membership.hasJoined() && !membership.isDraining();
  }

  /** For the host to show to peers, and to check theirs against. */
  public Identity identity() {
    return membership.identity();
  }

  /** Whether no peer could give it all its replicas back. Ask once it has joined. */
  public boolean holdsOnlyCopy() {
    return NodeRoster.holdsOnlyCopy(catalog.view(), host.network().self());
  }

  /** The lanes on which clients are served: all but the control lane, unless that is all. */
  public List<Frontend> frontends() {
    return List.copyOf(entrances);
  }

  /**
   * Checks tokens on the control lane, which a busy data lane does not hold up. Serves no calls.
   */
  public Frontend tokenChecks() {
    return newEntrance(gateway(), new Api(heap));
  }

  /** The control lane's, for jobs that run inside the node. Use it on that lane. */
  public Gateway gateway() {
    return laneParts.getFirst().gateway();
  }

  /** Sends clients elsewhere and hands over leadership. Open transactions get so long to end. */
  public CompletableFuture<Done> drain(long transactionsMillis) {
    return control.submit(() -> handOver(transactionsMillis));
  }

  private Done handOver(long transactionsMillis) {
    List<Promise<Done>> clients =
        entrances.stream()
            .map(each -> control.on(each.lane(), () -> each.drain(transactionsMillis)))
            .toList();
    membership.drain(HAND_OVER_MILLIS);
    Promise.awaitAll(clients);
    for (Collector.LaneParts parts : laneParts) {
      Tabs tabs = parts.gateway().sessions().tabs();
      control
          .on(
              parts.gateway().lane(),
              () -> {
                tabs.save();
                return Done.DONE;
              })
          .await();
    }
    membership.leaveIfRetired(
        () -> entrances.forEach(each -> control.on(each.lane(), each::shut).await()));
    return Done.DONE;
  }
}
