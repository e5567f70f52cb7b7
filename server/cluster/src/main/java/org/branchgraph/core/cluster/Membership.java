package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.DiskUse;
import org.branchgraph.api.LostNode;
import org.branchgraph.api.LostNodeReply;
import org.branchgraph.api.RevivalList;
import org.branchgraph.api.ReviveRequest;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Delta;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.hosting.CatalogSite;
import org.branchgraph.core.cluster.hosting.Fitness;
import org.branchgraph.core.cluster.hosting.Hosting;
import org.branchgraph.core.cluster.hosting.Mover;
import org.branchgraph.core.cluster.hosting.RoomWatch;
import org.branchgraph.core.cluster.hosting.ShardSite;
import org.branchgraph.core.cluster.hosting.Site;
import org.branchgraph.core.cluster.hosting.SiteReports;
import org.branchgraph.core.cluster.hosting.SlowLeader;
import org.branchgraph.core.cluster.placement.PlacementController;
import org.branchgraph.core.cluster.recovery.ForgottenMoves;
import org.branchgraph.core.cluster.recovery.Inventories;
import org.branchgraph.core.cluster.recovery.LeaseStops;
import org.branchgraph.core.cluster.recovery.LostNodes;
import org.branchgraph.core.cluster.recovery.Rejoining;
import org.branchgraph.core.cluster.recovery.UnsafeRecovery;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.cluster.status.NodeSurvey;
import org.branchgraph.core.cluster.status.StatusReport;
import org.branchgraph.core.cluster.status.Vitals;
import org.branchgraph.core.cluster.status.Waits;
import org.branchgraph.core.cluster.time.Heartbeat;
import org.branchgraph.core.cluster.time.TimeKeeper;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Identity;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Headroom;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.shard.cache.RowCache;
import org.branchgraph.core.shard.load.Deposits;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.store.Room;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's life in its cluster: joining, hosting replicas, reporting, and leaving in good order.
 */
public final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

  /** Well within the time that a survey allows a node. */
  private static final long SITE_MILLIS = 300;

  private static final int SURVEYS_MORE = 2;
  private static final long HAND_OVER_MILLIS = 100;

  private final NodeParts parts;
  private final Lane lane;
  private final Exchange exchange;
  private final NodeRow self;
  private final Site catalogSite;
  private final Map<Rpc, Site> shardSites = new LinkedHashMap<>();
  private final List<Mover> movers = new ArrayList<>();
  private final List<SiteReports> reports = new ArrayList<>();
  private final Map<Site, SlowLeader> slowLeaders = new LinkedHashMap<>();
  private final Warming warming;
  private final Admission admission;
  private final TimeKeeper timeKeeper;
  private final Hosting hosting;
  private final NodeSurvey survey;
  private final UnsafeRecovery reviver;
  private final Rejoining rejoining;
  private final ServingLease servingLease;
  private final CommitLease lease;
  private final Vitals vitals;
  private final Fitness fitness;
  private final Waits waits;
  private final Duties duties;
  private final PlacementController placementController;
  private final RowCache rows;
  private final Headroom headroom = new Headroom();
  private final Deposits deposits;
  private final RoomWatch roomWatch;
  private Supplier<DiskUse> folder = DiskUse::getDefaultInstance;
  private Supplier<Timings> timings = Timings::getDefaultInstance;
  private Promise<Done> registered = Promise.of(Done.DONE);
  private volatile boolean joined;
  private volatile boolean draining;

  /**
   * @param extraRows what else a cluster that this node founds starts with
   */
  public Membership(NodeParts parts, Exchange exchange, Consumer<Catalog.Update> extraRows) {
    this.parts = parts;
    deposits = new Deposits(parts.store());
    this.exchange = exchange;
    Rpc rpc = parts.rpc();
    lane = rpc.lane();
    self = describe(parts, Math.max(1, exchange.endpoints().size() - 1));
    rows = new RowCache(parts.store().cache(), parts.settings().cacheBytes() / 8 * 7);
    warming = new Warming(rpc);
    vitals = new Vitals(parts.clock());
    fitness = new Fitness(lane, parts.replication(), vitals.machine());
    catalogSite = new CatalogSite(rpc, parts.catalog());
    admission = new Admission(parts, self, extraRows);
    timeKeeper = new TimeKeeper(parts);
    hosting = new Hosting(parts, self.getDisk(), this::siteOf);
    lease = new CommitLease(parts, new PeerConsent(parts, hosting, this::siteOf));
    attend(catalogSite);
    roomWatch = new RoomWatch(parts, headroom);
    survey = new NodeSurvey(rpc, parts.catalog());
    Inventories inventories = new Inventories(parts, survey, hosting, this::siteOf);

    servingLease = new ServingLease(parts, admission::isRetired);
    rejoining = new Rejoining(parts, self.getDisk(), servingLease);
    LostNodes lostNodes = new LostNodes(rpc, parts.replication(), rejoining.interrupted());
    LeaseStops leaseStops = new LeaseStops(parts);
    reviver = new UnsafeRecovery(parts, inventories, rejoining, lostNodes, leaseStops);
    waits = new Waits(lane, parts.catalog());
    duties = new Duties(lane, parts.catalog());
    placementController =
        new PlacementController(lane, parts.catalog().on(lane), parts.clock(), survey);
    placementController.register(duties);
    leaseStops.register(duties);
    new ForgottenMoves(parts, survey, inventories).register(duties);
    RetiredKeys.register(duties, lane, parts.catalog().on(lane));
    new Heartbeat(lane, parts.catalog().on(lane), parts.clock()).register(duties);
    rpc.serve(NodeSurvey.REPORT, (slot, request) -> report(request));
    rpc.serve(Mover.WILL_LEAD, (slot, request) -> willLead());
    rpc.serve(Fitness.MEASURE, (slot, group) -> conditionFor(group.getValue()));
  }

  private static NodeRow describe(NodeParts parts, int shardLanes) {
    NodeSettings settings = parts.settings();
    return NodeRow.newBuilder()
        .setAddress(parts.rpc().self())
        .setName(settings.name())
        .setClientAddress(settings.clientAddress())
        .setHost(settings.host())
        .setZone(settings.zone())
        .setShardLanes(shardLanes)
        .setRelease(parts.spoken().release())
        .setNewestVersion(parts.spoken().newest())
        .setDisk(new NodeState(parts.store()).disk(parts.rpc().lane().random()))
        .build();
  }

  /** Makes a lane's replicas. Call it for every lane before {@link #join}. */
  public Replicas hostOn(Rpc rpc, Router router) {
    long pastBytes = parts.settings().cacheBytes() / 8 / exchange.endpoints().size();
    Replicas replicas =
        new Replicas(
            rpc,
            parts.store(),
            parts.clock(),
            router,
            rows,
            pastBytes,
            headroom,
            deposits,
            parts.spoken(),
            parts.replication()::mayBeOld,
            lease,
            hosting::born);

    Site site = new ShardSite(rpc, replicas, router.offered(), parts.store(), parts.clock());
    shardSites.put(rpc, site);
    attend(site);
    return replicas;
  }

  private void attend(Site site) {
    movers.add(new Mover(site, parts.catalog(), parts.clock(), lease::isHeld));
    reports.add(new SiteReports(lane, site));
    slowLeaders.put(site, new SlowLeader(site, parts.catalog().on(site.lane()), fitness));
  }

  private Site siteOf(int group) {
    return group == CatalogMachine.GROUP
        ? catalogSite
        : Invariants.present(shardSites.get(exchange.endpointFor(group)), "a site on every lane");
  }

  /** Call it before {@link #join}. The source is asked on the control lane. */
  public void reportTimings(Supplier<Timings> source) {
    timings = source;
  }

  /** As {@link #reportTimings}, for what the store cannot say of the disk. */
  public void reportFolder(Supplier<DiskUse> source) {
    folder = source;
  }

  /** Call it before {@link #join}. Without one, the node takes work as soon as it has started. */
  public void warmUpWith(WarmUp warmUp) {
    warming.use(warmUp);
  }

  /** Any lane may ask. */
  public boolean isColdInBusyCluster() {
    return warming.isColdInBusyCluster();
  }

  public Identity identity() {
    return rejoining;
  }

  public ServingLease servingLease() {
    return servingLease;
  }

  public CommitLease lease() {
    return lease;
  }

  public Vitals vitals() {
    return vitals;
  }

  public PlacementController placementController() {
    return placementController;
  }

  public Duties duties() {
    return duties;
  }

  /** Runs in a fiber of the control lane. A node in service needs no catalog to start again. */
  public void join() {
    parts.catalog().watch(List.of(ClusterVersion.TABLE), this::followVersion);
    followVersion();
    rejoining.start();
    Delta charter = admission.findCluster();
    if (charter != null) {
      warming.noteFounding();
      hosting.found(charter);
    }
    parts.catalog().startFeed();
    boolean known = admission.isKnown();
    registered = lane.start(admission::register);
    parts.catalog().watch(List.of(CatalogTable.CATALOG_GROUP), this::registerIfForgotten);
    registered.onDone(unused -> hosting.noteCatalogIsCurrent());
    if (!known) {
      registered.await();
    }
    roomWatch.start();
    timeKeeper.start(hosting::start);
    lease.start();
    movers.forEach(Mover::start);
    slowLeaders.values().forEach(SlowLeader::start);
    waits.start();
    servingLease.start();
    vitals.noteSurvey(lane);
    joined = true;
    LOG.info(
        "Node {} is in cluster {}", self.getName(), NodeRoster.clusterId(parts.catalog().view()));
  }

  private void followVersion() {
    int version = ClusterVersion.of(parts.catalog().view());
    parts.spoken().requireKnown(version);
    if (version >= ClusterVersion.SINCE_0_6_0) {
      parts.store().usePacks();
    }
  }

  /** For a change of this node's row. Call it on the control lane. */
  public void registerAgain() {
    if (joined) {
      registered = lane.start(admission::register);
    }
  }

  /** A revived catalog may have missed that this node joined, or changed its disk. */
  private void registerIfForgotten() {
    if (registered.isDone()
        && !NodeRoster.hasDisk(parts.catalog().view(), self.getAddress(), self.getDisk())) {
      registered = lane.start(admission::register);
    }
  }

  /** Any thread may ask. */
  public boolean hasJoined() {
    return joined;
  }

  /** Any thread may ask. */
  public boolean isDraining() {
    return draining;
  }

  /** Hands over every leadership, and takes none again. Runs in a fiber of the control lane. */
  public void drain(long millis) {
    draining = true;
    warming.stop();
    Promise.awaitAll(
        movers.stream().map(mover -> lane.on(mover.lane(), () -> mover.drain(millis))).toList());
  }

  /**
   * If the node has retired, has its clients shown out and then tells the catalog that it holds no
   * transaction. Runs in a fiber of the control lane, and is the node's last act.
   */
  public void leaveIfRetired(Runnable showClientsOut) {
    if (joined && admission.isRetired()) {
      showClientsOut.run();
      Failure failure = lane.start(admission::signOff).settle();
      if (failure != null) {
        LOG.warn(
            "Collection will wait for this node as for a silent one: {}", failure.getMessage());
      }
    }
  }

  /** The state of the cluster now, for a fiber of any lane. */
  ClusterStatus status(Lane caller) {
    return caller
        .on(lane, () -> StatusReport.of(censusPastHandOvers(), waits, parts.clock().now()))
        .await();
  }

  /** A survey can ask a successor just before a handover, and the leader just after. */
  private Census censusPastHandOvers() {
    Census census = survey.timedCensus();
    Set<Integer> leaderless = new HashSet<>();
    for (int tries = 0; tries < SURVEYS_MORE && leaderless.addAll(census.electing()); tries++) {
      lane.sleep(HAND_OVER_MILLIS);
      census = survey.timedCensus();
    }
    return census;
  }

  /** For a fiber of any lane. */
  RevivalList revive(Lane caller, long token, ReviveRequest request, Deadline deadline) {
    return caller
        .on(lane, () -> reviver.revive(token, request, new Deadline(lane, deadline.nanos())))
        .await();
  }

  /** For a fiber of any lane. */
  LostNodeReply declareLost(Lane caller, long token, LostNode request, Deadline deadline) {
    return caller
        .on(lane, () -> reviver.retire(token, request, new Deadline(lane, deadline.nanos())))
        .await();
  }

  private Willingness willLead() {
    if (!joined || draining) {
      throw UNAVAILABLE.because("node " + self.getName() + " is starting or stopping");
    }
    boolean unfit =
        warming.isUnderWay()
            || fitness.standsAside()
            || !hosting.underRepair().isEmpty()
            || !lease.isHeld(lane.nanos());
    return Willingness.newBuilder().setWarming(unfit).build();
  }

  private Condition conditionFor(int group) {
    if (willLead().getWarming()) {
      throw UNAVAILABLE.because("node " + self.getName() + " would rather not lead");
    }
    Site site = siteOf(group);
    SlowLeader watch = Invariants.present(slowLeaders.get(site), "a watch on every site");
    return lane.on(site.lane(), watch::measure).await();
  }

  private DiskUse diskUse() {
    Room room = parts.store().room();
    return folder.get().toBuilder()
        .setTotalBytes(room.diskBytes())
        .setFreeBytes(room.freeBytes())
        .setReserveBytes(room.reserveBytes())
        .setStoreBytes(room.storeBytes())
        .setLow(room.isLow())
        .setFull(room.isFull())
        .build();
  }

  private NodeReport report(SurveyRequest request) {
    // This node's copy may be empty, or so old that it names nobody who knows the catalog.
    parts.catalog().introduce(request.getAsker());
    if (!joined) {
      admission.meet(request.getAsker());
      throw UNAVAILABLE.because("node " + self.getName() + " is starting");
    }
    long began = lane.nanos();
    NodeReport.Builder report = ownReport();
    if (request.getTimings()) {
      report.setTimings(timings.get());
    }
    warming.hear(request.getPace());
    if (request.getPace() != ClusterLoad.PACE_UNKNOWN) {
      fitness.noteClusterBusy(request.getPace() == ClusterLoad.BUSY);
    }
    warming.stopIfBusy(report);
    report.setWorkMillis((lane.nanos() - began) / 1_000_000);
    return report.setWarming(warming.isUnderWay()).build();
  }

  /** Runs in a fiber of the control lane, once the node has joined. */
  public NodeReport.Builder ownReport() {
    Rules rules = NodeRoster.rules(parts.catalog().view());
    NodeReport.Builder report =
        NodeReport.newBuilder()
            .setAddress(self.getAddress())
            .setDisk(self.getDisk())
            .setDraining(draining)
            .setStandsAside(fitness.standsAside())
            .setSyncMillis(parts.replication().syncMillis(lane.nanos()))
            .setCatalogVersion(parts.catalog().view().version())
            .setDiskUse(diskUse())
            .addAllRivals(rejoining.rivals())
            .addAllUnderRepair(hosting.underRepair())
            .addAllUnlisted(hosting.unlisted())
            .setNewestVersion(parts.spoken().newest())
            .setKnownOld(parts.replication().isKnownOld())
            .addAllDoubted(parts.replication().doubted())
            .addAllWithoutRoom(parts.replication().withoutRoom(lane.nanos()))
            .setClockOffsetMillis(-parts.clock().offset() / Stamps.MILLISECOND);
    parts
        .replication()
        .awaitedVoters()
        .forEach(
            (group, voters) ->
                voters.forEach(
                    voter -> report.addAwaitedBuilder().setGroup(group).setVoter(voter)));
    Deadline patience = lane.deadline(SITE_MILLIS);
    for (Promise<?> answer : reports.stream().map(site -> site.ask(rules)).toList()) {
      if (!answer.endsBy(patience)) {
        report.setOverloaded(true);
      }
    }
    for (SiteReports site : reports) {
      for (ReplicaReport replica : site.latest()) {
        Tenancy tenancy = hosting.tenancy(replica.getGroup());
        if (tenancy != null) {
          int incarnation = tenancy.getMember().getIncarnation();
          report.addReplicas(replica.toBuilder().setIncarnation(incarnation));
        }
      }
    }
    for (SiteReports site :
        reports.subList(reports.size() - self.getShardLanes(), reports.size())) {
      report.addLanesBusy(site.busy()).addAllOffers(site.offers());
      report.setLanesComputing(report.getLanesComputing() + site.computing());
    }
    if (parts.catalog().on(lane).isInReach()) {
      vitals.noteSurvey(lane);
    }
    vitals.complete(report);
    return report;
  }
}
