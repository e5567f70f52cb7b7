package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What `usage` and `slow` say after a real node has stopped, and started with other lanes. */
class UsageAfterRestartTest {
  /** Takes far over the 10 ms from which a request counts as slow, on any machine. */
  private static final String SLOW = "UNWIND range(1, 3000000) AS i RETURN sum(size(toString(i)))";

  @TempDir Path home;

  @AfterEach
  void stop() {
    LocalCluster.open(home).cutPower();
  }

  @Test
  void bothOutlastRestartsAndSlowCanBeNarrowed() {
    int port = Ports.freeFor(1);
    Cli.json("up", "--dir", home, "--nodes=1", "--port=" + port, "--node-option=--lanes=4");
    for (int i = 0; i < 3; i++) {
      run("put", "gauge/" + i, "level=2.5");
    }
    run("query", SLOW);

    for (int lanes : new int[] {2, 5}) {
      Cli.json("down", "--dir", home);
      Cli.json("up", "--dir", home, "--node-option=--lanes=" + lanes);

      assertThat(run("usage").at("/users/0/commits").asLong()).isEqualTo(3);
      assertThat(run("slow", "--kind=Query", "--user=admin").get("slowest"))
          .extracting(request -> request.get("query").asText())
          .containsExactly(SLOW);
    }
    assertThat(run("slow", "--user=olga").get("slowest")).isEmpty();
    assertThat(run("slow", "--until=6h").get("slowest")).isEmpty();
  }

  private JsonNode run(String... command) {
    List<Object> arguments = new ArrayList<>(List.of(command));
    arguments.add("--config=" + home.resolve("client.json"));
    return Cli.json(arguments.toArray());
  }
}
