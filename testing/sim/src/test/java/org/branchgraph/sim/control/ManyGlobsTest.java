package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.INVALID_ARGUMENT;

import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.api.SnapshotsRequest;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimClient;
import org.junit.jupiter.api.Test;

class ManyGlobsTest {
  private static final int NIGHTS = 5000;

  private static SnapshotsRequest request(String form) {
    return SnapshotsRequest.newBuilder().addAllBranches(names(form)).build();
  }

  private static List<String> names(String form) {
    return IntStream.range(0, NIGHTS).mapToObj(form::formatted).toList();
  }

  @Test
  void globsAreServedIfTheirStartsNarrowTheSearchAndElseRefused() {
    Seeds.run(
        1,
        world -> {
          SimClient client = SimCluster.start(world, SimSpec.of(1)).client();
          client.branch("main").forkMany(names("night-%s-wet"), 0);
          var method = CompareGrpc.getSnapshotsMethod();
          assertThat(client.call(method, request("night-%s-*")).getSnapshotsList())
              .extracting(NamedSnapshot::getName)
              .isEqualTo(names("night-%s-wet"));
          Checks.assertRefused(INVALID_ARGUMENT, () -> client.call(method, request("*-%s-wet")));
        });
  }
}
