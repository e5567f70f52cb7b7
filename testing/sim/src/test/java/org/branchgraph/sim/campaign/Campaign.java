package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.Nemesis.Fault.CLOCK_JUMP;
import static org.branchgraph.sim.Nemesis.Fault.CLOCK_SKEW;
import static org.branchgraph.sim.Nemesis.Fault.CRASH;
import static org.branchgraph.sim.Nemesis.Fault.MOVE;
import static org.branchgraph.sim.Nemesis.Fault.PAUSE;
import static org.branchgraph.sim.Nemesis.Fault.RESTART;
import static org.branchgraph.sim.Nemesis.Fault.SPLIT;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.pump.Inspector;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Nemesis.Episode;
import org.branchgraph.sim.Nemesis.Fault;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimWorkers;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Mirrors;
import org.branchgraph.sim.model.Query;
import org.branchgraph.sim.world.World;

/** One run: users work through a time of faults and then of calm, and the record is judged. */
final class Campaign {

  private static final long STORM_MILLIS = 25_000;
  private static final long CALM_MILLIS = 3000;
  private static final long STUDY_GAP_MILLIS = 10_000;
  private static final long CATALOG_CHANGE_GAP_MILLIS = 1500;
  private static final long DIVISION_GAP_MILLIS = 6000;
  private static final long SCENARIO_BEAT_MILLIS = 100;
  private static final int USERS = 6;
  private static final int PASSES_MAX = 4;
  private static final int STEADY_SHARDS_MAX = 16;
  private static final int COMMITS_IN_CALM_MIN = 10;
  private static final Pattern COLLECTED =
      Pattern.compile("'(garbage/[^']*)' has been collected since");
  private static final Set<Fault> HARMLESS =
      Set.of(SPLIT, MOVE, CLOCK_SKEW, Fault.NEW_NODE, Fault.RETIREMENT);
  private static final Set<Fault> OF_THE_PARTNER =
      Set.of(CRASH, PAUSE, SPLIT, MOVE, Fault.POWER_CUT);
  private static final Set<Fault> STOP_A_NODE = Set.of(CRASH, RESTART);
  private static final Set<Fault> OF_ONE_NODE =
      Set.of(
          CRASH,
          PAUSE,
          RESTART,
          CLOCK_JUMP,
          Fault.SLOW_DISK,
          Fault.STUCK_DISK,
          Fault.WIPE,
          Fault.WIPE_TWICE,
          Fault.UNMOUNTED_DISK,
          Fault.OLD_DISK,
          Fault.ROT);

  private final World world;
  private final SimCluster cluster;
  private final History history = new History();
  private final long retentionMillis;
  private final SimBranch main;
  private final Branching branching;
  private final List<Workload> workloads = new ArrayList<>();
  private final Garbage garbage;
  private final List<Promise<Done>> users = new ArrayList<>();
  private List<Episode> episodes = List.of();
  private List<Episode> waitsAfterBoots = List.of();
  private final List<Long> bootMillis = new ArrayList<>();
  private int scenarios;
  private boolean divides;
  private boolean hasRules;
  private boolean over;

  Campaign(World world, SimSpec spec) {
    this.world = world;
    retentionMillis = spec.rules().getRetentionMillis();
    cluster = SimCluster.start(world, spec);
    garbage = new Garbage(cluster);
    main = cluster.client().branch("main");
    branching = new Branching(main);
    workloads.addAll(
        List.of(new Ring(), new Reservoirs(), new Tanks(), new Sluices(), new Churn(), garbage));
  }

  /** Adds users who make short transactions on the lanes that lead their branches. */
  Campaign withScenarios(int count) {
    scenarios = count;
    return this;
  }

  /** Has branches divided and moved as hot forks are, for as long as the faults go on. */
  Campaign withDivisions() {
    divides = true;
    return this;
  }

  /** Adds users who label forks, and merge them into a branch that has a rule. */
  Campaign withRules() {
    hasRules = true;
    return this;
  }

  void play(Set<Fault> faults, long meanGapMillis) {
    Graph first = main.read(Query::readThoroughly);
    setUp();
    Rights rights = new Rights(cluster);
    List<Canals> canals = hasRules ? List.of(new Canals(cluster)) : List.of();
    List<Nemesis> nemeses = new ArrayList<>();
    if (world.chance(0.3)) {
      nemeses.add(startMirroring(Sets.intersection(faults, OF_THE_PARTNER), meanGapMillis));
    }
    startUsers();
    Studies studies = new Studies(cluster, main.id(), history, collects());
    startStudies(studies, world.chance(0.5));
    startStudies(studies, false);
    LateCopies lateCopies = new LateCopies(world, cluster.client(), main, !collects());
    keepChanging(lateCopies::step);
    keepChanging(rights::step);
    for (Canals each : canals) {
      keepChanging(each::propose);
      keepChanging(each::propose);
    }
    Nemesis nemesis = Nemesis.start(cluster, faults, meanGapMillis);
    nemeses.addFirst(nemesis);
    if (divides) {
      divideFor(STORM_MILLIS);
    } else {
      world.sleep(STORM_MILLIS);
    }
    nemeses.forEach(Nemesis::stop);
    episodes = nemesis.episodes();
    waitsAfterBoots = nemesis.waitsAfterBoots();
    bootMillis.addAll(nemesis.bootMillis());
    demandProgress();
    over = true;
    Promise.awaitAll(users);
    studies.judge();
    lateCopies.finish();
    rights.finish();
    canals.forEach(Canals::finish);
    history.resolve(unused -> world.chance(0.05));
    readEveryBranch();
    if (collects()) {
      demandCollection();
    }
    history.judge(main.id(), first, hasFewShards(), this::ranConnected);
  }

  private void divideFor(long millis) {
    Divider divider = new Divider(cluster);
    for (long end = world.millis() + millis; world.millis() < end; ) {
      divider.step();
      world.sleep(world.random().nextLong(DIVISION_GAP_MILLIS));
    }
  }

  private void setUp() {
    Recorded tx = user(0, cluster.client(), main).strong();
    workloads.forEach(workload -> workload.setUp(tx));
    tx.commit();
    // A weak snapshot from before this commit would be right, but of no use to any workload.
    world.sleep(2000);
    cluster.nodes().forEach(node -> node.host().store().flush());
  }

  /** Each run has its own mix, so that some runs press hard on a few entities. */
  private void startUsers() {
    List<Workload> recorded = workloads.subList(0, workloads.indexOf(garbage));
    List<Workload> mix = new ArrayList<>(List.of(this::audit, world.pick(recorded)));
    for (int i = 0; i < 3; i++) {
      mix.add(world.pick(recorded));
    }
    for (int i = 0; i < USERS; i++) {
      startUser(mix, 250);
    }
    for (int i = 0; i < scenarios; i++) {
      startScenario(i);
    }
    startUser(List.of(branching), 3000);
    if (collects()) {
      startUser(List.of(garbage), 200);
      startUser(List.of(user -> user.client().collect(false)), world.pick(List.of(500L, 3000L)));
    }
  }

  private void keepChanging(Runnable step) {
    users.add(
        world.start(
            () -> {
              while (!over) {
                world.sleep(world.random().nextLong(CATALOG_CHANGE_GAP_MILLIS));
                step.run();
              }
            }));
  }

  private void startStudies(Studies studies, boolean restoresOnce) {
    users.add(
        world.start(
            () -> {
              for (boolean restores = restoresOnce; !over; restores = false) {
                world.sleep(world.random().nextLong(STUDY_GAP_MILLIS));
                studies.runOne(restores);
              }
            }));
  }

  /** On more, no strong snapshot is steady. */
  private boolean hasFewShards() {
    CatalogView map = cluster.leaderOf(0).gateway().catalog().view();
    return map.branches().allMatch(each -> map.shardsOf(each.getId()).size() <= STEADY_SHARDS_MAX);
  }

  private boolean collects() {
    return retentionMillis < STORM_MILLIS;
  }

  private Nemesis startMirroring(Set<Fault> faults, long meanGapMillis) {
    Mirroring mirroring = new Mirroring(Mirrors.of(cluster));
    workloads.add(mirroring);
    startUser(List.of(mirroring), 1500);
    startUser(List.of(mirroring::peek), 500);
    return Nemesis.start(mirroring.mirrors().partner(), faults, meanGapMillis);
  }

  /** Users start on a common beat now and then, since races need commits to meet. */
  private void startUser(List<Workload> mix, long beatMillis) {
    int number = users.size() + 1;
    SimClient client = cluster.client().withTimeout(world.pick(List.of(1500L, 4000L, 10_000L)));
    client.withIdsChecked(world.chance(0.25)).withStampsOnDemand(world.chance(0.75));
    users.add(
        world.start(
            () -> {
              while (!over) {
                world.sleep(world.chance(0.3) ? 0 : beatMillis - world.millis() % beatMillis);
                List<SimBranch> alive = branching.alive();
                int busy = (int) (world.millis() / beatMillis % 2 * (alive.size() - 1));
                SimBranch branch = world.chance(0.7) ? alive.get(busy) : world.pick(alive);
                step(world.pick(mix), user(number, client, branch));
              }
            }));
  }

  private void startScenario(int index) {
    int number = users.size() + 1;
    Supplier<SimBranch> branch =
        () -> branching.alive().reversed().get(index / 2 % branching.alive().size());
    SimClient client =
        cluster.clientAtLeaderOf(branch).withTimeout(world.pick(List.of(1500L, 10_000L)));
    users.add(
        world.start(
            () -> {
              while (!over) {
                world.sleep(SCENARIO_BEAT_MILLIS - world.millis() % SCENARIO_BEAT_MILLIS);
                step(Churn::shortStep, user(number, client, branch.get()));
              }
            }));
  }

  private void step(Workload workload, User user) {
    if (world.chance(0.03)) {
      world.lane().schedule(world.random().nextLong(8), user.client()::disconnect);
    }
    user.tolerating(() -> workload.step(user));
  }

  private void audit(User user) {
    if (world.chance(0.3)) {
      user.withPastStamp(stamp -> audit(user.at(stamp)));
    } else {
      audit(user.either());
    }
  }

  private void audit(Recorded tx) {
    Graph snapshot = tx.read(History.EVERYTHING);
    workloads.forEach(workload -> workload.check(snapshot));
    tx.commit();
  }

  /** Otherwise a cluster that refused everything would pass. */
  private void demandProgress() {
    long since = world.millis();
    world.sleep(CALM_MILLIS);
    world.await(
        "commits, once the faults are over",
        15_000,
        () ->
            history.transactions.stream().filter(tx -> tx.beganMillis > since && tx.wrote()).count()
                >= COMMITS_IN_CALM_MIN);
  }

  /** A sweep may end the read, once for each entity that it really took. */
  private void auditInCalm(User user, Set<String> swept) {
    try {
      audit(user.steady());
    } catch (ClientError error) {
      Matcher named = COLLECTED.matcher(String.valueOf(error.getMessage()));
      SimBranch branch = user.branch();
      boolean metSweep =
          named.find()
              && swept.add(named.group(1))
              && branch.at(branch.latestStamp()).get(named.group(1)) == null;
      assertThat(error.code() == ErrorCode.CONFLICT && collects() && (metSweep || !hasFewShards()))
          .as("whether a read in calm may fail with %s", error)
          .isTrue();
      auditInCalm(user, swept);
    }
  }

  private void readEveryBranch() {
    for (SimBranch branch : branching.alive()) {
      User user = user(0, cluster.client(), branch);
      // Revivals and the collector may still be committing.
      auditInCalm(user, new HashSet<>());
      Query.readThoroughly(user.branch().at(user.branch().latestStamp()));
      workloads.forEach(workload -> workload.finish(user));
    }
    Inspector inspector = new Inspector(cluster.client().remote(), new SimWorkers(world, 2));
    assertThat(inspector.check(List.of("*")).problems()).as("what `check` finds").isEmpty();
  }

  /** Otherwise a collector that took nothing would pass. */
  private void demandCollection() {
    SimClient client = cluster.client();
    List<User> readers = branching.alive().stream().map(branch -> user(0, client, branch)).toList();
    for (int passes = 0; readers.stream().anyMatch(garbage::lingersOn); passes++) {
      assertThat(passes).as("passes that left garbage behind").isLessThan(PASSES_MAX);
      world.sleep(retentionMillis);
      client.collect(false);
    }
  }

  /** The bound on weak lag must hold through the loss of any one node. */
  private boolean ranConnected(Recorded tx) {
    List<Episode> trouble = troubleAround(tx);
    trouble.removeIf(episode -> HARMLESS.contains(episode.fault()));
    return trouble.isEmpty()
        || (trouble.size() == 1
            && OF_ONE_NODE.contains(trouble.getFirst().fault())
            && !anotherBootedDuring(trouble.getFirst(), tx));
  }

  /** Its replicas wait for the node that is away, which nobody can tell from one beyond a cut. */
  private boolean anotherBootedDuring(Episode away, Recorded tx) {
    long until = Math.min(away.toMillis(), tx.answeredMillis);
    return STOP_A_NODE.contains(away.fault())
        && (bootMillis.stream().anyMatch(boot -> away.fromMillis() < boot && boot < until)
            || !around(tx, waitsAfterBoots).isEmpty());
  }

  private List<Episode> troubleAround(Recorded tx) {
    return around(tx, episodes);
  }

  private static List<Episode> around(Recorded tx, List<Episode> all) {
    List<Episode> trouble = new ArrayList<>(all);
    trouble.removeIf(
        episode ->
            episode.toMillis() < tx.beganMillis - History.WEAK_LAG_MILLIS
                || episode.fromMillis() > tx.answeredMillis);
    return trouble;
  }

  private User user(int number, SimClient client, SimBranch branch) {
    return new User(
        world,
        history,
        number,
        client,
        client.branch(branch),
        retentionMillis,
        branching::mayBeDeleted);
  }
}
