package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.control.Checks.assertRefused;

import java.util.Map;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Request;
import org.branchgraph.api.Resolve;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.junit.jupiter.api.Test;

class BranchIdentityTest {
  private static final SimSpec SPEC = SimSpec.of(1).withRetention(3000);

  @Test
  void aBranchThatTakesAnothersIdAndNameIsNotTakenForIt() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SPEC);
          SimClient client = cluster.client();
          SimBranch old = client.branch("main").fork("wet");
          Gateway gateway = cluster.node(0).gateway();
          client.deleteBranch("wet");
          while (gateway.catalog().view().branch(old.id()) != null) {
            world.sleep(10_000);
          }
          Branch.Builder row = Branch.newBuilder().setId(old.id()).setName("wet");
          world
              .lane()
              .on(
                  gateway.lane(),
                  () -> {
                    gateway
                        .catalog()
                        .change(gateway.lane().deadline(5000), update -> update.put(row));
                    return Done.DONE;
                  })
              .await();
          SimBranch successor = client.branch("wet");
          long generation = old.info().getGeneration();
          var fork = old.forkRequest();
          var ref = BranchName.newBuilder().setName(old.info().getRef()).build();
          var question =
              Resolve.newBuilder()
                  .setBranch(old.id())
                  .setGeneration(generation)
                  .setAnchor("a")
                  .setId(CommitId.newBuilder().setSent(client.now()));

          assertRefused(ErrorCode.NOT_FOUND, () -> old.weak().get("a"));
          assertRefused(
              ErrorCode.NOT_FOUND,
              () -> old.weak().send(Request.newBuilder().setResolve(question)));
          assertRefused(
              ErrorCode.NOT_FOUND,
              () -> client.call(BranchesGrpc.getForkMethod(), fork.addNames("x").build()));
          assertRefused(
              ErrorCode.NOT_FOUND, () -> client.call(BranchesGrpc.getDeleteBranchMethod(), ref));
          var tx = successor.weak();
          tx.create("a", "T", Map.of());
          assertThat(tx.commit()).isPositive();
        });
  }

  @Test
  void aRequestWithoutAGenerationIsToldToUpgrade() {
    Seeds.run(
        1,
        world -> {
          SimClient client = SimCluster.start(world, SPEC).client();
          BranchInfo bare = client.branch("main").info().toBuilder().clearGeneration().build();
          SimBranch main = client.branch(bare);

          assertThatThrownBy(() -> main.weak().get("root"))
              .hasMessageContaining("upgrade the client");
          assertThatThrownBy(() -> main.fork("wet")).hasMessageContaining("upgrade the client");
        });
  }
}
