package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Random queries on random graphs agree with a plain evaluation on a model, wherever they run. */
class PushdownTest {
  /** A branch, and what it held after each of its commits. */
  private record Line(SimBranch branch, NavigableMap<Long, ModelGraph> states) {}

  private static final class Trial {
    final World world;
    final SimCluster cluster;
    final List<Line> lines = new ArrayList<>();

    Trial(World world, SimSpec spec, int entities) {
      this.world = world;
      cluster = SimCluster.start(world, spec);
      SimBranch first = cluster.client().withTimeout(120_000).branch("main");
      first = world.chance(0.2) ? first.fork("loaded") : first;
      ModelGraph model = new ModelGraph(world, entities);
      SimTransaction tx = first.weak();
      model.fill(tx);
      model.edit(tx, world.pick(List.of(0, 200)));
      lines.add(new Line(first, new TreeMap<>(Map.of(tx.commit(), model))));
    }

    void step() {
      Line line = world.pick(lines);
      long last = line.states().lastKey();
      ModelGraph model = line.states().lastEntry().getValue().copy();
      // Tables give degrees only to those who cannot write.
      SimTransaction reader = line.branch().at(line.branch().latestStamp());
      new Questions(world, reader, model).askOfDegrees();
      reader.rollback();
      if (world.chance(0.1)) {
        SimBranch fork = line.branch().fork("fork" + world.millis());
        lines.add(new Line(fork, new TreeMap<>(Map.of(fork.latestStamp(), model))));
      } else if (world.chance(0.2)) {
        var then = world.pick(List.copyOf(line.states().entrySet()));
        SimTransaction tx = line.branch().at(then.getKey());
        ask(tx, then.getValue());
        tx.rollback();
      } else {
        SimTransaction tx =
            world.chance(0.5) ? line.branch().strong() : line.branch().weakAfter(last);
        ask(tx, model);
        model.edit(tx, world.pick(List.of(1, 3, 3, 10, 100)));
        ask(tx, model);
        commit(tx, line, model);
      }
    }

    private void commit(SimTransaction tx, Line line, ModelGraph model) {
      try {
        line.states().put(tx.commit(), model);
      } catch (ClientError error) {
        if (error.code() == ErrorCode.OUTCOME_UNKNOWN) {
          lines.remove(line);
        }
        throw error;
      }
    }

    private void ask(SimTransaction tx, ModelGraph model) {
      Questions questions = new Questions(world, tx, model);
      questions.askOfDegrees();
      for (int i = 0; i < 3; i++) {
        questions.askOfAScan();
        new RandomWalk(questions).ask();
      }
    }
  }

  @Test
  void onForksAndTheirPastsAndWithOwnEdits() {
    Seeds.run(
        4,
        world -> {
          SimSpec spec = SimSpec.of(3).withShards(1 + world.random().nextInt(3), 1);
          Trial trial = new Trial(world, spec, 300);
          IntStream.range(0, 60).forEach(_ -> trial.step());
        });
  }

  @Test
  void withMoreValuesThanHaveCodesAndMoreRowsThanFitOneReply() {
    Seeds.run(
        1,
        world -> {
          Trial trial = new Trial(world, SimSpec.of(3).withShards(1, 1), 6000);
          IntStream.range(0, 10).forEach(_ -> trial.step());
        });
  }

  @Test
  void underFaultsAndPruning() {
    Seeds.run(
        6,
        world -> {
          SimSpec spec = SimSpec.of(4).withShards(1 + world.random().nextInt(3), 1);
          Trial trial = new Trial(world, spec.withRetention(30_000), 300);
          Set<Nemesis.Fault> faults = EnumSet.of(Nemesis.Fault.SPLIT, Nemesis.Fault.MOVE);
          faults.addAll(Nemesis.someFaults(world));
          Nemesis nemesis = Nemesis.start(trial.cluster, faults, 4000);
          for (int done = 0, tries = 0; done < 50 && !trial.lines.isEmpty(); tries++) {
            if (tries == 60) {
              nemesis.stop();
            }
            try {
              trial.step();
              done++;
              if (world.chance(0.05)) {
                trial.cluster.client().collect(false);
              }
            } catch (ClientError error) {
              assertThat(error.code())
                  .as("%s", error)
                  .isIn(
                      ErrorCode.UNAVAILABLE,
                      ErrorCode.CONFLICT,
                      ErrorCode.OUTCOME_UNKNOWN,
                      ErrorCode.EXPIRED);
            }
            world.sleep(1000);
          }
        });
  }
}
