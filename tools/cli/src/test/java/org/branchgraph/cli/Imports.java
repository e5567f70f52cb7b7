package org.branchgraph.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.client.Isolation.STRONG;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A real node with a fresh branch for each test, and ways to act at chosen points of an import. */
abstract class Imports {
  private static LocalCluster cluster;
  private static Database db;
  Branch branch;
  @TempDir Path dir;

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

  @BeforeEach
  void takeEmptyBranch() {
    branch = db.branch("main").fork(UUID.randomUUID().toString());
  }

  Path file(String text) {
    return assertDoesNotThrow(
        () -> Files.writeString(Files.createTempFile(dir, "rows", ".csv"), text));
  }

  /** Each argument may hold several words. */
  Cli run(Object... command) {
    return runWith(_ -> {}, command);
  }

  /** The command waits while the listener hears of its progress. */
  Cli runWith(Consumer<String> listener, Object... command) {
    var out = new StringWriter();
    var err =
        new StringWriter() {
          @Override
          public void write(String text, int from, int length) {
            super.write(text, from, length);
            listener.accept(text);
          }
        };
    String[] words =
        Stream.concat(
                Stream.of(command),
                Stream.of("--json --branch", branch, "--config", cluster.clientConfig()))
            .flatMap(
                each ->
                    each instanceof String text
                        ? Stream.of(text.split(" "))
                        : Stream.of(each.toString()))
            .toArray(String[]::new);
    int code = Main.run(new PrintWriter(out), new PrintWriter(err), words);
    return new Cli(code, out.toString(), err.toString());
  }

  Cli untilItWaits(Object... command) {
    return runWith(
        line -> {
          if (line.startsWith("waiting for")) {
            throw new CancellationException();
          }
        },
        command);
  }

  JsonNode succeed(Object... command) {
    return documentOf(run(command));
  }

  static JsonNode documentOf(Cli command) {
    assertThat(command.exitCode()).as(command.err()).isZero();
    return command.document();
  }

  /** The size of the node's files of content. */
  static long contentBytes() {
    Path folder = cluster.clientConfig().resolveSibling("node-0/data/store");
    return Stream.of(requireNonNull(folder.toFile().listFiles()))
        .filter(file -> file.getName().startsWith("content-"))
        .mapToLong(File::length)
        .sum();
  }

  List<Link> linksFrom(String id) {
    return branch.run(STRONG, tx -> tx.linksFrom(id).toList());
  }

  Optional<Entity> entity(String id) {
    return branch.run(STRONG, tx -> tx.get(id));
  }
}
