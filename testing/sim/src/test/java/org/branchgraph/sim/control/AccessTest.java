package org.branchgraph.sim.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.sim.control.Checks.assertRefused;
import static org.branchgraph.sim.control.Checks.create;
import static org.branchgraph.sim.control.Checks.entities;

import io.grpc.MethodDescriptor;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.AlterBranchRequest;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.ListTokensRequest;
import org.branchgraph.api.RevokeTokenRequest;
import org.branchgraph.api.TokenInfo;
import org.branchgraph.api.TokenList;
import org.branchgraph.api.TokenRole;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

class AccessTest {
  private static TokenInfo issue(SimCluster cluster, String user, TokenRole role) {
    CreateTokenRequest request =
        CreateTokenRequest.newBuilder().setUser(user).setRole(role).build();
    return cluster.client().call(TokensGrpc.getCreateTokenMethod(), request);
  }

  private static SimClient with(SimCluster cluster, String secret) {
    return new SimClient(cluster.world(), cluster.nodes(), secret);
  }

  private static void revoke(SimCluster cluster, String id) {
    RevokeTokenRequest request = RevokeTokenRequest.newBuilder().setId(id).build();
    cluster.client().call(TokensGrpc.getRevokeTokenMethod(), request);
  }

  @Test
  void everyCallRefusesAMissingUnknownOrRevokedToken() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          TokenInfo revoked = issue(cluster, "ada", TokenRole.ADMIN);
          revoke(cluster, revoked.getId());
          world.sleep(100);

          for (String secret : List.of("", "made-up", revoked.getSecret())) {
            for (MethodDescriptor<?, ?> method : cluster.node(0).door().frontend().methods()) {
              assertRefused(ErrorCode.DENIED, () -> callEmpty(with(cluster, secret), method));
            }
          }
        });
  }

  private static <Q> void callEmpty(SimClient client, MethodDescriptor<Q, ?> method) {
    client.call(method, method.parseRequest(InputStream.nullInputStream()));
  }

  @Test
  void rolesAndProtectionLimitWhoWrites() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          SimClient reader = with(cluster, issue(cluster, "rita", TokenRole.READER).getSecret());
          SimClient owner = with(cluster, issue(cluster, "olga", TokenRole.WRITER).getSecret());
          SimClient other = with(cluster, issue(cluster, "otto", TokenRole.WRITER).getSecret());
          SimClient partner = with(cluster, issue(cluster, "lab", TokenRole.PARTNER).getSecret());
          AlterBranchRequest.Builder protect = AlterBranchRequest.newBuilder().setName("main");
          protect.getWritersBuilder().addUsers("olga");
          cluster.client().call(BranchesGrpc.getAlterBranchMethod(), protect.build());
          SimBranch main = owner.branch("main");

          create(main, "e", 1);
          create(other.branch("main").fork("mine"), "f", 1);
          assertThat(entities(reader.branch("mine"))).isEqualTo(3);
          assertRefused(ErrorCode.DENIED, () -> create(other.branch("main"), "g", 1));
          assertRefused(ErrorCode.DENIED, () -> create(reader.branch("mine"), "g", 1));
          assertRefused(ErrorCode.DENIED, () -> reader.branch("main").fork("hers"));
          assertRefused(ErrorCode.DENIED, () -> entities(partner.branch(main)));
          assertRefused(
              ErrorCode.DENIED,
              () ->
                  other.call(
                      BranchesGrpc.getAlterBranchMethod(),
                      protect
                          .clearWriters()
                          .setWriters(AlterBranchRequest.Writers.getDefaultInstance())
                          .build()));
        });
  }

  @Test
  void aTokenRevokedDuringAPartitionChangesNothingAfterTheHeal() {
    Seeds.run(
        20,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          TokenInfo token = issue(cluster, "otto", TokenRole.ADMIN);
          world.sleep(100);
          List<SimNode> side = List.of(cluster.node(0));
          SimClient otto = new SimClient(world, side, token.getSecret());
          SimTransaction open = otto.branch("main").strong();
          open.create("late", "T", Map.of());
          SimClient admin = cluster.client(cluster.node(1), cluster.node(2));

          cluster.isolate(side);
          var revoke = RevokeTokenRequest.newBuilder().setId(token.getId()).build();
          assertThatThrownBy(() -> admin.call(TokensGrpc.getRevokeTokenMethod(), revoke))
              .hasMessageContaining("may still accept it: " + cluster.node(0).name() + ".");
          world.sleep(world.random().nextInt(6000));
          world.network().heal();

          var another = CreateTokenRequest.newBuilder().setUser("otto").build();
          Runnable minting = () -> otto.callOnce(TokensGrpc.getCreateTokenMethod(), another);
          assertThatThrownBy(world.random().nextBoolean() ? open::commit : minting::run)
              .isInstanceOf(ClientError.class);
          world.sleep(3000);
          assertThat(entities(admin.branch("main"))).isEqualTo(1);
          var all = ListTokensRequest.getDefaultInstance();
          assertThat(admin.call(TokensGrpc.getListTokensMethod(), all).getTokensList()).hasSize(2);
        });
  }

  @Test
  void revocationEndsOpenTransactionsButSparesTheLastAdmin() {
    Seeds.run(
        1,
        world -> {
          SimCluster cluster = SimCluster.start(world, SimSpec.of(3));
          TokenInfo token = issue(cluster, "otto", TokenRole.WRITER);
          SimTransaction open = with(cluster, token.getSecret()).branch("main").strong();
          open.get("root");
          open.create("late", "T", Map.of());

          revoke(cluster, token.getId());
          world.sleep(100);

          assertThatThrownBy(open::commit).isInstanceOf(ClientError.class);
          assertThat(entities(cluster.client().branch("main"))).isEqualTo(1);
          TokenList tokens =
              cluster
                  .client()
                  .call(TokensGrpc.getListTokensMethod(), ListTokensRequest.getDefaultInstance());
          assertThat(tokens.getTokensList()).extracting(TokenInfo::getSecret).containsOnly("");
          assertRefused(
              ErrorCode.INVALID_ARGUMENT, () -> revoke(cluster, tokens.getTokens(0).getId()));
        });
  }
}
