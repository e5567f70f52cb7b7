package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.client.UnavailableException;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.branchgraph.server.Address;
import org.branchgraph.server.Credentials;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SessionTlsTest {
  @Test
  void aSessionTrustsOnlyItsOwnAuthorityAndTheNodesOwnName(@TempDir Path dir) throws IOException {
    int port = Ports.freeFor(1);
    var spec = ClusterSpec.defaults().withNodes(1).withPort(port).withNodeOptions(List.of("--tls"));
    Path stranger = Credentials.issue(dir, List.of(Address.parse("127.0.0.1"))).getFirst();
    try (var cluster = LocalCluster.temporary(spec);
        Database db = cluster.connect()) {
      Branch main = db.branch("main");
      assertThat(main.read("root", false)).isPresent();

      assertRefused(db.config().withCa(Files.readString(stranger.resolve("ca.pem"))), main);
      assertRefused(db.config().withNodes(List.of("localhost:" + port)), main);
      assertRefused(db.config().withCa(""), main);
    }
  }

  /** The handle is made without a call, so that only the session connects. */
  private static void assertRefused(Config config, Branch main) {
    try (Database db = Database.connect(config.withTimeout(Duration.ofSeconds(2)))) {
      assertThatThrownBy(() -> db.branch(main.info()).read("root", false))
          .isInstanceOf(UnavailableException.class);
    }
  }
}
