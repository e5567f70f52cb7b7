package org.branchgraph.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code branch}, {@code tag}, {@code token} and {@code retire}, on real processes. */
class AdministrationTest {
  private static LocalCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster =
        LocalCluster.temporary(ClusterSpec.defaults().withNodes(4).withPort(Ports.freeFor(4)));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  private static Object[] with(Path config, Object... arguments) {
    return Stream.concat(Stream.of(arguments), Stream.of("--config", config)).toArray();
  }

  private static JsonNode admin(Object... arguments) {
    return Cli.json(with(cluster.clientConfig(), arguments));
  }

  private static String errorOf(Path config, Object... arguments) {
    Cli run = Cli.run(with(config, arguments));
    assertThat(run.exitCode()).isNotZero();
    return run.err();
  }

  @Test
  void forksTagsDeletesAndRestoresBranches() {
    long stamp = admin("tag", "create", "v1").get("stamp").asLong();
    JsonNode forked = admin("branch", "fork", "wet", "dry", "--from", "main", "--at", "v1");
    assertThat(forked.get("forked_at").asLong()).isEqualTo(stamp);
    assertThat(admin("branch", "ttl", "wet", "36h").get("expires").isTextual()).isTrue();
    assertThat(admin("branch", "ttl", "wet", "never").get("expires").isNull()).isTrue();

    admin("branch", "delete", "dry");
    assertThat(admin("branch", "list").findValuesAsText("name"))
        .contains("wet")
        .doesNotContain("dry");
    assertThat(admin("branch", "undelete", "dry").get("parent").asText()).isEqualTo("main");
    assertThat(errorOf(cluster.clientConfig(), "branch", "fork", "dry")).contains("exists already");
    admin("tag", "delete", "v1");

    admin("branch", "fork", "m-1", "m-2", "m-*", "other");
    assertThat(admin("branch", "delete", "m-*").get("names")).hasToString("[\"m-*\"]");
    assertThat(admin("branch", "delete", "m*").get("names")).hasToString("[\"m-1\",\"m-2\"]");
    assertThat(admin("branch", "list").toString()).contains("other", "main").doesNotContain("m-1");
    assertThat(admin("tag", "list").get("tags")).isEmpty();
  }

  @Test
  void givesAccessAndTakesItAway(@TempDir Path dir) throws IOException {
    Path otto = dir.resolve("otto.json");
    String id =
        admin("token", "create", "otto", "--role", "writer", "--out", otto).get("id").asText();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(otto)))
        .isEqualTo("rw-------");
    Cli.json(with(otto, "branch", "fork", "ottos"));
    assertThat(errorOf(otto, "token", "list")).contains("ADMIN");

    admin("branch", "protect", "ottos", "--writers", "olga");
    assertThat(errorOf(otto, "branch", "protect", "ottos", "--writers", ",")).contains("no user");
    assertThat(errorOf(otto, "branch", "protect", "ottos", "--lift=false")).contains("no user");
    assertThat(errorOf(otto, "branch", "delete", "ottos")).contains("protected");
    admin("branch", "protect", "ottos", "--lift");
    Cli.json(with(otto, "branch", "delete", "ottos"));

    admin("token", "revoke", id);
    assertThat(errorOf(otto, "branch", "list")).contains("revoked");
  }

  @Test
  void retiresANodeButKeepsEnoughForTheReplicas() {
    admin("retire", cluster.node(3).name());
    cluster.node(3).kill();

    assertThat(admin("status").get("healthy").asBoolean()).isTrue();
    assertThat(errorOf(cluster.clientConfig(), "retire", cluster.node(2).name()))
        .contains("add a node first");
  }
}
