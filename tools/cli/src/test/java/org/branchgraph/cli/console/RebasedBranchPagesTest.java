package org.branchgraph.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.Map;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.branchgraph.server.Address;
import org.junit.jupiter.api.Test;

/** The console's pages on the past of a rebased branch. */
class RebasedBranchPagesTest {
  @Test
  void aTagFromBeforeTheRebaseShowsWhatTheBranchHadThen() {
    ClusterSpec spec = ClusterSpec.defaults().withNodes(1).withReplicas(1);
    try (Browser browser = new Browser();
        LocalCluster cluster = LocalCluster.temporary(spec.withPort(Ports.freeFor(1)));
        Database db = cluster.connect()) {
      Branch wet = db.branch("main").fork("wet");
      wet.query("CREATE (:Dam {`~id`: 'dam', name: 'Grimsel', river: 'Aare'})", Map.of()).close();
      wet.tag("v1");
      wet.query("MATCH (d:Dam) DETACH DELETE d", Map.of()).close();
      wet.rebase(0, MergeRequest.Side.NEITHER);
      browser.signIn(Address.parse(cluster.node(0).address()).forBrowsers(), db.config().token());
      browser.click("a[href='#query']");

      browser.visit(
          "query?branch=wet&at=v1&text=" + URLEncoder.encode("MATCH (d:Dam) RETURN d.name", UTF_8));
      browser.awaitText("Grimsel");
      browser.visit("entity?branch=wet&at=v1&id=dam");
      browser.awaitText("Aare");
    }
  }
}
