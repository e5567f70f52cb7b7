package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.control.Checks.assertRefused;

import java.time.Duration;
import java.util.List;
import org.branchgraph.api.AlterBranchRequest;
import org.branchgraph.api.BeginChangeRequest;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ChangeFields;
import org.branchgraph.api.ChangesGrpc;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.ForkRequest;
import org.branchgraph.api.ResolveChangeRequest;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.api.RevokeTokenRequest;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.api.Tag;
import org.branchgraph.api.Ticket;
import org.branchgraph.api.TokenInfo;
import org.branchgraph.api.TokenRole;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.core.catalog.ChangeReceipts;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** What the random histories of {@code LateCopies} do not reach. */
class ChangesTest {
  private static Ticket ticket(SimClient client) {
    return client.call(ChangesGrpc.getBeginChangeMethod(), BeginChangeRequest.getDefaultInstance());
  }

  private static CreateTokenRequest writer(String user) {
    return CreateTokenRequest.newBuilder().setUser(user).setRole(TokenRole.WRITER).build();
  }

  private static SimClient as(SimCluster cluster, String user) {
    TokenInfo token = cluster.client().call(TokensGrpc.getCreateTokenMethod(), writer(user));
    return new SimClient(cluster.world(), cluster.nodes(), token.getSecret());
  }

  @Test
  void aReceiptLastsAnHourAndItsTicketEndsWithIt() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(1));
          SimClient client = cluster.client();
          Ticket ticket = ticket(client);
          ForkRequest fork =
              ChangeFields.with(
                  client.branch("main").forkRequest().addNames("wet").build(), 7, ticket);
          var question =
              ResolveChangeRequest.newBuilder()
                  .setRequestId(7)
                  .setVersion(ticket.getVersion())
                  .build();
          long stamp = client.call(BranchesGrpc.getForkMethod(), fork).getBranches(0).getForkedAt();
          client.deleteBranch("wet");

          world.sleep(Duration.ofHours(1).toMillis());
          assertThat(client.call(ChangesGrpc.getResolveChangeMethod(), question).getStamp())
              .isEqualTo(stamp);
          world.sleep(Duration.ofMinutes(7).toMillis());

          assertThat(cluster.node(0).gateway().catalog().view().rows(ChangeReceipts.TABLE, ""))
              .isEmpty();
          assertRefused(ErrorCode.EXPIRED, () -> client.call(BranchesGrpc.getForkMethod(), fork));
          assertRefused(
              ErrorCode.EXPIRED, () -> client.call(ChangesGrpc.getResolveChangeMethod(), question));
          assertThat(client.branches()).extracting(BranchInfo::getName).containsExactly("main");
          client.call(BranchesGrpc.getForkMethod(), ChangeFields.with(fork, 8, ticket(client)));
        });
  }

  @Test
  void everyCopyOfARequestForATokenLearnsTheSameSecret() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimClient admin = cluster.client();
          CreateTokenRequest request = ChangeFields.with(writer("olga"), 7, ticket(admin));
          TokenInfo first = admin.call(TokensGrpc.getCreateTokenMethod(), request);

          assertThat(admin.call(TokensGrpc.getCreateTokenMethod(), request)).isEqualTo(first);
          var again = ChangeFields.with(request, 7, ticket(admin));
          assertRefused(
              ErrorCode.ALREADY_EXISTS, () -> admin.call(TokensGrpc.getCreateTokenMethod(), again));
          assertThat(new SimClient(world, cluster.nodes(), first.getSecret()).branches())
              .hasSize(1);
        });
  }

  @Test
  void aLateRetirementDoesNotUndoItsCancellation() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(4));
          SimClient admin = cluster.client();
          var retire = RetireRequest.newBuilder().setNode(cluster.node(3).name());
          RetireRequest late = ChangeFields.with(retire.build(), 7, ticket(admin));

          admin.call(ClusterGrpc.getRetireNodeMethod(), retire.setCancel(true).build());

          assertRefused(
              ErrorCode.CONFLICT, () -> admin.call(ClusterGrpc.getRetireNodeMethod(), late));
        });
  }

  @Test
  void aRevocationFailsUntilEveryNodeHasHeard() {
    Seeds.run(
        4,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimNode far = cluster.node(0);
          SimClient admin = cluster.client(cluster.node(1), cluster.node(2));
          TokenInfo token = admin.call(TokensGrpc.getCreateTokenMethod(), writer("otto"));

          var revoke = RevokeTokenRequest.newBuilder().setId(token.getId()).build();
          cluster.isolate(List.of(far));
          world.sleep(world.pick(List.of(0L, 120_000L)));

          assertThatThrownBy(() -> admin.call(TokensGrpc.getRevokeTokenMethod(), revoke))
              .hasMessageContaining("may still accept it: " + far.name() + ".");
          world.network().heal();
          cluster.awaitHealthy();
          admin.call(TokensGrpc.getRevokeTokenMethod(), revoke);

          SimClient otto = new SimClient(world, List.of(far), token.getSecret());
          assertRefused(ErrorCode.DENIED, otto::branches);
        });
  }

  @Test
  void aNodeThatHasHeardOfARevocationKnowsOfItAfterACrash() {
    Seeds.run(
        12,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(6));
          SimNode far = world.pick(cluster.nodes());
          SimClient admin = cluster.client();
          TokenInfo token = admin.call(TokensGrpc.getCreateTokenMethod(), writer("otto"));
          world.sleep(1000);
          far.host().store().flush();
          admin.call(
              TokensGrpc.getRevokeTokenMethod(),
              RevokeTokenRequest.newBuilder().setId(token.getId()).build());

          far.crash();
          cluster.isolate(List.of(far));
          far.start();
          world.sleep(3000);
          SimClient otto = new SimClient(world, List.of(far), token.getSecret());
          assertRefused(ErrorCode.DENIED, otto::branches);
        });
  }

  @Test
  void aNodeOnAnOldFolderServesNoTokenUntilItHasHeardFromTheCatalog() {
    Seeds.run(
        6,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimNode far = world.pick(cluster.nodes());
          BranchInfo main = cluster.client().branch("main").info();
          SimClient otto = revokedSinceTheFolderOf(far, cluster, world);
          assertRefused(ErrorCode.UNAVAILABLE, () -> otto.branch(main).weak().get("root"));
          assertRefused(ErrorCode.UNAVAILABLE, () -> otto.branch("main"));
          cluster
              .keyHolder(far)
              .call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());

          world.network().heal();
          assertThat(cluster.client(far).branch("main").read(tx -> tx.get("root")).getId())
              .isEqualTo("root");
          assertRefused(ErrorCode.DENIED, otto::branches);
        });
  }

  @Test
  void aNodeOnAnOldFolderTellsARevokedTokenNoStatus() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimClient otto = revokedSinceTheFolderOf(world.pick(cluster.nodes()), cluster, world);
          assertRefused(
              ErrorCode.UNAVAILABLE,
              () -> otto.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance()));
        });
  }

  /** Leaves the node running and cut off, on a folder from before the revocation. */
  private static SimClient revokedSinceTheFolderOf(SimNode far, SimCluster cluster, World world) {
    SimClient admin = cluster.client();
    TokenInfo token = admin.call(TokensGrpc.getCreateTokenMethod(), writer("otto"));
    world.sleep(3000);
    far.host().store().flush();
    Runnable restore = far.host().backUp();
    admin.call(
        TokensGrpc.getRevokeTokenMethod(),
        RevokeTokenRequest.newBuilder().setId(token.getId()).build());

    restore.run();
    cluster.isolate(List.of(far));
    far.start();
    world.sleep(15_000);
    return new SimClient(world, List.of(far), token.getSecret());
  }

  @Test
  void onlyItsOwnerOrAnAdminDeletesOrProtectsABranch() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(1));
          SimClient olga = as(cluster, "olga");
          SimClient otto = as(cluster, "otto");
          assertThat(olga.branch("main").fork("wet").info().getOwner()).isEqualTo("olga");
          Tag hers = Tag.newBuilder().setBranch("wet").setName("hers").build();
          Tag his = hers.toBuilder().setName("his").build();
          Tag baseline = hers.toBuilder().setBranch("main").build();
          List.of(hers, baseline).forEach(tag -> olga.call(BranchesGrpc.getCreateTagMethod(), tag));
          otto.call(BranchesGrpc.getCreateTagMethod(), his);
          var ttl = AlterBranchRequest.newBuilder().setName("wet").setTtlMillis(1).build();
          var protect = AlterBranchRequest.newBuilder().setName("wet");
          protect.getWritersBuilder().addUsers("olga").addUsers("otto").addUsers("admin");
          var wet = BranchName.newBuilder().setName("wet").build();

          assertRefused(
              ErrorCode.DENIED,
              () -> otto.call(BranchesGrpc.getAlterBranchMethod(), protect.build()));
          olga.call(BranchesGrpc.getAlterBranchMethod(), protect.build());
          assertRefused(ErrorCode.DENIED, () -> otto.deleteBranch("wet"));
          assertRefused(
              ErrorCode.DENIED, () -> otto.call(BranchesGrpc.getAlterBranchMethod(), ttl));
          assertRefused(ErrorCode.DENIED, () -> otto.call(BranchesGrpc.getDeleteTagMethod(), hers));
          assertRefused(
              ErrorCode.DENIED, () -> otto.call(BranchesGrpc.getDeleteTagMethod(), baseline));
          otto.call(BranchesGrpc.getDeleteTagMethod(), his);
          olga.deleteBranch("wet");
          assertRefused(
              ErrorCode.DENIED, () -> otto.call(BranchesGrpc.getUndeleteBranchMethod(), wet));
          olga.call(BranchesGrpc.getUndeleteBranchMethod(), wet);
          cluster.client().deleteBranch("wet");
        });
  }
}
