package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.client.ClientError.codeOf;

import java.util.List;
import org.branchgraph.api.AcceptBranchesRequest;
import org.branchgraph.api.BeginChangeRequest;
import org.branchgraph.api.ChangesGrpc;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.SetQuotaRequest;
import org.branchgraph.api.SetRetentionRequest;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.api.Ticket;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A setting that was held up on its way does not undo one that was made after it. */
class LateSettingsTest {
  private static final long DAY_MILLIS = 86_400_000;

  @ParameterizedTest
  @ValueSource(strings = {"", "main"})
  void aLateRetentionIsRefusedEvenIfTheLaterOneChangedNothing(String branch) {
    Seeds.run(
        1,
        world -> {
          SimClient admin = SimCluster.start(world, SimSpec.of(1)).client();
          var method = SettingsGrpc.getSetRetentionMethod();
          var month = SetRetentionRequest.newBuilder().setBranch(branch).setMillis(30 * DAY_MILLIS);
          for (int id = 1; id <= 2; id++) {
            var late =
                month.clone().setMillis(2 * DAY_MILLIS).setRequestId(id).setTicket(ticket(admin));
            admin.call(method, month.setTicket(ticket(admin)).build());
            assertThat(codeOf(() -> admin.call(method, late.build())))
                .isEqualTo(ErrorCode.CONFLICT);
          }
        });
  }

  @Test
  void aLateQuotaIsRefused() {
    Seeds.run(
        1,
        world -> {
          SimClient admin = SimCluster.start(world, SimSpec.of(1)).client();
          var method = SettingsGrpc.getSetQuotaMethod();
          var late =
              SetQuotaRequest.newBuilder().setBranches(1).setRequestId(1).setTicket(ticket(admin));
          admin.call(method, SetQuotaRequest.newBuilder().setBranches(500).build());
          assertThat(codeOf(() -> admin.call(method, late.build()))).isEqualTo(ErrorCode.CONFLICT);
          admin.call(method, late.setTicket(ticket(admin)).build());
        });
  }

  @Test
  void aLateAcceptanceDoesNotEndALaterQuarantine() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = Outages.filled(world, 3);
          SimClient admin = cluster.client(cluster.node(0));
          var method = ClusterGrpc.getAcceptBranchesMethod();
          var late =
              AcceptBranchesRequest.newBuilder()
                  .addBranches("*")
                  .setRequestId(1)
                  .setTicket(ticket(admin));
          List<SimNode> lost = cluster.nodes().subList(1, 3);
          lost.forEach(SimNode::crash);
          world.sleep(5000);
          new Admin(admin).revive(lost);
          assertThat(codeOf(() -> admin.call(method, late.build()))).isEqualTo(ErrorCode.CONFLICT);
          admin.call(method, late.setTicket(ticket(admin)).build());
          assertThat(Checks.entities(admin.branch("main"))).isEqualTo(31);
        });
  }

  private static Ticket ticket(SimClient client) {
    return client.call(ChangesGrpc.getBeginChangeMethod(), BeginChangeRequest.getDefaultInstance());
  }
}
