package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.merge.Ending;
import org.branchgraph.core.merge.Job;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A merge ends, whatever goes on beside it. */
class MergeProgressTest {
  @Test
  void smallMergeIntoATargetThatKeepsOvertakingItEnds() {
    Site.play(
        2,
        site -> {
          site.populate("main", "r", 100);
          site.branch("main")
              .fork("study")
              .write(
                  tx -> IntStream.range(0, 100).forEach(i -> tx.set("r" + i, Map.of("rough", 1))));
          site.world.network().setDelay(1, 150);
          Merges merges = new Merges(site);
          Promise<MergeResult> merge =
              site.world
                  .lane()
                  .spawn(() -> merges.run(merges.request("study", "main").setPieceRecords(0)));
          long limit = site.world.millis() + 120_000;
          while (!merge.isDone() && site.world.millis() < limit) {
            SimTransaction tx = site.branch("main").weak();
            tx.set("r" + site.world.random().nextInt(100), Map.of("flow", site.world.millis()));
            site.world.start(() -> ClientError.codeOf(tx::commit));
            site.world.sleep(50);
          }
          assertThat(merge.isDone()).isTrue();
          assertThat(merge.await().getEntities()).isEqualTo(100);
        });
  }

  @Test
  void mergeDoesNotWaitLongForAnOppositeOneWhoseNodeDied() {
    Site.play(
        6,
        site -> {
          site.branch("main").fork("study");
          site.populate("main", "m", 1);
          site.populate("study", "s", 1);
          Merges merges = new Merges(site);
          SimNode doomed = site.cluster.node(0);
          SimClient client = site.cluster.client(doomed);
          site.world.network().setDelay(1, 20);
          site.world.start(
              () ->
                  ClientError.codeOf(
                      () ->
                          client.call(
                              MergesGrpc.getMergeMethod(),
                              merges.request("study", "main").build())));
          while (doomed.gateway().catalog().view().rows(CatalogTable.PINS, "").isEmpty()) {
            site.world.sleep(1);
          }
          doomed.crash();

          long began = site.world.millis();
          merges.merge("main", "study");
          assertThat(site.world.millis() - began).isLessThan(30_000);
          merges.merge("study", "main");
          assertThat(site.graph("main")).isEqualTo(site.graph("study"));
        });
  }

  @Test
  void recordWithAVastHistoryStopsNeitherAMergeNorACheck() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1));
          site.populate("main", "r", 1);
          site.branch("main").fork("fix");
          site.branch("main").fork("study");
          site.populate("fix", "f", 1);
          long count = Runtime.getRuntime().maxMemory() / 8 / (1 << 20) + 2;
          for (int i = 0; i < count; i++) {
            String log = Integer.toString(i % 10).repeat(1 << 20);
            site.branch("main").write(tx -> tx.set("r0", Map.of("log", log)));
          }
          Merges merges = new Merges(site);
          merges.merge("main", "study");
          merges.merge("fix", "study");
          merges.merge("fix", "main");
          site.populate("study", "s", 1);
          assertThat(merges.merge("study", "main").getEntities()).isOne();
          site.assertSound();
        });
  }

  @Test
  void targetOfALargeMergeTakesCommitsMeanwhile() {
    Site.play(
        1,
        site -> {
          site.branch("main").fork("study");
          site.populate("study", "r", 1000);
          site.world.network().setDelay(1, 100);
          Merges merges = new Merges(site);
          Promise<MergeResult> merge =
              site.world
                  .lane()
                  .spawn(() -> merges.run(merges.request("study", "main").setPieceRecords(2)));
          while (!merge.isDone()) {
            SimTransaction tx = site.branch("main").weak();
            tx.create("own" + site.world.millis(), "Note", Map.of());
            tx.commit();
            site.world.sleep(1000);
          }
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"SOURCE", "TARGET"})
  void targetThatKeepsOvertakingALargeMergeTakesCommitsMeanwhile(Side prefer) {
    Site.play(
        1,
        site -> {
          Overtaken merge =
              overtake(site, prefer, tx -> tx.set("r0", Map.of("flow", site.world.millis())));

          long stamp = merge.result().getStamp();
          long before = site.branch("main").at(stamp - 1).number("r0", "flow");
          assertThat(merge.result().getConflictsList())
              .extracting(MergeConflict::getId, MergeConflict::getTarget)
              .containsExactly(tuple("r0", Long.toString(before)));
          assertThat(site.branch("main").at(stamp).number("r0", "flow"))
              .isEqualTo(prefer == Side.SOURCE ? -1 : before);
          assertThat(site.branch("main").at(stamp).number("r1", "flow")).isEqualTo(-1);
          // Without the catalog's row, the receipt in the target answers.
          String id = Long.toHexString(merge.request().getRequestId());
          site.changeCatalog(
              update -> update.remove(new CatalogTable<>("merged", Ending.parser()), id));
          assertThat(new Merges(site).run(merge.request().setPieceRecords(0)))
              .isEqualTo(merge.result());
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"SOURCE", "TARGET"})
  void soDoesOneThatKeepsMakingNewConflicts(Side prefer) {
    Site.play(
        1,
        site -> {
          AtomicInteger next = new AtomicInteger();
          overtake(
              site, prefer, tx -> tx.set("r" + next.getAndIncrement() % 1000, Map.of("flow", -2)));
        });
  }

  @Test
  @KnownIssue(
      cause = "a large merge that was overtaken twice holds its target while it is made again",
      failsWith = "UNAVAILABLE while the merge holds its target")
  void soDoesOneThatKeepsDeletingWhatTheMergeChanges() {
    Site.play(
        1,
        site -> {
          AtomicInteger next = new AtomicInteger();
          overtake(
              site,
              Side.TARGET,
              tx -> {
                String id = "r" + next.getAndIncrement();
                tx.unlink("root", "contains", id);
                tx.delete(id);
              });
        });
  }

  private static boolean isHeld(Site site) {
    return site
        .cluster
        .node(0)
        .gateway()
        .catalog()
        .view()
        .rows(new CatalogTable<>("merging", Job.parser()), "")
        .values()
        .stream()
        .anyMatch(job -> job.getEpoch() != 0);
  }

  private record Overtaken(MergeRequest.Builder request, MergeResult result) {}

  /** Commits the edit to the target every second, and fails if that is refused. */
  private static Overtaken overtake(Site site, Side prefer, Consumer<SimTransaction> edit) {
    site.populate("main", "r", 1000);
    site.branch("main")
        .fork("study")
        .write(tx -> IntStream.range(0, 1000).forEach(i -> tx.set("r" + i, Map.of("flow", -1))));
    site.world.network().setDelay(1, 100);
    Merges merges = new Merges(site);
    var request = merges.request("study", "main").setPieceRecords(2).setPrefer(prefer);
    Promise<MergeResult> merge = site.world.lane().spawn(() -> merges.run(request));
    while (!merge.isDone()) {
      SimTransaction tx = site.branch("main").weak();
      edit.accept(tx);
      ErrorCode error = ClientError.codeOf(tx::commit);
      assertThat(error)
          .as("%s while the merge %s its target", error, isHeld(site) ? "holds" : "does not hold")
          .isNull();
      site.world.sleep(1000);
    }
    return new Overtaken(request, merge.await());
  }
}
