package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.CommitsGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.LogPage;
import org.branchgraph.api.LogRequest;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A branch that was replaced or deleted answers for no stamp at which its name means another. */
class EndedLayerTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsThatWaitOutACutAreRightOrRefused(boolean rebases) {
    Site.play(
        2,
        site -> {
          site.branch("main").write(tx -> tx.create("dam", "Dam", Map.of("flow", 0)));
          site.branch("main").fork("wet");
          SimNode apart = site.cluster.node(2);
          SimClient near = site.cluster.client(apart).withTimeout(30_000);
          SimBranch old = near.branch("wet");
          site.cluster.isolate(List.of(apart));
          site.world.sleep(6000);
          SimClient far = site.cluster.client(site.cluster.node(0));
          if (rebases) {
            far.branch("main").write(tx -> tx.set("dam", Map.of("height", 1)));
            new Names(site).rebase("wet");
          } else {
            far.deleteBranch("wet");
            far.branch("main").fork("wet");
          }
          long stamp = far.branch("wet").write(tx -> tx.set("dam", Map.of("flow", 7)));
          LogRequest log = Commits.of("wet").setUntil(stamp).build();
          List<Runnable> reads =
              List.of(
                  () -> assertThat(old.at(stamp).number("dam", "flow")).isEqualTo(7),
                  () ->
                      assertThat(old.at(stamp).query("MATCH (d:Dam) RETURN sum(d.flow)"))
                          .containsExactly(List.of(7L)),
                  () ->
                      assertThat(near.call(CommitsGrpc.getLogMethod(), log).getCommitsList())
                          .extracting(CommitInfo::getStamp)
                          .contains(stamp));

          List<Promise<Done>> asked =
              reads.stream()
                  .map(
                      read ->
                          site.world.start(
                              () -> assertThat(codeOf(read)).isIn(null, ErrorCode.NOT_FOUND)))
                  .toList();
          site.world.sleep(2000);
          site.world.network().heal();

          Promise.awaitAll(asked);
        });
  }

  @Test
  void aStrongReadersStampDoesNotPassTheHandover() {
    Seeds.run(
        3,
        world -> {
          SimSpec spec = SimSpec.of(3).withShards(1, 1).withRules(rules -> rules.setBalance(false));
          Site site = new Site(world, spec);
          Names names = new Names(site);
          site.branch("main").write(tx -> tx.create("dam", "Dam", Map.of("flow", 1)));
          SimBranch wet = site.branch("main").fork("wet");
          site.cluster.splitAt(Keys.firstPosition(wet.id()) + (1L << 31));
          site.cluster.awaitHealthy();
          SimTransaction reader = site.client.withStampsOnDemand(true).branch(wet).strong();
          assertThat(reader.number("dam", "flow")).isOne();
          names.setFlow("main", "root", 1);
          names.rebase("wet");
          long changed = names.setFlow("wet", "dam", 2);
          names.setFlow("wet", "root", 2);

          assertThat(codeOf(() -> assertThat(reader.snapshot()).isLessThan(changed)))
              .isIn(null, ErrorCode.NOT_FOUND, ErrorCode.CONFLICT);
        });
  }

  @Test
  void aFollowerByNameMissesNoCommitAfterARebase() {
    Site.play(
        3,
        site -> {
          Names names = new Names(site);
          long start = site.branch("main").fork("wet").latestStamp();
          List<Long> seen = new ArrayList<>();
          List<Long> made = new ArrayList<>();
          Promise<Done> rebasing =
              site.world.start(
                  () -> {
                    for (int flow = 0; flow < 6; flow++) {
                      site.world.sleep(700);
                      names.rebase("wet");
                      made.add(names.setFlow("wet", "root", flow));
                    }
                  });

          LogRequest rest = Commits.of("wet").setSince(start).setFollow(true).build();
          while (!rebasing.isDone() || rest.getSince() < made.getLast()) {
            LogPage page = new Commits(site).page(rest);
            page.getCommitsList().forEach(commit -> seen.add(commit.getStamp()));
            rest = page.getRest();
          }

          assertThat(seen).containsAll(made).doesNotHaveDuplicates();
        });
  }
}
