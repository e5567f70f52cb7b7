package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.control.Checks.assertRefused;
import static org.branchgraph.sim.control.Checks.awaitSettled;
import static org.branchgraph.sim.control.Checks.node;

import java.util.Comparator;
import java.util.List;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.RevokeTokenRequest;
import org.branchgraph.api.TokenInfo;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimClient;
import org.junit.jupiter.api.Test;

/** A cluster large enough for the catalog and the surveys to go through relays. */
class RelayTest {
  private static final int NODES = 70;

  @Test
  void theCatalogReachesEveryNodeWhenARelayDies() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(NODES).withLanes(1));
          List<SimNode> inOrder =
              cluster.nodes().stream().sorted(Comparator.comparing(SimNode::address)).toList();
          CreateTokenRequest request = CreateTokenRequest.newBuilder().setUser("rita").build();
          TokenInfo token = cluster.client().call(TokensGrpc.getCreateTokenMethod(), request);
          world.sleep(35_000);

          inOrder.getFirst().crash();
          world.sleep(3000);
          RevokeTokenRequest revoke = RevokeTokenRequest.newBuilder().setId(token.getId()).build();
          assertThatThrownBy(() -> cluster.client().call(TokensGrpc.getRevokeTokenMethod(), revoke))
              .hasMessageContaining("may still accept it: " + inOrder.getFirst().name() + ".");
          world.sleep(500);

          for (SimNode node : inOrder.subList(1, NODES)) {
            SimClient client = new SimClient(world, List.of(node), token.getSecret());
            assertRefused(ErrorCode.DENIED, () -> client.branch("main"));
          }
          awaitSettled(
              cluster, status -> node(status, inOrder.getFirst().name()).getReplicas() == 0);
        });
  }
}
