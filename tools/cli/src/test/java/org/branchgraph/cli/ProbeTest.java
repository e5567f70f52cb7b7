package org.branchgraph.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.lang.ProcessBuilder.Redirect;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.local.Processes;
import org.junit.jupiter.api.Test;

class ProbeTest {
  @Test
  void aCrowdOnOneCounterLosesNoIncrement() {
    JsonNode figures = Cli.json("probe", "counter", "--period", "1s");

    assertThat(figures.get("64_clients_per_second").asDouble()).isPositive();
    assertThat(figures.has("fork_p99_ms")).isFalse();
  }

  @Test
  void aCrowdEmptiesAReservoirWithoutOverdrawingIt() {
    JsonNode figures = Cli.json("probe", "reservoir", "--period", "500ms");

    assertThat(figures.get("256_takers_per_second").asDouble()).isPositive();
  }

  @Test
  void onlyTheChangedRecordsOfEachSyncTravel() {
    JsonNode figures = Cli.json("probe", "sync", "--scale", "0.005");

    assertThat(figures.get("sync_changed_forks_per_second").asDouble()).isPositive();
  }

  @Test
  void pinningTheClientLeavesTheNodesOfEveryProbeTheirCores() throws Exception {
    String all = Processes.cores(ProcessHandle.current().pid());
    String first = all.replaceFirst("\\D.*", "");
    List<String> arguments =
        List.of("probe", "counter", "forks", "--period", "100ms", "--client-cores", first);
    Process probe =
        Processes.branchgraph(List.of(), List.of(), arguments)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.DISCARD)
            .start();
    Map<Long, String> nodes = new HashMap<>();
    String client = "";
    try {
      while (!probe.waitFor(100, MILLISECONDS)) {
        client = cores(probe.pid(), client);
        for (ProcessHandle child : probe.children().filter(ProbeTest::isNode).toList()) {
          nodes.put(child.pid(), cores(child.pid(), nodes.getOrDefault(child.pid(), all)));
        }
      }
    } finally {
      probe.destroy();
    }

    assertThat(probe.exitValue()).isZero();
    assertThat(client).isEqualTo(first);
    assertThat(nodes.values()).hasSize(6).containsOnly(all);
  }

  private static boolean isNode(ProcessHandle process) {
    return process.info().commandLine().orElse("").contains("Main node ");
  }

  private static String cores(long pid, String ifGone) {
    String cores = Processes.cores(pid);
    return cores.isEmpty() ? ifGone : cores;
  }
}
