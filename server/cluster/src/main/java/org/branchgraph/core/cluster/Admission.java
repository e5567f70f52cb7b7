package org.branchgraph.core.cluster;

import static org.branchgraph.core.runtime.Done.DONE;

import com.google.protobuf.Empty;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Delta;
import org.branchgraph.core.catalog.Draft;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.hosting.Hosting;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.cluster.time.ClusterClock;
import org.branchgraph.core.cluster.time.TimeKeeper;
import org.branchgraph.core.net.Exchange;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a node into a cluster. A node that belongs to none greets the seeds until one of them does.
 * The first seed founds a cluster only once every seed has greeted it, which a member never does;
 * so a founder that has lost its disk joins like any stranger.
 */
final class Admission {
  private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
  private static final Method<Greeting, Welcome> GREET =
      new Method<>("cluster.greet", Greeting.parser(), Welcome.parser());
  private static final Method<Empty, NodeRow> ROLL_CALL =
      new Method<>("cluster.roll-call", Empty.parser(), NodeRow.parser());
  private static final long HOLD_MILLIS = 1000;
  private static final long ROLL_CALL_MILLIS = 5000;
  private static final long GREET_MILLIS = 10_000;
  private static final long PAUSE_MILLIS = 100;
  private static final long REGISTER_MILLIS = 10_000;
  private static final long SIGN_OFF_MILLIS = 3000;
  private static final long REMIND_MILLIS = 10_000;

  private static final long RELEASE_CHECK_MILLIS = 1000;

  private record Greeter(NodeRow node, long clockOffset) {}

  private final Rpc rpc;
  private final Lane lane;
  private final NodeSettings settings;
  private final NodeRow self;
  private final Store store;
  private final NodeState state;
  private final CatalogService catalog;
  private final ClusterClock clock;
  private final ClusterVersion spoken;
  private final Consumer<Catalog.Update> extraRows;
  private final Map<String, Greeter> greeters = new LinkedHashMap<>();
  private final Promise<Done> founded = new Promise<>();
  private final Set<String> inNoCluster = new HashSet<>();
  private @Nullable String acquaintance;
  private boolean drafting;
  private Promise<Done> releaseWatch = Promise.of(DONE);

  /** The disks in the charter, by address; read on first use. */
  private @Nullable Map<String, Long> founders;

  Admission(NodeParts parts, NodeRow self, Consumer<Catalog.Update> extraRows) {
    rpc = parts.rpc();
    lane = rpc.lane();
    settings = parts.settings();
    store = parts.store();
    state = new NodeState(store);
    catalog = parts.catalog();
    clock = parts.clock();
    spoken = parts.spoken();
    this.self = self;
    this.extraRows = extraRows;
    rpc.serve(GREET, (slot, greeting) -> welcome(greeting));
    rpc.serve(ROLL_CALL, (slot, request) -> self);
  }

  /** Notes a node that takes this one for a member, in case no seed is of any help. */
  void meet(String node) {
    acquaintance = node;
  }

  /** Waits until there is a cluster, and returns its charter if this node has yet to found it. */
  @Nullable Delta findCluster() {
    if (catalog.view().version() > 0) {
      founded.complete(DONE);
      refuseOldReleases();
      return null;
    }
    Delta charter = state.charter();
    if (charter == null) {
      Welcome welcome = greetUntilWelcomed();
      charter = welcome.hasCharter() ? welcome.getCharter() : null;
    }
    if (charter != null) {
      state.setCharter(charter);
    }
    founded.complete(DONE);
    return charter;
  }

  private Welcome greetUntilWelcomed() {
    Deadline reminder = lane.deadline(REMIND_MILLIS);
    Promise<Welcome> welcomed = new Promise<>();
    Set<String> asking = new HashSet<>();
    while (!welcomed.isDone()) {
      Set<String> nodes = new LinkedHashSet<>(settings.seeds());
      if (acquaintance != null) {
        nodes.add(acquaintance);
      }
      for (String node : nodes) {
        if (asking.add(node)) {
          lane.start(() -> greet(node, welcomed)).onDone(unused -> asking.remove(node));
        }
      }
      lane.sleep(PAUSE_MILLIS);
      if (reminder.passed()) {
        reminder = lane.deadline(REMIND_MILLIS);
        LOG.info("Waiting for a cluster at {}{}", settings.seeds(), foundingProgress());
        if (!isConvener() && isFirstSeed() && inNoCluster.containsAll(nodes)) {
          // `up` looks for these words.
          LOG.warn("No seed is in a cluster, and this one founds none");
        }
        inNoCluster.clear();
      }
    }
    return welcomed.await();
  }

  private String foundingProgress() {
    return isConvener()
        ? "; %s of %s founders are here".formatted(greeters.size(), settings.founders())
        : "";
  }

  private void greet(String node, Promise<Welcome> welcomed) {
    Greeting greeting = Greeting.newBuilder().setNode(self).setClock(clock.own()).build();
    Welcome welcome =
        rpc.call(node, Exchange.CONTROL_SLOT, GREET, greeting, lane.deadline(GREET_MILLIS)).await();
    if (welcome.getFounded()) {
      catalog.introduce(node);
      welcomed.complete(welcome);
    } else {
      inNoCluster.add(node);
    }
  }

  private Welcome welcome(Greeting greeting) {
    NodeRow node = greeting.getNode();
    if (!founded.isDone() && isConvener()) {
      greeters.put(node.getAddress(), new Greeter(node, greeting.getClock() - clock.own()));
      foundIfAllAreHere();
    }
    founded.endsBy(lane.deadline(HOLD_MILLIS));
    Welcome.Builder welcome = Welcome.newBuilder().setFounded(founded.isDone());
    Delta charter = founded.isDone() && isFounder(node) ? state.charter() : null;
    return (charter == null ? welcome : welcome.setCharter(charter)).build();
  }

  private boolean isFounder(NodeRow node) {
    if (founders == null) {
      Delta charter = state.charter();
      Collection<NodeRow> rows =
          charter == null ? List.of() : NodeRoster.all(Draft.viewOf(charter));
      founders = rows.stream().collect(Collectors.toMap(NodeRow::getAddress, NodeRow::getDisk));
    }
    return founders.getOrDefault(node.getAddress(), 0L) == node.getDisk();
  }

  private boolean isConvener() {
    return settings.founders() > 0 && isFirstSeed();
  }

  private boolean isFirstSeed() {
    return settings.seeds().getFirst().equals(rpc.self());
  }

  private boolean areAllHere() {
    return greeters.size() >= settings.founders()
        && greeters.keySet().containsAll(settings.seeds());
  }

  /** Forgets the greeters that have stopped since, or have come back with another disk. */
  private void callTheRoll() {
    Deadline deadline = lane.deadline(ROLL_CALL_MILLIS);
    Map<NodeRow, Promise<NodeRow>> answers = new LinkedHashMap<>();
    for (Greeter greeter : greeters.values()) {
      answers.put(greeter.node(), askForRow(greeter.node(), deadline));
    }
    answers.forEach(
        (node, answer) -> {
          if (answer.settle() != null || !answer.await().equals(node)) {
            greeters.remove(node.getAddress());
          }
        });
  }

  private Promise<NodeRow> askForRow(NodeRow node, Deadline deadline) {
    return rpc.call(
        node.getAddress(), Exchange.CONTROL_SLOT, ROLL_CALL, Empty.getDefaultInstance(), deadline);
  }

  /**
   * Halts this node if it finds one of release 0.4.0 running, now or until the upgrade is finished.
   * That release would misread what this one writes, and only its answer tells it from 0.4.1. The
   * transport refuses earlier ones, and any later cluster version stops it.
   */
  private void refuseOldReleases() {
    if (admitsOldReleases() && releaseWatch.isDone()) {
      requireNoOldRelease();
      releaseWatch = lane.start(this::watchForOldReleases);
    }
  }

  private boolean admitsOldReleases() {
    return !ClusterVersion.isInForce(ClusterVersion.SINCE_0_4_1, catalog.view());
  }

  private void watchForOldReleases() {
    while (admitsOldReleases()) {
      lane.sleep(RELEASE_CHECK_MILLIS);
      requireNoOldRelease();
    }
  }

  /** A row tells only what its node ran last, which after a full stop is the old release. */
  private void requireNoOldRelease() {
    Deadline deadline = lane.deadline(ROLL_CALL_MILLIS);
    Census census = new Census(catalog.view(), List.of());
    List<Promise<NodeRow>> answers =
        NodeRoster.all(catalog.view()).stream()
            .filter(node -> isOld(node) && !census.isRetired(node))
            .filter(node -> !node.getAddress().equals(self.getAddress()))
            .map(node -> askForRow(node, deadline))
            .toList();
    for (Promise<NodeRow> answer : answers) {
      if (answer.settle() == null && isOld(answer.await())) {
        throw new AssertionError(
            "node %s runs release %s, and release %s shares a cluster only with 0.4.1 or later; stop all such nodes first"
                .formatted(
                    answer.await().getName(), answer.await().getRelease(), spoken.release()));
      }
    }
  }

  private static boolean isOld(NodeRow node) {
    return Upgrades.newestOf(node) < ClusterVersion.SINCE_0_4_1;
  }

  private void foundIfAllAreHere() {
    if (drafting || !areAllHere()) {
      return;
    }
    drafting = true;
    callTheRoll();
    if (!areAllHere() || founded.isDone()) {
      drafting = false;
      return;
    }
    List<NodeRow> nodes =
        greeters.values().stream()
            .map(Greeter::node)
            .sorted(Comparator.comparing(NodeRow::getAddress))
            .toList();
    List<Long> offsets = greeters.values().stream().map(Greeter::clockOffset).toList();
    Charter charter =
        new Charter(nodes, settings.rules(), clock.own() + TimeKeeper.lowerMedian(offsets));
    state.setCharter(
        Draft.first(
            update -> {
              charter.write(update, self.getDisk());
              extraRows.accept(update);
            }));
    Hosting.flush(lane, store);
    LOG.info("Founded a cluster of {} nodes", nodes.size());
    founded.complete(DONE);
  }

  /**
   * Whether the node may start without the catalog, which knows it and cannot take it for stopped.
   * A disk that has come back need not be known yet, since the catalog may need its vote.
   */
  boolean isKnown() {
    NodeRow known = catalog.view().get(CatalogTable.NODES, self.getAddress());
    return known != null
        && (known.getDisk() == self.getDisk() || !incarnationsHeld().isEmpty())
        && !known.getStopped()
        && !isRetired();
  }

  private List<Integer> incarnationsHeld() {
    return state.tenancies().stream()
        .map(each -> each.getMember().getIncarnation())
        .distinct()
        .toList();
  }

  boolean isRetired() {
    NodeRow known = catalog.view().get(CatalogTable.NODES, self.getAddress());
    return known != null && new Census(catalog.view(), List.of()).isRetired(known);
  }

  /** Brings this node's row up to date, however long that takes. */
  void register() {
    for (Failure failure; (failure = lane.start(this::tryToRegister).settle()) != null; ) {
      LOG.warn("Cannot report to the catalog yet: {}", failure.getMessage());
      lane.sleep(PAUSE_MILLIS);
    }
  }

  /** For a retired node that has shown its last client out. The collector then passes it over. */
  void signOff() {
    // The next start must find it retired, so as to register before it serves.
    Hosting.flush(lane, store);
    catalog
        .on(lane)
        .change(
            lane.deadline(SIGN_OFF_MILLIS),
            update -> {
              NodeRow row = NodeRoster.row(update, self.getAddress());
              NodeRoster.put(update, row.toBuilder().setStopped(row.getRetiring()));
            });
  }

  private void tryToRegister() {
    Catalog access = catalog.on(lane);
    Deadline deadline = lane.deadline(REGISTER_MILLIS);
    CatalogView view = access.refresh(deadline);
    spoken.requireReached(ClusterVersion.of(view));
    refuseOldReleases();
    // Writing an unchanged row still stops a sign-off that is under way from the last life.
    if (!isKnown()
        || !Objects.equals(rowFor(view), view.get(CatalogTable.NODES, self.getAddress()))) {
      access.change(deadline, update -> NodeRoster.put(update, rowFor(update).toBuilder()));
    }
  }

  private NodeRow rowFor(CatalogView view) {
    NodeRow known = view.get(CatalogTable.NODES, self.getAddress());
    NodeRow.Builder row = (known == null ? NodeRow.newBuilder() : known.toBuilder());
    if (row.getDisk() != self.getDisk()) {
      // A retired node's address may be given to a new machine.
      row.setRetiring(row.getRetiring() && !row.getAbsent());
      row.clearKnowsRetired();
      row.setFirstIncarnation(row.getLastIncarnation() + 1).setAbsent(false);
    }
    RetiredKeys.setCertificate(view, row, settings.certificate().getAsLong());
    row.clearReturned();
    incarnationsHeld().stream()
        .filter(held -> held < row.getFirstIncarnation())
        .forEach(row::addReturned);
    return row.clearZone().clearStopped().mergeFrom(self).build();
  }
}
