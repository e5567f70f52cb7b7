package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.core.catalog.Delta;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Replicas;
import org.branchgraph.core.shard.Router;
import org.branchgraph.core.shard.RowCache;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's life in its cluster: joining, hosting replicas, reporting, and leaving in good order.
 */
public final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

  /** Well within the time that a survey allows a node. */
  private static final long SITE_MILLIS = 300;

  private final NodeParts parts;
  private final Lane lane;
  private final Exchange exchange;
  private final NodeRow self;
  private final Site catalogSite;
  private final Map<Rpc, Site> shardSites = new LinkedHashMap<>();
  private final List<Mover> movers = new ArrayList<>();
  private final List<SiteReports> reports = new ArrayList<>();
  private final Warming warming = new Warming();
  private final Admission admission;
  private final TimeKeeper timeKeeper;
  private final Hosting hosting;
  private final Survey survey;
  private final Waits waits;
  private final Duties duties;
  private final RowCache rows;
  private Supplier<Timings> timings = Timings::getDefaultInstance;
  private volatile boolean joined;
  private volatile boolean draining;

  /**
   * @param extraRows what else a cluster that this node founds starts with
   */
  public Membership(NodeParts parts, Exchange exchange, Consumer<Catalog.Update> extraRows) {
    this.parts = parts;
    this.exchange = exchange;
    Rpc rpc = parts.rpc();
    lane = rpc.lane();
    self = describe(parts, Math.max(1, exchange.endpoints().size() - 1));
    rows = new RowCache(parts.store().cache(), parts.settings().cacheBytes() / 8 * 7);
    catalogSite = new CatalogSite(rpc, parts.catalog());
    attend(catalogSite);
    admission = new Admission(parts, self, extraRows);
    timeKeeper = new TimeKeeper(parts);
    hosting = new Hosting(parts, this::siteOf);
    survey = new Survey(rpc, parts.catalog());
    waits = new Waits(lane, parts.catalog());
    duties = new Duties(lane, parts.catalog());
    new Steward(lane, parts.catalog().on(lane), parts.clock(), survey).register(duties);
    new Heartbeat(lane, parts.catalog().on(lane), parts.clock()).register(duties);
    rpc.serve(Survey.REPORT, (slot, request) -> report(request));
    rpc.serve(Mover.WILL_LEAD, (slot, request) -> willLead());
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
        .setDisk(new NodeState(parts.store()).disk(parts.rpc().lane().random()))
        .build();
  }

  /** Makes a lane's replicas. Call it for every lane before {@link #join}. */
  public Replicas hostOn(Rpc rpc, Router router) {
    long pastBytes = parts.settings().cacheBytes() / 8 / exchange.endpoints().size();
    Replicas replicas =
        new Replicas(rpc, parts.store(), parts.clock(), router, rows, pastBytes, hosting::born);
    Site site = new ShardSite(rpc, replicas, parts.store(), parts.clock());
    shardSites.put(rpc, site);
    attend(site);
    return replicas;
  }

  private void attend(Site site) {
    movers.add(new Mover(site, parts.catalog(), parts.clock()));
    reports.add(new SiteReports(lane, site));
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

  /** Call it before {@link #join}. Without one, the node takes work as soon as it has started. */
  public void warmUpWith(WarmUp warmUp) {
    warming.use(warmUp);
  }

  public Duties duties() {
    return duties;
  }

  /** Runs in a fiber of the control lane. A node in service needs no catalog to start again. */
  public void join() {
    Delta charter = admission.findCluster();
    if (charter != null) {
      hosting.found(charter);
    }
    parts.catalog().startFeed();
    boolean known = admission.isRegistered();
    Promise<Done> registered = lane.start(admission::register);
    if (!known) {
      registered.await();
    }
    timeKeeper.start(hosting::start);
    movers.forEach(Mover::start);
    waits.start();
    joined = true;
    LOG.info("Node {} is in cluster {}", self.getName(), Roster.clusterId(parts.catalog().view()));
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
        .on(lane, () -> StatusReport.of(survey.census(), waits, parts.clock().now()))
        .await();
  }

  private Willingness willLead() {
    if (!joined || draining) {
      throw UNAVAILABLE.because("node " + self.getName() + " is starting or stopping");
    }
    return Willingness.newBuilder().setWarming(warming.isUnderWay()).build();
  }

  private NodeReport report(SurveyRequest request) {
    if (!joined) {
      admission.meet(request.getAsker());
      throw UNAVAILABLE.because("node " + self.getName() + " is starting");
    }
    long began = lane.nanos();
    // After a crash this node's copy may be so old that it names nobody who knows the catalog.
    parts.catalog().introduce(request.getAsker());
    Rules rules = Roster.rules(parts.catalog().view());
    NodeReport.Builder report =
        NodeReport.newBuilder()
            .setAddress(self.getAddress())
            .setDisk(self.getDisk())
            .setDraining(draining)
            .setDiskFreeBytes(parts.store().freeBytes())
            .setTimings(timings.get())
            .setClockOffsetMillis(-parts.clock().offset() / Stamps.MILLISECOND);
    Deadline patience = lane.deadline(SITE_MILLIS);
    for (Promise<?> answer : reports.stream().map(site -> site.ask(rules)).toList()) {
      if (!answer.endsBy(patience)) {
        report.setOverloaded(true);
      }
    }
    for (SiteReports site : reports) {
      for (ReplicaReport replica : site.latest()) {
        Member member = hosting.member(replica.getGroup());
        if (member != null) {
          report.addReplicas(replica.toBuilder().setIncarnation(member.getIncarnation()));
        }
      }
    }
    reports
        .subList(reports.size() - self.getShardLanes(), reports.size())
        .forEach(site -> report.addLanesBusy(site.busy()));
    warming.hear(request.getPace());
    warming.stopIfBusy(report);
    report.setWorkMillis((lane.nanos() - began) / 1_000_000);
    return report.setWarming(warming.isUnderWay()).build();
  }
}
