package org.branchgraph.core.collector.fence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.branchgraph.core.catalog.NodeRow;
import org.junit.jupiter.api.Test;

class WorkerOrderTest {
  private static final int NODES_PER_HOST = 5;

  private final Map<String, FenceReport> reports = new TreeMap<>();
  private final Map<String, NodeRow> rows = new HashMap<>();
  private final Map<String, Integer> noiseGrades = new HashMap<>();

  @Test
  void quietestMachineIsSparedIfItLeadsAHotFork() {
    addHost("leads", 0, 1700, true);
    addHost("follows", 1, 1700, false);
    addHost("noisy", 4, 0, false);
    addHost("idle", 1, 0, false);
    assertThat(hostsOfFirst(2)).containsExactly("idle", "follows");
  }

  @Test
  void likeMachinesGetOneWorkerEachBeforeAnyGetsTwo() {
    addHost("a", 0, 0, false);
    addHost("b", 1, 0, false);
    addHost("c", 1, 0, false);
    assertThat(hostsOfFirst(3)).containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void quietMachineGetsTwoBeforeAVeryNoisyOneGetsAny() {
    addHost("quiet", 0, 0, false);
    addHost("noisy", 5, 0, false);
    assertThat(hostsOfFirst(2)).containsExactly("quiet", "quiet");
  }

  @Test
  void busyNodesComeLastAndNoneIsLeftOut() {
    addHost("leads", 0, 1700, true);
    addHost("noisy", 9, 0, false);
    reports.put("unlisted:0", FenceReport.getDefaultInstance());
    assertThat(order()).containsExactlyInAnyOrderElementsOf(reports.keySet()).endsWith("leads:0");
  }

  /** Its first node applies the commits. */
  private void addHost(String host, int noiseGrade, long commits, boolean leads) {
    noiseGrades.put(host, noiseGrade);
    for (int i = 0; i < NODES_PER_HOST; i++) {
      rows.put(host + ":" + i, NodeRow.newBuilder().setHost(host).build());
      reports.put(host + ":" + i, FenceReport.getDefaultInstance());
    }
    reports.put(
        host + ":0",
        FenceReport.newBuilder().setCommitsPerSecond(commits).setServesMany(leads).build());
  }

  private List<String> order() {
    return WorkerOrder.quietFirst(reports, rows, row -> noiseGrades.getOrDefault(row.getHost(), 0));
  }

  private List<String> hostsOfFirst(int workers) {
    return order().stream().limit(workers).map(node -> node.split(":", -1)[0]).toList();
  }
}
