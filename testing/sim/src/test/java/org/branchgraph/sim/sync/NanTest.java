package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeResult;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;

/** Doubles that are not finite. */
class NanTest {
  /** What NumPy makes of 0/0 on x86-64. */
  private static final double SIGNED_NAN = Double.longBitsToDouble(0xfff8L << 48);

  @Test
  void nansAreOneValueToDigestsDiffsAndMergesAndMirrorsKeepThemSound() {
    Pair.play(
        2,
        pair -> {
          Site site = pair.source;
          site.populate("main", "r", 1);
          site.branch("main").forkMany(List.of("usual", "signed"), 0);
          write(site, "usual", Double.NaN);
          write(site, "signed", SIGNED_NAN);
          pair.sync(100, "usual", "signed");

          assertThat(site.digest("signed")).isEqualTo(site.digest("usual"));
          assertThat(pair.target.digest("origin/signed")).isEqualTo(site.digest("usual"));
          MergeResult result = new Merges(site).merge("signed", "usual");
          assertThat(result.getConflictCount() + result.getEntities() + result.getLinks()).isZero();

          // Other bits are no change, so they do not conflict with one.
          write(site, "signed", Double.NaN);
          write(site, "usual", 1.5);
          assertThat(new Merges(site).merge("signed", "usual").getConflictsList()).isEmpty();
          pair.sync(100, "usual", "signed");
          pair.assertMirrored("usual", "signed");
        });
  }

  private static void write(Site site, String branch, double value) {
    Map<String, Object> props = Map.of("q", value, "series", List.of(1.0, value));
    site.branch(branch)
        .write(
            tx -> {
              tx.set("r0", props);
              tx.link("r0", "feeds", "r0", "k", props);
            });
  }

  @Test
  void addThatOverflowsADoubleIsRefused() {
    Site.play(
        1,
        site -> {
          SimBranch main = site.branch("main");
          double most = Double.MAX_VALUE;
          Map<String, Object> props =
              Map.of("up", most, "down", -most, "endless", Double.POSITIVE_INFINITY);
          main.write(tx -> tx.create("r", "Reach", props));
          Map.of("up", most, "down", -most)
              .forEach(
                  (name, amount) ->
                      assertThat(
                              ClientError.codeOf(
                                  () -> main.write(tx -> tx.add("r", Map.of(name, amount)))))
                          .isEqualTo(ErrorCode.INVALID_ARGUMENT));
          main.write(tx -> tx.add("r", Map.of("endless", 1.0)));
          assertThat(site.graph("main").entities().get("r").props()).isEqualTo(props);
        });
  }
}
