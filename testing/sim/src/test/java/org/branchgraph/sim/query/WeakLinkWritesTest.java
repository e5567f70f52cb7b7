package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.NOT_FOUND;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** A link is one record, but weak queries that change different props of it lose nothing. */
class WeakLinkWritesTest {
  private static final String ENDS = "MATCH (a {`~id`: 'a'}), (z {`~id`: 'z'}) ";
  private static final String LINK = "MATCH ({`~id`: 'a'})-[r]->() ";

  @Test
  void writersWhoseSnapshotsAreStaleAgreeWithAModelInTheOrderOfTheirCommits() {
    Seeds.run(
        4,
        world -> {
          SimBranch main = withLink(world);
          SimBranch branch = world.chance(0.5) ? main : main.fork("fork");
          Map<String, Object> model = new HashMap<>(Map.of("km", 3L));
          for (int round = 0; round < 10; round++) {
            List<Runnable> commits = new ArrayList<>();
            for (int writer = 0; writer < 3; writer++) {
              String name = world.pick(List.of("w", "x", "y"));
              long value = world.random().nextLong(100);
              boolean removes = model.containsKey(name) && world.chance(0.3);
              SimTransaction tx = branch.weak();
              tx.query(LINK + "SET r.%s = %s".formatted(name, removes ? "null" : value));
              assertThat(tx.query(LINK + "RETURN r.km, coalesce(r.%s, -1)".formatted(name)))
                  .containsExactly(List.of(3L, removes ? -1 : value));
              commits.add(
                  () -> {
                    tx.commit();
                    model.compute(name, (_, _) -> removes ? null : value);
                  });
            }
            commits.forEach(Runnable::run);
            assertProps(branch, model);
          }
        });
  }

  @Test
  void soDoThoseThatCommitAtOnceOrCreateTheLinkUnderOneKey() {
    Seeds.run(
        4,
        world -> {
          SimBranch main = withLink(world);
          if (world.chance(0.5)) {
            main.write(tx -> tx.query(LINK + "DELETE r"));
          }
          Map<String, Object> model = new HashMap<>(Map.of("km", 3L));
          List<SimTransaction> writers = IntStream.range(0, 6).mapToObj(_ -> main.weak()).toList();
          for (SimTransaction tx : writers) {
            String name = "p" + model.size();
            tx.query(ENDS + "MERGE (a)-[r:to {`~key`: 'k'}]->(z) SET r.km = 3, r." + name + " = 1");
            model.put(name, 1L);
          }
          List<Promise<Done>> commits =
              writers.stream().map(tx -> world.start(tx::commit)).toList();
          commits.forEach(Promise::await);
          assertProps(main, model);
        });
  }

  @Test
  void aLinkThatWasRemovedMeanwhileDoesNotComeBack() {
    Seeds.run(
        1,
        world -> {
          SimBranch main = withLink(world);
          SimTransaction late = main.weak();
          late.query(LINK + "SET r.x = 1");
          main.write(tx -> tx.query(LINK + "DELETE r"));

          assertThat(codeOf(late::commit)).isEqualTo(NOT_FOUND);
          assertThat(main.strong().linksFrom("a")).isEmpty();
        });
  }

  private static SimBranch withLink(World world) {
    SimBranch main = SimCluster.start(world, SimSpec.of(3)).client().branch("main");
    main.write(tx -> tx.query("CREATE ({`~id`: 'a'})-[:to {`~key`: 'k', km: 3}]->({`~id`: 'z'})"));
    return main;
  }

  private static void assertProps(SimBranch branch, Map<String, Object> expected) {
    SimTransaction tx = branch.strong();
    assertThat(List.of(tx.linksFrom("a").getFirst(), tx.linksTo("z").getFirst()))
        .allSatisfy(link -> assertThat(Props.toMap(link.getPropsList())).isEqualTo(expected));
    tx.rollback();
  }
}
