package org.branchgraph.sim.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.ALREADY_EXISTS;
import static org.branchgraph.api.ErrorCode.INVALID_ARGUMENT;
import static org.branchgraph.api.ErrorCode.NOT_FOUND;
import static org.branchgraph.api.ErrorCode.STILL_LINKED;
import static org.branchgraph.sim.client.ClientError.codeOf;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.Edit;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph.Arc;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** One client does random things, and every answer and error must be the model's. */
class ModelTest {
  private static final long RETENTION_MILLIS = 10_000;
  private static final List<String> IDS =
      List.of("root", "a", "b", "c", "d", "ab", "a/b", "a\0", "réach", "x".repeat(512));

  @Test
  void theStoreAnswersAsTheModelDoes() {
    Seeds.run(100, world -> new Run(world, Shapes.any(world)).play(150));
  }

  @Test
  void mirrorsHoldWhatTheModelDoesWhateverTheChunkSize() {
    Seeds.run(30, world -> new Run(world, Shapes.any(world)).playWithSync());
  }

  @Test
  void collectionTakesWhatNoBranchReachesAndNothingThatItsBranchDoes() {
    Seeds.run(
        30,
        world ->
            new Run(world, Shapes.any(world).withRetention(RETENTION_MILLIS)).playWithCollection());
  }

  /**
   * A branch, and what it held at each stamp at which that changed, and what it has inherited and
   * never changed.
   */
  private record Line(
      SimBranch branch,
      NavigableMap<Long, Graph> states,
      Set<String> unchanged,
      Set<Arc> changedLinks) {
    Line(SimBranch branch, long stamp, Graph graph) {
      this(
          branch,
          new TreeMap<>(Map.of(stamp, graph)),
          new HashSet<>(graph.entities().keySet()),
          new HashSet<>());
    }

    void commit(long stamp, Graph graph) {
      Graph before = latest();
      unchanged.removeIf(
          id -> !Objects.equals(before.entities().get(id), graph.entities().get(id)));
      Sets.symmetricDifference(before.links().entrySet(), graph.links().entrySet())
          .forEach(link -> changedLinks.add(link.getKey()));
      states.put(stamp, graph);
    }

    /** A link that came and went again leaves no record in the fork once that is pruned. */
    Set<String> untouched() {
      Set<String> untouched = new HashSet<>(unchanged);
      for (Arc link : changedLinks) {
        if (states.firstEntry().getValue().links().containsKey(link)
            || latest().links().containsKey(link)) {
          untouched.removeAll(List.of(link.source(), link.target()));
        }
      }
      return untouched;
    }

    Graph latest() {
      return states.lastEntry().getValue();
    }

    Graph at(long stamp) {
      return states.floorEntry(stamp).getValue();
    }
  }

  private static final class Run {
    private final World world;
    private final SimCluster cluster;
    private final SimClient client;
    private final Dice dice;

    /** Every link that any branch has ever had, and every entity that one has ever kept. */
    private final Graph union = new Graph();

    private final List<Line> lines = new ArrayList<>();

    Run(World world, SimSpec spec) {
      this.world = world;
      cluster = SimCluster.start(world, spec);
      client = cluster.client();
      dice = new Dice(world, IDS);
      SimBranch main = client.branch("main");
      Graph first = main.read(Query::readThoroughly);
      assertThat(first.entities()).containsOnlyKeys("root");
      lines.add(new Line(main, main.read(SimTransaction::snapshot), first));
    }

    void play(int steps) {
      for (int step = 0; step < steps; step++) {
        Line line = world.chance(0.4) ? lines.getLast() : world.pick(lines);
        switch (world.random().nextInt(20)) {
          case 0, 1 -> fork(line);
          case 2 -> delete(line);
          case 3, 4, 5 -> readThePast(line);
          case 6 -> client.disconnect();
          default -> transact(line);
        }
      }
      for (Line line : lines) {
        Graph stored = line.branch().read(Query::readThoroughly);
        assertThat(stored).isEqualTo(line.latest());
      }
      assertThat(client.branches().stream().map(BranchInfo::getName))
          .containsExactlyInAnyOrderElementsOf(lines.stream().map(l -> l.branch().name()).toList());
    }

    void playWithSync() {
      Mirrors mirrors = Mirrors.of(cluster);
      for (int round = 0; round < 12; round++) {
        play(10);
        Line line = world.pick(lines);
        mirrors.sync(line.branch());
        Graph mirrored = mirrors.of(line.branch()).read(Query::readThoroughly);
        assertThat(mirrored).as("the mirror of %s", line.branch()).isEqualTo(line.latest());
      }
    }

    /** A round is shorter than retention, and all garbage is young at its start. */
    void playWithCollection() {
      for (int round = 0; round < 4; round++) {
        play(30);
        Set<String> wanted = union.live();
        for (int pass = 0; pass < 2; pass++) {
          world.sleep(RETENTION_MILLIS + 1000);
          assertThat(client.collect(false).getProblem()).isEmpty();
        }
        lines.forEach(line -> adoptCollection(line, wanted));
      }
    }

    private void adoptCollection(Line line, Set<String> wanted) {
      List<Graph> left = new ArrayList<>();
      long stamp =
          line.branch()
              .write(
                  tx -> {
                    left.add(Query.readThoroughly(tx));
                    left.getLast().entities().keySet().forEach(id -> tx.add(id, Map.of("age", 1)));
                  });
      Set<String> ids = left.getLast().entities().keySet();
      // Garbage that a fork only inherits may stay, since it takes no space there.
      assertThat(ids)
          .containsAll(line.latest().live())
          .isSubsetOf(Sets.union(wanted, line.untouched()));
      Graph graph = line.latest().only(ids::contains);
      assertThat(left.getLast()).isEqualTo(graph);
      Edits model = graph::apply;
      ids.forEach(id -> model.add(id, Map.of("age", 1)));
      line.unchanged().clear();
      line.states().clear();
      line.states().put(stamp, graph);
    }

    private void transact(Line line) {
      SimTransaction tx = world.chance(0.5) ? line.branch().strong() : line.branch().weak();
      Graph graph = line.latest().copy();
      boolean edited = false;
      for (int i = world.pick(List.of(1, 3, 8, 20)); i > 0; i--) {
        Edit edit = dice.edit(graph);
        ErrorCode refusal = graph.apply(edit);
        if (refusal == null) {
          tx.edit(edit);
          edited = true;
        } else if (world.chance(0.06)) {
          expectRefusal(tx, graph, edit, refusal);
          return;
        }
        if (world.chance(0.25)) {
          compare(tx, graph);
        }
      }
      if (world.chance(0.1)) {
        tx.rollback();
      } else if (edited) {
        long stamp = tx.commit();
        assertThat(stamp).isGreaterThanOrEqualTo(line.states().lastKey());
        line.commit(stamp, graph);
        union.links().putAll(graph.links());
        union.entities().putAll(Maps.filterValues(graph.entities(), Graph.Thing::kept));
      } else {
        tx.commit();
      }
    }

    /** Later edits may change which error comes, but must not hide it. */
    private void expectRefusal(SimTransaction tx, Graph graph, Edit bad, ErrorCode refusal) {
      tx.edit(bad);
      List<ErrorCode> allowed = List.of(refusal);
      for (int i = world.pick(List.of(0, 6)); i > 0; i--) {
        Edit edit = dice.edit(graph);
        if (graph.apply(edit) == null) {
          tx.edit(edit);
          allowed = List.of(NOT_FOUND, ALREADY_EXISTS, STILL_LINKED, INVALID_ARGUMENT);
        }
      }
      assertThat(codeOf(tx::commit)).as("the answer to %s", bad).isIn(allowed);
    }

    private void readThePast(Line line) {
      long stamp = pastStamp(line);
      SimTransaction tx = line.branch().at(stamp);
      for (int i = 0; i < 4; i++) {
        compare(tx, line.at(stamp));
      }
      tx.set("root", Map.of("late", true));
      assertThat(codeOf(tx::commit)).isEqualTo(INVALID_ARGUMENT);
    }

    private void fork(Line parent) {
      String name = "fork-" + world.random().nextInt(20);
      long at = world.chance(0.5) ? 0 : pastStamp(parent);
      if (lines.stream().anyMatch(line -> line.branch().name().equals(name))) {
        assertThat(codeOf(() -> parent.branch().forkAt(name, at))).isEqualTo(ALREADY_EXISTS);
        return;
      }
      SimBranch fork = parent.branch().forkAt(name, at);
      Graph inherited = at == 0 ? parent.latest() : parent.at(at);
      assertThat(parent.at(fork.info().getForkedAt())).isEqualTo(inherited);
      lines.add(new Line(fork, fork.info().getForkedAt(), inherited));
    }

    private void delete(Line line) {
      if (line != lines.getFirst()) {
        client.deleteBranch(line.branch().name());
        lines.remove(line);
        assertThat(codeOf(() -> client.branch(line.branch().name()))).isEqualTo(NOT_FOUND);
        assertThat(codeOf(() -> line.branch().write(tx -> tx.set("root", Map.of("a", 1)))))
            .isEqualTo(NOT_FOUND);
      }
    }

    /** A commit's stamp, or the one just before it. */
    private long pastStamp(Line line) {
      long stamp = world.pick(List.copyOf(line.states().keySet()));
      return Math.max(line.states().firstKey(), stamp - world.random().nextInt(2));
    }

    private void compare(SimTransaction tx, Graph graph) {
      Query<?> query = dice.query();
      assertThat(query.ask().apply(tx)).as(query.name()).isEqualTo(query.expect().apply(graph));
    }
  }
}
