package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.CONDITION_FAILED;
import static org.branchgraph.api.ErrorCode.EXPIRED;
import static org.branchgraph.api.ErrorCode.NOT_FOUND;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.shard.StoredValues;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Query;
import org.branchgraph.sim.world.World;

/**
 * Makes cycles that nothing reaches, and revives some about when the collector comes for them: by
 * linking them blindly, or by reading them, waiting, and then linking them. Others it writes again
 * without changing anything, which must keep them for another retention. The collector's commits
 * are in no client's history, so these entities are kept out of it, and judged here.
 */
final class Garbage implements Workload {
  private static final String KEEPER = "garbage";
  private static final Map<String, Integer> PROPS = Map.of("level", 1);

  private record Cycle(String name, int size, int branch, long askedMillis) {
    List<String> ids() {
      return IntStream.range(0, size).mapToObj(i -> name + i).toList();
    }
  }

  private record Revival(Cycle cycle, int branch) {}

  private final List<Cycle> cycles = new ArrayList<>();
  private final List<Revival> revivals = new ArrayList<>();
  private final Set<Cycle> touched = new HashSet<>();
  private final List<Cycle> rewritten = new ArrayList<>();
  private final SimCluster cluster;
  private int names;

  Garbage(SimCluster cluster) {
    this.cluster = cluster;
  }

  /** All but the keeper, from which revived cycles hang, and which the history knows of. */
  static boolean owns(String id) {
    return id.startsWith(KEEPER + "/");
  }

  @Override
  public void setUp(Edits tx) {
    tx.create(KEEPER, "Keeper", Map.of());
    tx.link("root", "holds", KEEPER);
  }

  @Override
  public void step(User user) {
    World world = user.world();
    List<Cycle> ripe =
        cycles.stream()
            .filter(cycle -> world.millis() - cycle.askedMillis() > user.retentionMillis() * 0.7)
            .toList();
    if (ripe.isEmpty() || world.chance(0.3)) {
      make(user);
      return;
    }
    Cycle cycle = world.pick(ripe.subList(Math.max(0, ripe.size() - 25), ripe.size()));
    touched.add(cycle);
    switch (world.random().nextInt(8)) {
      case 0 -> linkBlindly(user, cycle);
      case 2, 3 -> writeUnchanged(user, cycle);
      case 1 -> user.unlessExpired(world.millis(), () -> checkWholeOrGone(user));
      default -> world.start(() -> user.tolerating(() -> holdThenLink(user, cycle)));
    }
  }

  @Override
  public void finish(User user) {
    List<Revival> acknowledged = List.copyOf(revivals);
    Graph graph = checkWholeOrGone(user);
    for (Revival revival : acknowledged) {
      if (revival.branch() == user.branch().id()) {
        assertThat(graph.live()).as("a revived cycle").containsAll(revival.cycle().ids());
      }
    }
  }

  /** Whether the branch still has old garbage that nobody has tried to revive. */
  boolean lingersOn(User user) {
    Graph graph = checkWholeOrGone(user);
    return cycles.stream()
        .filter(cycle -> cycle.branch() == user.branch().id() && !touched.contains(cycle))
        .anyMatch(cycle -> graph.entities().containsKey(cycle.ids().getFirst()));
  }

  /** Whether the collector may have taken the cycle by now. */
  private boolean mayGo(User user, Cycle cycle) {
    int branch = user.branch().id();
    Stream<Cycle> young =
        Stream.concat(cycles.stream(), rewritten.stream())
            .filter(each -> each.branch() == branch && user.isWithinRetention(each.askedMillis()));
    Stream<Cycle> revived =
        revivals.stream().filter(revival -> revival.branch() == branch).map(Revival::cycle);
    return Stream.concat(young, revived).noneMatch(each -> each.name().equals(cycle.name()));
  }

  private void make(User user) {
    World world = user.world();
    String name = "%s/%d/".formatted(KEEPER, names++);
    Cycle cycle =
        new Cycle(name, 1 + world.random().nextInt(4), user.branch().id(), world.millis());
    SimTransaction tx = user.branch().weak();
    List<String> ids = cycle.ids();
    ids.forEach(id -> tx.create(id, "Garbage", PROPS));
    for (int i = 0; i < ids.size(); i++) {
      tx.link(ids.get(i), "next", ids.get((i + 1) % ids.size()));
    }
    tx.commit();
    cycles.add(cycle);
  }

  private void linkBlindly(User user, Cycle cycle) {
    SimTransaction tx = user.branch().weak();
    tx.link(KEEPER, "keeps", user.world().pick(cycle.ids()));
    try {
      tx.commit();
      revivals.add(new Revival(cycle, user.branch().id()));
    } catch (ClientError error) {
      if (error.code() != NOT_FOUND) {
        throw error;
      }
    }
  }

  private void writeUnchanged(User user, Cycle cycle) {
    World world = user.world();
    long askedMillis = world.millis();
    String id = world.pick(cycle.ids());
    SimTransaction tx = user.branch().weak();
    // Otherwise a put would bring back one member of a cycle that is gone.
    tx.requireEqual(id, "level", 1);
    switch (world.random().nextInt(7)) {
      case 0 -> tx.put(id, "Garbage", PROPS, ByteString.EMPTY);
      case 1 -> tx.put(id, "", Map.of(), ByteString.EMPTY);
      case 2 -> tx.set(id, world.chance(0.5) ? PROPS : Map.of());
      case 3 -> tx.add(id, world.chance(0.5) ? Map.of("level", 0) : Map.of());
      case 4 -> tx.release(id);
      case 5 -> tx.setContent(id, ByteString.EMPTY);
      default -> tx.unlink(id, "never", id);
    }
    try {
      tx.commit();
      rewritten.add(new Cycle(cycle.name(), cycle.size(), user.branch().id(), askedMillis));
    } catch (ClientError error) {
      if (error.code() != NOT_FOUND && error.code() != CONDITION_FAILED) {
        throw error;
      }
    }
  }

  /** What an open transaction has read is held, with all that it links to. */
  private void holdThenLink(User user, Cycle cycle) {
    World world = user.world();
    boolean strong = world.chance(0.5);
    SimTransaction tx = strong ? user.branch().strong() : user.branch().weak();
    String read = world.pick(cycle.ids());
    if (!sees(world, tx, read)) {
      tx.rollback();
      return;
    }
    // A weak snapshot may show what a sweep had taken before the read.
    // One commit takes the cycle, but its shards apply that at different times.
    boolean wasGone =
        !strong
            && mayGo(user, cycle)
            && cycle.ids().stream().anyMatch(id -> isSwept(user.branch().id(), id));
    world.sleep(world.random().nextLong(2 * user.retentionMillis()));
    if (world.chance(0.5)) {
      assertThat(tx.traverse(read)).as("the rest of a held cycle").hasSize(cycle.size() - 1);
    }
    String linked = world.pick(cycle.ids());
    tx.link(KEEPER, "keeps", linked);
    try {
      tx.commit();
      revivals.add(new Revival(cycle, user.branch().id()));
    } catch (ClientError error) {
      boolean namesIt =
          String.valueOf(error.getMessage()).contains("'" + linked + "' has been collected since");
      if (!(wasGone && error.code() == EXPIRED && namesIt)) {
        throw error;
      }
    }
  }

  /** Looks into the nodes' stores, so no fault can keep it from knowing, and no time passes. */
  private boolean isSwept(int branch, String id) {
    ByteString flag = Keys.condemned(id);
    KeyRange versions =
        new KeyRange(
            Column.GRAPH,
            Keys.storedBound(branch, flag),
            Keys.storedBound(branch, Spans.of(flag).getTo()));
    List<byte[]> stored = new ArrayList<>();
    cluster.nodes().forEach(node -> node.host().store().forEachValue(versions, stored::add));
    return stored.stream()
        .filter(StoredValues::isLive)
        .anyMatch(value -> StoredValues.value(value).equals(Condemned.SWEPT));
  }

  private static boolean sees(World world, SimTransaction tx, String id) {
    return switch (world.random().nextInt(3)) {
      case 0 -> tx.get(id) != null;
      case 1 -> !tx.linksFrom(id).isEmpty();
      default -> !tx.linksTo(id).isEmpty();
    };
  }

  /** Reads the past, which rescues nothing. */
  private Graph checkWholeOrGone(User user) {
    List<Cycle> made = Stream.concat(cycles.stream(), rewritten.stream()).toList();
    long stamp = user.branch().latestStamp();
    List<Cycle> young =
        made.stream().filter(cycle -> user.isWithinRetention(cycle.askedMillis())).toList();
    Graph graph = Query.everything(id -> true).ask().apply(user.branch().at(stamp));
    assertThat(graph.dangling()).as("dangling links").isEmpty();
    for (Cycle cycle : made) {
      int left = (int) cycle.ids().stream().filter(graph.entities()::containsKey).count();

      boolean needed = young.contains(cycle) && cycle.branch() == user.branch().id();
      assertThat(left)
          .as("what is left of %s", cycle)
          .isIn(cycle.size(), needed ? cycle.size() : 0);
    }
    return graph;
  }
}
