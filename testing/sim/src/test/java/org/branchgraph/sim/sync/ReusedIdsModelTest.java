package org.branchgraph.sim.sync;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Graph.Arc;
import org.branchgraph.sim.model.Graph.Thing;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * A few ids are collected and used again without end, with the same links and values. Such a
 * history has no twin without collection, but a fork's merge into an untouched parent is plain.
 */
class ReusedIdsModelTest {
  private static final List<String> IDS = List.of("a", "b", "c", "d");

  @Test
  void mergeBringsWhatTheForkHasChangedAndInventsNoLink() {
    Seeds.run(
        24,
        world -> {
          Site site = new Site(world, SimSpec.of(1).withRetention(3000));
          List<String> steps = new ArrayList<>();
          for (int round = 0; round < 6; round++) {
            work(site, "main", steps);
            String fork = "fork" + round;
            site.branch("main").fork(fork);
            work(site, fork, steps);
            Graph source = site.graph(fork);
            Graph before = site.graph("main");
            assertThat(new Merges(site).merge(fork, "main").getConflictsList())
                .as("%s", steps)
                .isEmpty();
            judge(source, before, site.graph("main"), steps.toString());
            if (world.chance(0.5)) {
              site.client.deleteBranch(fork);
            }
          }
          site.assertSound();
        });
  }

  private static void judge(Graph source, Graph before, Graph merged, String steps) {
    Set<String> live = source.live();
    assertThat(merged.live()).as(steps).containsAll(live);
    for (String id : live) {
      Thing wanted = requireNonNull(source.entities().get(id));
      Thing got = requireNonNull(merged.entities().get(id));
      assertThat(got.props()).as("%s after %s", id, steps).containsAllEntriesOf(wanted.props());
      if (!wanted.type().isEmpty()) {
        assertThat(got.type()).as("%s after %s", id, steps).isEqualTo(wanted.type());
      }
      if (!wanted.content().isEmpty()) {
        assertThat(got.content()).as("%s after %s", id, steps).isEqualTo(wanted.content());
      }
      List<Arc> links = source.arcsAt(id, false, "to");
      assertThat(merged.arcsAt(id, false, "to"))
          .as(steps)
          .containsAll(links)
          .allMatch(link -> links.contains(link) || before.links().containsKey(link));
    }
  }

  private static void work(Site site, String branch, List<String> steps) {
    World world = site.world;
    for (int left = world.random().nextInt(1, 6); left > 0; left--) {
      steps.add("on " + branch);
      long stamp =
          site.branch(branch)
              .write(
                  tx -> {
                    Graph graph = Site.graph(tx);
                    Edits editor =
                        edit -> {
                          if (graph.apply(edit) == null) {
                            tx.edit(edit);
                            steps.add(
                                TextFormat.printer().emittingSingleLine(true).printToString(edit));
                          }
                        };
                    for (int edits = 0; edits < 5; edits++) {
                      editOnce(world, editor);
                    }
                  });
      if (world.chance(0.2)) {
        site.tag(branch, "t" + steps.size(), stamp);
      }
      if (world.chance(0.5)) {
        steps.add("age");
        site.age();
      }
    }
  }

  private static void editOnce(World world, Edits editor) {
    String id = world.pick(IDS);
    String other = world.chance(0.4) ? "root" : world.pick(IDS);
    String type = world.pick(List.of("", "Dam", "Weir"));
    Map<String, Object> props = world.pick(List.of(Map.of(), Map.of("x", 1), Map.of("y", 1)));
    ByteString content = ByteString.copyFromUtf8(world.pick(List.of("", "log")));
    switch (world.random().nextInt(12)) {
      case 0, 1 -> editor.create(id, type, props, content);
      case 2, 3 -> editor.put(id, type, props, content);
      case 4, 5, 6, 7 -> editor.link(other, "to", id);
      case 8, 9, 10 -> editor.unlink(other, "to", id);
      default -> editor.delete(id);
    }
  }
}
