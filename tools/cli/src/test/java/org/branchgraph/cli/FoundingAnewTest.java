package org.branchgraph.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.LocalNode;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The same {@code up --founders} again, once its cluster's folder is gone. */
class FoundingAnewTest {
  private static final String HOST = "127.0.0.1";

  private final int port = Ports.freeFor(1);
  @TempDir Path home;

  @BeforeEach
  void makeCertificates() {
    Cli.json("certs", "--dir", home.resolve("secrets"), HOST);
  }

  @AfterEach
  void killWhatIsLeft() {
    for (String folder : new String[] {"first", "second"}) {
      if (LocalCluster.specOf(home.resolve(folder)).isPresent()) {
        LocalCluster.open(home.resolve(folder)).nodes().forEach(LocalNode::kill);
      }
    }
  }

  @Test
  void upFoundsAClusterOrSoonSaysWhyNot() throws Exception {
    Cli first = up("first");
    assertThat(first.exitCode()).as(first.err()).isZero();
    Cli.json("down", "--dir", home.resolve("first"));

    CompletableFuture<Cli> again = Background.supply(() -> up("second"));

    Cli second = again.get(30, SECONDS);
    assertThat(second.exitCode() == 0 || second.err().contains("founds no other"))
        .as(second.err())
        .isTrue();
  }

  private Cli up(String folder) {
    return Cli.run(
        "up",
        "--dir=" + home.resolve(folder),
        "--nodes=1",
        "--replicas=1",
        "--founders=1",
        "--port=" + port,
        "--address=" + HOST,
        "--seeds=" + HOST + ":" + port,
        "--credentials=" + home.resolve("secrets"),
        "--node-option=--notes-dir=" + home.resolve("notes"));
  }
}
