package org.branchgraph.cli;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.client.Config;
import org.branchgraph.local.Poll;
import org.branchgraph.local.Ports;
import org.branchgraph.testing.FairTime;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows docs/guide/operations.md from the packed archive. The machines' names lead to loopback,
 * but are not spelled that way, so everything runs over TLS.
 */
class ArchiveIT {
  private static final String BRANCHGRAPH = "opt/bin/branchgraph ";

  /** The default timeout of one call, here for the whole command. */
  private static final Duration COMMAND_TIME = Duration.ofSeconds(10);

  private final int port = Ports.freeFor(3);
  private final List<Process> nodes = new ArrayList<>();
  @TempDir Path dir;

  @AfterEach
  void killWhatIsLeft() {
    nodes.forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void takesBareMachinesToAServingCluster() throws Exception {
    Files.writeString(dir.resolve("hosts"), "127.0.0.1 db0.test db1.test db2.test\n");
    Files.copy(Path.of(System.getProperty("archive")), dir.resolve("server.tar.gz"));
    succeed("mkdir opt && tar -xf server.tar.gz -C opt --strip-components=1");
    assertThat(dir.resolve("opt/LICENSE")).content().contains("Apache License");
    assertThat(dir.resolve("opt/docs/guide/operations.md")).exists();
    String seeds = String.join(",", address(0), address(1), address(2));
    succeed(BRANCHGRAPH + "certs --dir secrets " + seeds);
    for (int i = 0; i < 3; i++) {
      String node = "node --dir data%d --credentials secrets/hosts/db%1$d.test".formatted(i);
      String joining = " --listen %s --seeds %s --founders 3".formatted(address(i), seeds);
      nodes.add(shell("exec " + BRANCHGRAPH + node + joining + " >log" + i + " 2>&1").start());
    }
    assertThat(Poll.until(Duration.ofMinutes(3), this::isHealthy)).isTrue();
    succeedInTime("LC_ALL= LANG=xx_XX.UTF-8 " + BRANCHGRAPH + "put réach/1 --type Reach flow=3.5");

    assertThat(run(BRANCHGRAPH + "put $(printf 'M\\374hle')").exitCode()).isEqualTo(2);
    succeedInTime(BRANCHGRAPH + "put M\uFFFDhle");
    assertThat(run(BRANCHGRAPH + "get root >/dev/full").exitCode()).isOne();

    String token = Config.load(dir.resolve("secrets/client.json")).token();
    assertThat(fetch("/health", "")).contains("serving");
    assertThat(fetch("/metrics", "guess")).doesNotContain("branchgraph_");
    assertThat(fetch("/metrics", token)).contains("branchgraph_ready 1");

    assertThat(
            run(BRANCHGRAPH
                    + "node --dir data0 --credentials secrets/hosts/db0.test"
                    + " --listen "
                    + address(0)
                    + " --seeds "
                    + seeds)
                .err())
        .contains("another node is running");

    nodes.getFirst().destroy();
    assertThat(nodes.getFirst().waitFor(2, MINUTES)).isTrue();
    assertThat(nodes.getFirst().exitValue()).isZero();
    assertThat(succeedInTime(BRANCHGRAPH + "get réach/1")).contains("réach/1", "3.5");
  }

  private String address(int node) {
    return "db" + node + ".test:" + (port + 10 * node);
  }

  private boolean isHealthy() {
    JsonNode status = run(BRANCHGRAPH + "status --json").document();
    return status.path("healthy").asBoolean();
  }

  private String fetch(String path, String token) {
    String host = "db0.test:" + (port + 2);
    return succeed(
        "curl -sS --noproxy '*' --cacert secrets/authority/ca.pem --resolve %s:127.0.0.1"
                .formatted(host)
            + " -H 'Authorization: Bearer %s' https://%s%s".formatted(token, host, path));
  }

  private String succeedInTime(String command) {
    return FairTime.within(COMMAND_TIME, () -> succeed(command + " --timeout 5m"));
  }

  private String succeed(String script) {
    Cli run = run(script);
    assertThat(run.exitCode()).as(run.err()).isZero();
    return run.out();
  }

  private Cli run(String script) {
    Path out = dir.resolve("out");
    Path err = dir.resolve("err");
    try {
      // Through a file, so that this JVM's locale has no say in the script's bytes.
      Files.writeString(dir.resolve("script"), script);
      Process process =
          shell(". ./script").redirectOutput(out.toFile()).redirectError(err.toFile()).start();
      int code = process.onExit().join().exitValue();
      return new Cli(code, Files.readString(out), Files.readString(err));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ProcessBuilder shell(String script) {
    ProcessBuilder shell = new ProcessBuilder("sh", "-c", script).directory(dir.toFile());
    shell.environment().put("BRANCHGRAPH_CONFIG", "secrets/client.json");
    shell.environment().put("BRANCHGRAPH_JAVA_OPTS", "-Xmx512m -Djdk.net.hosts.file=hosts");
    return shell;
  }
}
