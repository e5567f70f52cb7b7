package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.HistoryRequest;
import org.branchgraph.api.Revision;
import org.branchgraph.api.Revisions;
import org.branchgraph.api.Value;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** Histories that are far larger than their entities. */
class LongHistoryTest {
  private static final int COMMITS = 110;

  @Test
  void aLargePropThatWasOftenRewritten() {
    listsEveryCommit(i -> Map.of("series", series(i)));
  }

  @Test
  void largePropsThatCameAndWent() {
    listsEveryCommit(
        i -> Map.of("run" + i, series(i), "run" + (i - 1), Value.getDefaultInstance()));
  }

  @Test
  void aMirrorWhoseOlderSnapshotsCountAsOne() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          SimBranch main = pair.source.branch("main");
          main.write(tx -> tx.create("a", "T", Map.of()));
          for (int i = 0; i < 12; i++) {
            String value = series(i).repeat(3);
            main.write(tx -> tx.set("a", Map.of("series", value)));
            pair.sync(0, "main");
          }
          List<Long> listed = history(pair.target, "origin/main", "a");
          assertThat(listed)
              .hasSizeGreaterThan(1)
              .doesNotHaveDuplicates()
              .isSortedAccordingTo(Comparator.reverseOrder());
        });
  }

  private static void listsEveryCommit(IntFunction<Map<String, Object>> props) {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1));
          SimBranch main = site.branch("main");
          List<Long> stamps = new ArrayList<>();
          stamps.add(main.write(tx -> tx.create("a", "T", Map.of())));
          for (int i = 0; i < COMMITS; i++) {
            Map<String, Object> changed = props.apply(i);
            stamps.add(main.write(tx -> tx.set("a", changed)));
          }
          assertThat(history(site, "main", "a")).isEqualTo(stamps.reversed());
        });
  }

  /** Also checks that each revision starts where the one before it ended. */
  static List<Long> history(Site site, String branch, String id) {
    var request = HistoryRequest.newBuilder().setBranch(branch).setId(id);
    List<Long> listed = new ArrayList<>();
    Revision later = null;
    Revisions page;
    do {
      page = site.client.call(CompareGrpc.getHistoryMethod(), request.build());
      for (Revision revision : page.getRevisionsList()) {
        assertThat(
                later == null
                    || later.getChange().getBefore().equals(revision.getChange().getAfter()))
            .isTrue();
        listed.add(revision.getStamp());
        later = revision;
      }
      request.setBefore(listed.getLast());
    } while (page.getMore());
    return listed;
  }

  private static String series(int run) {
    return run + "x".repeat(1 << 20);
  }
}
