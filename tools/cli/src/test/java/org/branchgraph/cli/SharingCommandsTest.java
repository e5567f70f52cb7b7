package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.DeniedException;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.QuotaExceededException;
import org.branchgraph.client.Transaction;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What an admin of many users does, through the commands. */
@Timeout(300)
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

  @Test
  void aQuotaStopsForksAndThenWritesUntilBranchesAreDeleted() {
    json("quota", "set", "olga", "--branches", 2, "--bytes", "100KiB");
    try (Database olga = user("olga", "writer")) {
      Branch main = olga.branch("main");
      List<Branch> own = main.forkMany(List.of("olga-large", "olga-small"));
      assertThatThrownBy(() -> main.fork("third")).isInstanceOf(QuotaExceededException.class);

      byte[] noise = new byte[1 << 20];
      new Random(1).nextBytes(noise);
      setContent(own.getFirst(), noise);
      await(() -> !setContent(own.getLast(), new byte[1]));
      assertThat(run("quota", "list").out()).containsPattern("olga +2 +2 ");

      json("branch", "delete", "olga-l*");
      await(() -> setContent(own.getLast(), new byte[1]));
      assertThat(main.fork("third").name()).isEqualTo("third");
    }
  }

  @Test
  void retentionIsChangedForTheClusterAndForOneBranch() {
    json("retention", "48h");
    assertThat(run("status").out()).contains("retention 2d");
    assertThat(json("branch", "retention", "main", "30d").get("retention").asText())
        .isEqualTo("30d");
    assertThat(run("branch", "retention", "main", "1h").err()).contains("shorter");
    assertThat(json("branch", "retention", "main", "default").get("retention").isNull()).isTrue();
  }

  private static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(500));
    }
  }

  /** False if the quota refuses it. */
  private static boolean setContent(Branch branch, byte[] content) {
    try (Transaction tx = branch.transaction(Isolation.WEAK)) {
      tx.setContent("root", ByteString.copyFrom(content));
      return tx.commit() > 0;
    } catch (QuotaExceededException refused) {
      return false;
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
