package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The authority is replaced under running nodes. */
@Timeout(600)
class CertificateReloadTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @TempDir Path dir;

  @Test
  void everyPortShowsTheNewCertificateAndNoCallFails() throws Exception {
    ClusterSpec spec =
        ClusterSpec.defaults().withPort(Ports.freeFor(3)).withNodeOptions(List.of("--tls"));
    try (LocalCluster cluster = LocalCluster.temporary(dir, spec)) {
      List<Long> pids = cluster.nodes().stream().map(LocalNode::pid).toList();
      Config config = Config.load(cluster.clientConfig()).withTimeout(PATIENCE);
      String key = Files.readString(host("node-key.pem"));
      Files.writeString(host("node-key.pem"), key.substring(0, key.length() / 2));
      awaitInLogs(cluster, "Keeping the earlier certificates", 1);
      Files.writeString(host("node-key.pem"), key);

      take(cluster, "add", 1);
      try (Database db = Database.connect(config.withCa(Files.readString(host("ca.pem"))))) {
        Modelers modelers = new Modelers(List.of(db.branch("main")));
        take(cluster, "switch", 2);
        take(cluster, "drop", 3);

        modelers.stopAndCheck();
      }

      assertThat(cluster.nodes()).extracting(LocalNode::pid).isEqualTo(pids);
      var trust =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .trustManager(host("ca.pem").toFile());
      var sockets = ((JdkSslContext) trust.build()).context().getSocketFactory();
      for (int offset : List.of(0, 2, 3)) {
        try (var socket =
            (SSLSocket)
                sockets.createSocket(InetAddress.getLoopbackAddress(), spec.port() + offset)) {
          socket.startHandshake();
        }
      }
      // A node that has never known the old authority gets in.
      cluster.node(0).kill();
      cluster.node(0).start();
      try (Database db = Database.connect(config.withCa(Files.readString(host("ca.pem"))))) {
        assertThat(
                Poll.until(
                    PATIENCE,
                    () ->
                        db.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance())
                            .getHealthy()))
            .isTrue();
      }
    }
  }

  private Path host(String file) {
    return dir.resolve("credentials/hosts/127.0.0.1", file);
  }

  private void take(LocalCluster cluster, String step, int number) throws Exception {
    Cli.json("certs", "--dir", dir.resolve("credentials"), "--replace-authority", step);
    awaitInLogs(cluster, "Reloaded the certificates", number);
  }

  private static void awaitInLogs(LocalCluster cluster, String words, int times) throws Exception {
    for (LocalNode node : cluster.nodes()) {
      while (Files.readAllLines(node.log()).stream().filter(line -> line.contains(words)).count()
          < times) {
        Thread.sleep(200);
      }
    }
  }
}
