package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.List;
import org.branchgraph.api.Revival;
import org.branchgraph.api.TokenRole;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.SimUser;
import org.junit.jupiter.api.Test;

class RevokedReviverTest {
  @Test
  void anAdminWhoseRevocationIsOnlyInTheSurvivorsLogCannotReviveTheCatalog() {
    Seeds.run(
        3,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          SimNode leader = cluster.leaderOf(0);
          SimNode survivor = cluster.bystander();
          List<SimNode> lost = cluster.nodes().stream().filter(n -> !n.equals(survivor)).toList();
          SimUser otto = SimUser.create(cluster.client(leader), "otto", TokenRole.ADMIN);
          world.sleep(1000);
          lost.stream().filter(node -> !node.equals(leader)).forEach(SimNode::crash);
          // The survivor logs the revocation, and cannot know whether it is committed.
          leader.host().setDiskStuck(true);
          world.start(() -> codeOf(otto::revoke));
          world.sleep(1000);
          leader.crash();
          world.sleep(5000);
          assertThat(otto.isRevokedOn(survivor)).isFalse();

          assertThatThrownBy(() -> new Admin(otto.via(List.of(survivor))).revive(lost))
              .hasMessageContaining("has been revoked");

          assertThat(Admin.at(cluster, survivor).revive(lost).getRevivalsList())
              .extracting(Revival::getShard)
              .contains(0);
        });
  }
}
