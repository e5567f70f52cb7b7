package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.nio.file.Path;
import java.util.Map;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands that meet a branch which has been rebased, against a real node. */
class RebasedBranchCommandsTest {
  private static LocalCluster cluster;
  private static Database db;

  @BeforeAll
  static void start() {
    cluster =
        LocalCluster.temporary(ClusterSpec.defaults().withNodes(1).withPort(Ports.freeFor(1)));
    db = cluster.connect();
  }

  @AfterAll
  static void stop() {
    db.close();
    cluster.close();
  }

  @Test
  void anExportInPartsGoesOn(@TempDir Path dir) {
    db.branch("main").fork("moving").tag("then");
    succeed("export", "--branch", "moving", "--at", "then", "--out", dir, "--part", "1/2");
    succeed("rebase", "moving");

    succeed("export", "--branch", "moving", "--at", "then", "--out", dir, "--part", "2/2");
  }

  @Test
  void aGlobRebasesAForkAfterItsParentThoughThatWasRebasedAlone() {
    Branch main = db.branch("main");
    main.fork("wet").fork("wet-high");
    succeed("rebase", "wet");
    main.query("CREATE (:Reach)", Map.of()).close();

    succeed("rebase", "wet*");

    assertThat(db.branch("wet-high").digest().digest()).isEqualTo(main.digest().digest());
  }

  private static void succeed(Object... args) {
    Cli run = Cli.run(ObjectArrays.concat(args, "--config=" + cluster.clientConfig()));
    assertThat(run.exitCode()).as(run.err()).isZero();
  }
}
