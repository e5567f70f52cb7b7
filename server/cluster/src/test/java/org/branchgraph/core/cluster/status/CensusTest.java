package org.branchgraph.core.cluster.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.branchgraph.core.cluster.NodeReport;
import org.junit.jupiter.api.Test;

class CensusTest {
  @Test
  void aReadThroughEachNodeDoesNotMakeALargeClusterBusy() {
    assertThat(isBusyWithOneShardAtWork(600, 720, 0)).isFalse();
  }

  @Test
  void oneShardWithRealWorkDoes() {
    assertThat(isBusyWithOneShardAtWork(3, 720, 0)).isTrue();
    assertThat(isBusyWithOneShardAtWork(600, 360, 360)).isTrue();
    assertThat(isBusyWithOneShardAtWork(600, 5000, 0)).isTrue();
  }

  @Test
  void theReadsOfASyncAreExcusedOnlyWithoutCommits() {
    assertThat(Census.areBusy(oneShardAtWork(12, 400, 0), 100)).isFalse();
    assertThat(Census.areBusy(oneShardAtWork(12, 400, 100), 100)).isTrue();
    assertThat(Census.areBusy(oneShardAtWork(12, 4000, 0), 100)).isTrue();
  }

  private static boolean isBusyWithOneShardAtWork(int nodes, int reads, int commits) {
    return Census.areBusy(oneShardAtWork(nodes, reads, commits));
  }

  private static List<NodeReport> oneShardAtWork(int nodes, int reads, int commits) {
    NodeReport.Builder leader = NodeReport.newBuilder();
    leader.addReplicasBuilder().setTerm(1).setReadsPerSecond(reads).setCommitsPerSecond(commits);
    List<NodeReport> reports =
        new ArrayList<>(Collections.nCopies(nodes - 1, NodeReport.getDefaultInstance()));
    reports.add(leader.build());
    return reports;
  }
}
