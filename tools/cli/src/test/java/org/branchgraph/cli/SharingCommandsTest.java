package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import java.nio.file.Path;
import java.util.List;
import org.branchgraph.client.Database;
import org.branchgraph.client.DeniedException;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an admin of many users does, through the commands. */
class SharingCommandsTest {
  @TempDir static Path dir;
  private static LocalCluster cluster;

  @BeforeAll
  static void start() {
    cluster =
        LocalCluster.temporary(
            dir.resolve("cluster"), ClusterSpec.defaults().withNodes(1).withPort(Ports.freeFor(1)));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aReaderIsFoundAndCancelled() {
    try (Database hog = user("hog", "reader");
        Transaction tx = hog.branch("main").transaction(Isolation.STRONG)) {
      tx.get("root");

      JsonNode found = json("activity", "--user", "hog").at("/activities/0");
      assertThat(found.get("branch").asText()).isEqualTo("main");
      json("cancel", found.get("id").asText());

      assertThatThrownBy(() -> tx.get("dam")).isInstanceOf(DeniedException.class);
      assertThat(run("cancel", found.get("id").asText()).err()).contains("is not running");
      for (JsonNode users : List.of(json("usage", "--since", "1h"), json("status", "--top", 9))) {
        assertThat(users.get("users"))
            .anyMatch(
                each ->
                    each.get("user").asText().equals("hog")
                        && each.get("cpu_seconds").asDouble() > 0);
      }
      assertThat(json("slow").has("slowest")).isTrue();
    }
  }

  private static Database user(String name, String role) {
    json("token", "create", name, "--role", role, "--out", dir.resolve(name + ".json"));
    return Database.connect(dir.resolve(name + ".json"));
  }

  private static JsonNode json(Object... arguments) {
    return Cli.json(onCluster(arguments));
  }

  private static Cli run(Object... arguments) {
    return Cli.run(onCluster(arguments));
  }

  private static Object[] onCluster(Object... arguments) {
    return ObjectArrays.concat(arguments, (Object) ("--config=" + cluster.clientConfig()));
  }
}
