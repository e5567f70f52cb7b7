package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Link;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.Props;
import org.junit.jupiter.api.Test;

/** One record whose versions at forks and tags add up to more than a chunk can hold. */
class LargeVersionsTest {
  private static final int MIB = 1 << 20;

  @Test
  void propThatDiffersAtManyTagsIsRestoredWithThem() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 3);
          List<Long> stamps = new ArrayList<>();
          for (int i = 0; i < 42; i++) {
            Map<String, String> props = Map.of("series", i + "x".repeat(2 * MIB));
            stamps.add(home.branch("main").write(tx -> tx.set("r1", props)));
            home.tag("main", "t" + i, stamps.getLast());
          }

          Site heir = home.restoredAs("heir");
          for (long stamp : stamps) {
            assertThat(heir.digest("main", stamp)).isEqualTo(home.digest("main", stamp));
          }
        });
  }

  @Test
  void headersPropsAndLinksThatChangeBetweenForksAreSyncedInAnyCut() {
    Pair.play(
        3,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 3);
          List<String> names = new ArrayList<>(List.of("main"));
          long since = 0;
          for (String line : List.of("main", "main", "f0")) {
            for (int i = 0; i < 8; i++) {
              change(home, line, names.size());
              home.branch(line).fork("f" + (names.size() - 1));
              names.add("f" + (names.size() - 1));
            }
            if (pair.world.chance(0.5)) {
              pair.syncAndDie(pair.world.pick(List.of(0, 2)), 3, "*");
              pair.sync(0, "*");
              since = 0;
            } else {
              Pair.Export export = pair.export(since, pair.world.pick(List.of(0, 2)), "*");
              List<ByteString> chunks = export.chunks();
              assertThat(pair.apply(chunks.reversed())).isEmpty();
              since = export.stamp();
            }
            for (String name : names) {
              assertThat(pair.target.digest("origin/" + name)).isEqualTo(home.digest(name));
            }
            pair.target.assertSound();
          }
        });
  }

  private static void change(Site site, String branch, int round) {
    Map<String, String> large = Map.of("series", round + "x".repeat(MIB));
    Link link =
        Link.newBuilder()
            .setSource("r0")
            .setType("feeds")
            .setTarget("r2")
            .addAllProps(Props.of(large))
            .build();
    site.branch(branch)
        .write(
            tx -> {
              tx.set("r0", round % 7 == 3 ? Map.of("series", Props.NONE) : large);
              tx.edit(Edit.newBuilder().setLink(link).build());
              tx.unlink("root", "contains", "r1");
              tx.delete("r1");
              tx.create("r1", "Reach", large);
              tx.link("root", "contains", "r1");
            });
  }
}
