package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.Link;
import org.branchgraph.api.LinkOrigin;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.PageRequest;
import org.junit.jupiter.api.Test;

/** The tables that list a link go wherever the link goes, but are no part of the visible graph. */
class LinkOriginsTest {
  @Test
  void theyAreReadAtBothEndsAndSurviveAForkASyncAndARestore() {
    Pair.play(
        2,
        pair -> {
          new Merges(pair.source).draw("main", "root>a", "root>b");
          write(pair.source, "main", Double.NaN, "river", "canals");
          pair.source.branch("main").fork("wet");
          pair.sync(0, "main", "wet");

          assertThat(tables(pair.source, "wet")).containsExactly("canals", "river");
          assertThat(tables(pair.target, "origin/wet")).containsExactly("canals", "river");
          assertThat(tables(pair.source.restoredAs("heir"), "wet"))
              .containsExactly("canals", "river");
          pair.target.assertSound();
        });
  }

  @Test
  void aDigestAndADiffLeaveThemOut() {
    Site.play(
        1,
        site -> {
          new Merges(site).draw("main", "root>a", "root>b");
          write(site, "main", 1);
          site.branch("main").fork("wet");
          write(site, "wet", 1, "river");
          var both = site.inspector.snapshots(List.of("main", "wet"), 0);
          var request =
              PageRequest.newBuilder()
                  .setFrom(both.getFirst().getSnapshot())
                  .setTo(both.getLast().getSnapshot());

          assertThat(site.digest("wet")).isEqualTo(site.digest("main"));
          assertThat(site.client.call(CompareGrpc.getDiffMethod(), request.build()).getLinksList())
              .isEmpty();
        });
  }

  @Test
  void aMergeJoinsThemApartFromTheProps() {
    Site.play(
        6,
        site -> {
          fork(site, "river", "canals");
          write(site, "study", 1, "river", "pipes");
          write(site, "main", 2, "river", "canals", "gauges");

          assertThat(new Merges(site).merge("study", "main").getConflictCount()).isZero();
          assertThat(tables(site, "main")).containsExactly("gauges", "pipes", "river");
          assertThat(link(site, "main").getProps(0).getValue().getReal()).isEqualTo(2);
          site.assertSound();
        });
  }

  @Test
  void aLinkThatAUserRewroteOnOneSideIsNoTables() {
    Site.play(
        2,
        site -> {
          fork(site, "river");
          boolean inSource = site.world.seed() % 2 == 0;
          write(site, inSource ? "study" : "main", 2);
          write(site, inSource ? "main" : "study", 1, "river", "canals");

          assertThat(new Merges(site).merge("study", "main").getConflictCount()).isZero();
          assertThat(tables(site, "main")).isEmpty();
          assertThat(link(site, "main").getProps(0).getValue().getReal()).isEqualTo(2);
        });
  }

  @Test
  void aMergeDoesNotRemoveALinkThatAnotherTableHasListedSince() {
    Site.play(
        1,
        site -> {
          fork(site, "river");
          site.branch("study").write(tx -> tx.unlink("a", "flows", "b", "0"));
          write(site, "main", 1, "river", "canals");

          assertThat(new Merges(site).merge("study", "main").getConflictsList())
              .extracting(MergeConflict::getTarget)
              .containsExactly("{km: 1.0} in the table canals and in the table river");
        });
  }

  private static void fork(Site site, String... tables) {
    new Merges(site).draw("main", "root>a", "root>b");
    write(site, "main", 1, tables);
    site.branch("main").fork("study");
  }

  private static void write(Site site, String branch, double km, String... tables) {
    site.branch(branch)
        .write(tx -> tx.importLink("a", "flows", "b", "0", Map.of("km", km), tables));
  }

  private static Link link(Site site, String branch) {
    Link link = site.branch(branch).read(tx -> tx.linksFrom("a")).getFirst();
    List<Link> incoming = site.branch(branch).read(tx -> tx.linksTo("b"));
    assertThat(incoming).contains(link);
    assertThat(link.getPropsCount()).isOne();
    return link;
  }

  private static List<String> tables(Site site, String branch) {
    return link(site, branch).getOriginsList().stream().map(LinkOrigin::getTable).toList();
  }
}
