package org.branchgraph.sim.campaign;

import static org.branchgraph.sim.Nemesis.Fault.CLOCK_JUMP;
import static org.branchgraph.sim.Nemesis.Fault.CLOCK_SKEW;
import static org.branchgraph.sim.Nemesis.Fault.CRASH;
import static org.branchgraph.sim.Nemesis.Fault.MOVE;
import static org.branchgraph.sim.Nemesis.Fault.PAUSE;
import static org.branchgraph.sim.Nemesis.Fault.RESTART;
import static org.branchgraph.sim.Nemesis.Fault.SPLIT;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Nemesis.Episode;
import org.branchgraph.sim.Nemesis.Fault;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Query;
import org.branchgraph.sim.world.World;

/** One run: users work through a time of faults and then of calm, and the record is judged. */
final class Campaign {

  private static final long STORM_MILLIS = 25_000;
  private static final long CALM_MILLIS = 3000;
  private static final int USERS = 6;
  private static final int COMMITS_IN_CALM_MIN = 10;
  private static final Set<Fault> HARMLESS = Set.of(SPLIT, MOVE, CLOCK_SKEW);
  private static final Set<Fault> OF_ONE_NODE = Set.of(CRASH, PAUSE, RESTART, CLOCK_JUMP);

  private final World world;
  private final SimCluster cluster;
  private final History history = new History();
  private final long retentionMillis;
  private final SimBranch main;
  private final Branching branching;
  private final List<Workload> workloads = new ArrayList<>();
  private List<Episode> episodes = List.of();
  private boolean over;

  Campaign(World world, SimSpec spec) {
    this.world = world;
    retentionMillis = spec.rules().getRetentionMillis();
    cluster = SimCluster.start(world, spec);
    main = cluster.client().branch("main");
    branching = new Branching(main);
    workloads.addAll(List.of(new Ring(), new Reservoirs(), new Sluices(), new Churn()));
    if (retentionMillis < STORM_MILLIS) {
      workloads.add(new Garbage());
    }
  }

  void play(Set<Fault> faults, long meanGapMillis) {
    Graph first = main.read(Query::readThoroughly);
    setUp();
    List<Promise<Done>> users = startUsers();
    Nemesis nemesis = Nemesis.start(cluster, faults, meanGapMillis);
    world.sleep(STORM_MILLIS);
    nemesis.stop();
    episodes = nemesis.episodes();
    demandProgress();
    over = true;
    Promise.awaitAll(users);
    readEveryBranch();
    history.resolve(unused -> world.chance(0.05));
    history.judge(main.id(), first, this::ranConnected, tx -> troubleAround(tx).isEmpty());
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
  private List<Promise<Done>> startUsers() {
    List<Workload> mix = new ArrayList<>(List.of(this::audit, workloads.get(world.random().nextInt(4))));
    for (int i = 0; i < 3; i++) {
      mix.add(world.pick(workloads));
    }
    List<Promise<Done>> users = new ArrayList<>();
    for (int number = 1; number <= USERS; number++) {
      users.add(startUser(number, mix, 250));
    }
    users.add(startUser(USERS + 1, List.of(branching), 3000));
    users.add(startUser(USERS + 2, List.of(workloads.getLast()), 200));
    return users;
  }

  /** Users start on a common beat now and then, since races need commits to meet. */
  private Promise<Done> startUser(int number, List<Workload> mix, long beatMillis) {
    SimClient client = cluster.client().withTimeout(world.pick(List.of(1500L, 4000L, 10_000L)));
    return world.start(
        () -> {
          while (!over) {
            world.sleep(world.chance(0.3) ? 0 : beatMillis - world.millis() % beatMillis);
            List<SimBranch> alive = branching.alive();
            int busy = (int) (world.millis() / beatMillis % 2 * (alive.size() - 1));
            SimBranch branch = world.chance(0.7) ? alive.get(busy) : world.pick(alive);
            step(world.pick(mix), user(number, client, branch));
          }
        });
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
    Graph snapshot = tx.read(Query.everything(id -> !Garbage.owns(id)));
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

  private void readEveryBranch() {
    for (SimBranch branch : branching.alive()) {
      User user = user(0, cluster.client(), branch);
      audit(user.strong());
      Query.readThoroughly(user.branch().at(user.branch().latestStamp()));
      workloads.forEach(workload -> workload.finish(user));
    }
  }

  /** The bound on weak lag must hold through the loss of any one node. */
  private boolean ranConnected(Recorded tx) {
    List<Episode> trouble = troubleAround(tx);
    trouble.removeIf(episode -> HARMLESS.contains(episode.fault()));
    return trouble.isEmpty()
        || (trouble.size() == 1 && OF_ONE_NODE.contains(trouble.getFirst().fault()));
  }

  private List<Episode> troubleAround(Recorded tx) {
    List<Episode> trouble = new ArrayList<>(episodes);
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
