package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Predicate;
import org.branchgraph.api.AlterBranchRequest;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.transaction.StagedCommit;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimClient;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A node has missed a branch's expiry, which a client has seen through another. */
class ExpiredBranchTest {
  @Test
  void oneThatHasLeftTheListTakesNoCommit() {
    play(client -> client.branches().size() == 1);
  }

  @Test
  void norDoesOneWhoseNameIsNotFound() {
    play(client -> ClientError.codeOf(() -> client.branch("wet")) == ErrorCode.NOT_FOUND);
  }

  private static void play(Predicate<SimClient> seesItGone) {
    Site.play(
        3,
        site -> {
          int layer = site.branch("main").fork("wet").id();
          site.client.call(
              BranchesGrpc.getAlterBranchMethod(),
              AlterBranchRequest.newBuilder().setName("wet").setTtlMillis(2000).build());
          while (!seesItGone.test(site.client)) {
            site.world.sleep(1);
          }

          assertThat(commitUnasked(site, layer))
              .as("the refusal")
              .isNotNull()
              .returns(Failure.Kind.NOT_FOUND, Failure::kind);
        });
  }

  /** As a node with an old catalog would. */
  private static @Nullable Failure commitUnasked(Site site, int layer) {
    Gateway gateway = site.cluster.node(0).gateway();
    return site.world
        .lane()
        .on(
            gateway.lane(),
            () -> {
              try (StagedCommit commit = gateway.transactions().stage(layer, false)) {
                commit.write(Records.of(Keys.prop("root", "flow"), Props.toValue(1)));
                return commit.commit(0);
              }
            })
        .settle();
  }
}
