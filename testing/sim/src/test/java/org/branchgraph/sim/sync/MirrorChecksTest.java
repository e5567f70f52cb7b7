package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.CatalogMachine;
import org.branchgraph.pump.Inspector;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.control.Admin;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No shard serves a mirror before it has shown that it has the sync which the catalog lists. */
class MirrorChecksTest {
  @ParameterizedTest
  @ValueSource(strings = {"read", "fork", "digest", "sync", "read a fork", "fork a fork", "commit"})
  void theFirstUseOfAMirrorThatLacksASyncIsRefused(String use) {
    Pair.play(
        2,
        RunningCopiesTest.SPREAD,
        pair -> {
          Site lab = pair.target;
          pair.source.populate("main", "r", 40);
          pair.sync(0, "main");
          Graph whole = pair.source.graph("main");
          lab.branch("origin/main").fork("early");
          pair.world.sleep(5000);
          int catalog = lab.cluster.nodes().indexOf(lab.cluster.leaderOf(CatalogMachine.GROUP));
          Runnable first = lab.cluster.node(1 - catalog).host().backUp();
          pair.source.populate("main", "late", 40);
          pair.sync(0, "main");
          lab.branch("origin/main").fork("study").fork("variant");
          Runnable second = lab.cluster.node(catalog).host().backUp();
          lab.cluster.nodes().forEach(SimNode::crash);
          first.run();
          second.run();
          lab.cluster.replication().forgetHistory();
          lab.cluster.nodes().forEach(SimNode::start);
          Pump pump = new Pump(lab.client.remote(), lab.workers);

          assertThatThrownBy(
                  () -> {
                    switch (use) {
                      case "read" -> lab.branch("origin/main").weak().get("late0");
                      case "fork" -> lab.branch("origin/main").fork("next");
                      case "digest" -> lab.digest("origin/main");
                      case "sync" ->
                          pump.sync(
                              pair.source.client.remote(), "lab", List.of("study"), 0, moved -> {});
                      case "read a fork" -> lab.branch("variant").weak().get("late0");
                      case "fork a fork" -> lab.branch("study").fork("next");
                      default ->
                          lab.branch("study").write(tx -> tx.create("late0", "Reach", Map.of()));
                    }
                  })
              .hasMessageContaining("quarantined");

          pair.sync(0, "main");
          assertThat(lab.graph("origin/main")).isEqualTo(pair.source.graph("main"));
          for (String fork : List.of("study", "variant")) {
            assertThatThrownBy(() -> lab.graph(fork)).hasMessageContaining("quarantined");
          }
          assertThat(new Names(lab).graphAt("early", KeptStampTest.keptStamp(lab, "early")))
              .isEqualTo(whole);
          Admin.at(lab.cluster).accept("*");
          assertThat(lab.graph("early")).isEqualTo(whole);
          pair.assertMirrored("main");
          assertThat(lab.graph("study").entities()).containsKey("r0");
        });
  }

  /** The simulation cannot copy a process, so the gateway keeps its memory by running on. */
  @ParameterizedTest
  @ValueSource(strings = {"weak", "strong", "open", "scan", "index", "digest", "fork", "commit"})
  void aGatewayDoesNotTrustAMarkThatItRemembers(String use) {
    Pair.play(
        2,
        RunningCopiesTest.SPREAD,
        pair -> {
          Site lab = pair.target;
          pair.source.populate("main", "r", 40);
          pair.sync(0, "main");
          lab.branch("main").read(tx -> tx.query("CREATE INDEX FOR (r:Reach) ON r.flow"));
          pair.world.sleep(5000);
          SimNode gateway = lab.cluster.leaderOf(CatalogMachine.GROUP);
          SimNode other = lab.cluster.node(1 - lab.cluster.nodes().indexOf(gateway));
          Runnable putBack = other.host().backUp();
          pair.source.populate("main", "late", 80);
          pair.sync(0, "main");
          SimClient client = lab.cluster.client(gateway);
          SimBranch mirror = client.branch("origin/main");
          SimBranch study = mirror.fork("study");
          int lost =
              IntStream.range(40, 80)
                  .filter(
                      i ->
                          lab.cluster
                              .leaderOf(lab.cluster.shardOf(mirror, "late" + i).getId())
                              .equals(other))
                  .findFirst()
                  .orElseThrow();
          String id = "late" + lost;
          Inspector inspector = new Inspector(client.remote(), lab.workers);
          for (int each = 0; each < 8; each++) {
            mirror.read(tx -> tx.get("r0"));
            study.read(tx -> tx.get("r0"));
            inspector.digests(List.of("origin/main"), 0);
          }
          SimTransaction open = mirror.weak();
          open.get("r0");

          putBack.run();
          lab.cluster.replication().forgetHistory();
          other.start();
          pair.world.sleep(3000);

          assertThatThrownBy(
                  () -> {
                    switch (use) {
                      case "weak" -> mirror.weak().get(id);
                      case "strong" -> mirror.strong().get(id);
                      case "open" -> open.get(id);
                      case "scan" -> mirror.weak().scan();
                      case "index" ->
                          mirror.weak().query("MATCH (r:Reach {flow: " + lost + "}) RETURN r");
                      case "digest" -> inspector.digests(List.of("origin/main"), 0);
                      case "fork" -> study.weak().get(id);
                      default -> study.write(tx -> tx.create(id, "Reach", Map.of()));
                    }
                  })
              .hasMessageFindingMatch("quarantined|gone back");
          assertThatThrownBy(() -> lab.graph("study")).hasMessageContaining("quarantined");
          pair.sync(0, "main");
          assertThat(lab.graph("origin/main")).isEqualTo(pair.source.graph("main"));
        });
  }

  @Test
  void aCutOffNodeServesItsPartOfAMirrorThatItHasNotReadYet() {
    Pair.play(
        2,
        RunningCopiesTest.SPREAD,
        pair -> {
          Site lab = pair.target;
          pair.source.populate("main", "r", 40);
          pair.sync(0, "main");
          var mirror = lab.branch("origin/main");
          lab.restartWithClockError(0);
          SimNode node = lab.cluster.leaderOf(lab.cluster.shardOf(mirror, "r0").getId());
          lab.cluster.isolate(List.of(node));
          pair.world.sleep(20_000);

          assertThat(lab.cluster.client(node).branch(mirror).weak().get("r0")).isNotNull();
        });
  }
}
