package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.BeginChangeRequest;
import org.branchgraph.api.ChangesGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.merge.Ending;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;

/** A copy of a request arrives long after the request itself was answered. */
class LateMergeRequestTest {
  @Test
  void mergeThatBroughtNothingDoesNotBringLaterWork() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(1));
          Merges merges = new Merges(site);
          site.branch("main").fork("wet");
          var merge = merges.request("wet", "main");
          merges.run(merge);
          site.populate("wet", "later", 1);
          Graph wanted = site.graph("main");

          merges.run(merge);

          assertThat(site.graph("main")).isEqualTo(wanted);
        });
  }

  @Test
  void mergeThatAConflictStoppedDoesNotCommitMuchLater() {
    assertStoppedMergeStaysSo(false, 0, ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void norOnceItsVerdictHasMadeWayForOthers() {
    assertStoppedMergeStaysSo(true, 10_000, ErrorCode.EXPIRED);
  }

  @Test
  void norIfItsClientTookNoTicket() {
    assertStoppedMergeStaysSo(false, 10_000, ErrorCode.INVALID_ARGUMENT);
  }

  private static long ticket(Site site) {
    return site.client
        .call(ChangesGrpc.getBeginChangeMethod(), BeginChangeRequest.getDefaultInstance())
        .getVersion();
  }

  private static void addVerdicts(Site site, int count) {
    var verdicts = new CatalogTable<>("merged", Ending.parser());
    Ending ending = Ending.newBuilder().setAt(site.branch("main").latestStamp()).build();
    site.changeCatalog(
        update ->
            IntStream.range(0, count)
                .forEach(id -> update.put(verdicts, Long.toHexString(id), ending)));
  }

  private static void assertStoppedMergeStaysSo(
      boolean hasTicket, int laterVerdicts, ErrorCode expected) {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(1));
          Merges merges = new Merges(site);
          site.branch("main").fork("wet").write(tx -> tx.set("root", Map.of("flow", 1)));
          long slip = site.branch("main").write(tx -> tx.set("root", Map.of("flow", 2)));
          var merge = merges.request("wet", "main").setBegunIn(hasTicket ? ticket(site) : 0);
          assertThat(merges.run(merge).getConflictCount()).isOne();
          new Commits(site).revert("main", slip, Side.NEITHER);
          addVerdicts(site, laterVerdicts);
          world.sleep(800_000);
          Graph wanted = site.graph("main");

          ErrorCode refusal = ClientError.codeOf(() -> merges.run(merge));

          assertThat(site.graph("main")).isEqualTo(wanted);
          assertThat(refusal).isEqualTo(expected);
          assertThat(
                  merges.run(merges.request("wet", "main").setBegunIn(ticket(site))).getEntities())
              .as("a new request")
              .isOne();
          site.branch("wet").write(tx -> tx.set("root", Map.of("flow", 3)));
          var rebase = merges.request("wet", "wet").setRebaseAt(0).setBegunIn(ticket(site));
          assertThat(merges.run(rebase).getStamp()).as("a rebase").isPositive();
          assertThat(merges.run(merges.request("wet", "main").clearRequestId()).getEntities())
              .as("a request without an id, which has no copies")
              .isOne();
        });
  }

  @Test
  void resetDoesNotRunAgain() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1));
          Merges merges = new Merges(site);
          long before = site.populate("main", "r", 1);
          site.populate("main", "slip", 1);
          var reset = merges.request("main", "main").setResetTo(before);
          merges.run(reset);
          site.populate("main", "later", 1);
          world.sleep(700_000);
          new Commits(site).revert("main", site.populate("main", "slip", 1), Side.NEITHER);
          Graph wanted = site.graph("main");

          ErrorCode refusal = ClientError.codeOf(() -> merges.run(reset));

          assertThat(site.graph("main")).isEqualTo(wanted);
          assertThat(refusal).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        });
  }
}
