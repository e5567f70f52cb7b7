package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.DENIED;
import static org.branchgraph.api.ErrorCode.NOT_FOUND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.AlterBranchRequest;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CreateTokenRequest;
import org.branchgraph.api.Entity;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Prop;
import org.branchgraph.api.RevokeTokenRequest;
import org.branchgraph.api.TokenRole;
import org.branchgraph.api.TokensGrpc;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.client.SimUser;
import org.branchgraph.sim.world.World;
import org.jspecify.annotations.Nullable;

/**
 * Takes rights away: by a protection, a revocation, or by giving a name to another branch. As soon
 * as that has returned, it tries the old right through every node.
 */
final class Rights {
  private static final String GUARDED = "rights/guarded";
  private static final String REUSED = "rights/reused";
  private static final long TIMEOUT_MILLIS = 2000;

  private final SimCluster cluster;
  private final World world;
  private final Insistence admin;
  private final SimBranch main;
  private final BranchInfo guarded;
  private final List<String> acknowledged = new ArrayList<>();
  private final List<String> denied = new ArrayList<>();
  private SimUser insider;
  private SimUser outsider;
  private BranchInfo holder;
  private int marks;

  /** The cluster must be healthy. */
  Rights(SimCluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    admin = new Insistence(world, cluster.client().withTimeout(3000));
    main = admin.client().branch("main");
    guarded = fork(GUARDED);
    holder = fork(REUSED);
    insider = newWriter("olga");
    outsider = newWriter("eve");
  }

  void step() {
    world.pick(List.<Runnable>of(this::swapWriters, this::revokeToken, this::reuseName)).run();
  }

  /** The cluster must be healthy. */
  void finish() {

    swapWriters();
    // Otherwise a cluster that refused everybody would pass.
    insider.via(cluster.nodes()).branch(guarded).write(tx -> tx.set("root", Map.of("last", 1)));
    acknowledged.add("last");
    Entity root = admin.client().branch(guarded).read(tx -> tx.get("root"));
    assertThat(root.getPropsList())
        .extracting(Prop::getName)
        .containsAll(acknowledged)
        .noneMatch(denied::contains);
  }

  private void swapWriters() {
    SimUser former = insider;
    insider = outsider;
    outsider = former;
    AlterBranchRequest.Builder protect = AlterBranchRequest.newBuilder().setName(GUARDED);
    protect.getWritersBuilder().addUsers(insider.token().getUser());
    admin.change(BranchesGrpc.getAlterBranchMethod(), protect.build());
    throughEveryNode(
        node -> {
          assertThat(mark(via(outsider, node), guarded))
              .as("a commit past the protection")
              .isNotNull();
          assertThat(mark(via(insider, node), guarded))
              .as("a named writer's commit")
              .isNotEqualTo(DENIED);
        });
  }

  private void revokeToken() {
    SimUser user = newWriter(insider.token().getUser());
    throughEveryNode(
        node ->
            assertThat(lookUp(via(user, node), guarded))
                .as("a look-up with a new token")
                .isNotEqualTo(DENIED));
    RevokeTokenRequest request =
        RevokeTokenRequest.newBuilder().setId(user.token().getId()).build();
    List<String> unheard =
        admin.change(TokensGrpc.getRevokeTokenMethod(), request).getRetiredUnheardList();
    throughEveryNode(
        node -> {
          if (!unheard.contains(node.name())) {
            SimClient client = via(user, node);
            assertThat(lookUp(client, guarded)).as("a look-up with a revoked token").isNotNull();
            assertThat(mark(client, guarded)).as("a commit with a revoked token").isNotNull();
          }
        });
  }

  private void reuseName() {
    BranchInfo former = holder;
    // The receipt outlasts the branch, which short retention may have erased before the answer.
    ErrorCode deletion =
        ClientError.codeOf(() -> admin.change(BranchesGrpc.getDeleteBranchMethod(), named(REUSED)));
    assertThat(deletion).isIn(null, NOT_FOUND);
    holder = fork(REUSED);
    throughEveryNode(
        node -> {
          SimClient client = cluster.client(node).withTimeout(TIMEOUT_MILLIS);
          ClientError.codeOf(
              () -> {
                BranchInfo found = client.branch(REUSED).info();
                assertThat(found.getUnconfirmed() || found.getRef().equals(holder.getRef()))
                    .as("the name leads to its holder, or is said to be in doubt")
                    .isTrue();
              });
          ClientError.codeOf(
              () ->
                  assertThat(client.branches())
                      .extracting(BranchInfo::getRef)
                      .contains(holder.getRef())
                      .doesNotContain(former.getRef()));
          SimTransaction weak = client.branch(former).weak();
          if (ClientError.codeOf(() -> weak.get("root")) == null) {
            assertThat(weak.snapshotAgeMillis())
                .as("the age of a deleted branch's snapshot")
                .isGreaterThan(History.WEAK_LAG_MILLIS);
          }
          weak.rollback();
          assertThat(mark(client, former)).as("a commit on a deleted branch").isNotNull();
        });
  }

  private @Nullable ErrorCode mark(SimClient client, BranchInfo branch) {
    String prop = "mark" + marks++;
    SimTransaction tx = client.branch(branch).weak();
    tx.set("root", Map.of(prop, 1));
    ErrorCode answer = ClientError.codeOf(tx::commit);
    if (answer == null) {
      acknowledged.add(prop);
    } else if (answer == DENIED) {
      denied.add(prop);
    }
    client.disconnect();
    return answer;
  }

  private static @Nullable ErrorCode lookUp(SimClient client, BranchInfo branch) {
    return ClientError.codeOf(
        () -> client.callOnce(BranchesGrpc.getGetBranchMethod(), named(branch.getName())));
  }

  private void throughEveryNode(Consumer<SimNode> trial) {
    Promise.awaitAll(
        cluster.nodes().stream().map(node -> world.start(() -> trial.accept(node))).toList());
  }

  private static SimClient via(SimUser user, SimNode node) {
    return user.via(List.of(node)).withTimeout(TIMEOUT_MILLIS);
  }

  private SimUser newWriter(String name) {
    var request = CreateTokenRequest.newBuilder().setUser(name).setRole(TokenRole.WRITER).build();
    return new SimUser(admin.client(), admin.change(TokensGrpc.getCreateTokenMethod(), request));
  }

  private BranchInfo fork(String name) {
    return admin
        .change(BranchesGrpc.getForkMethod(), main.forkRequest().addNames(name).build())
        .getBranches(0);
  }

  private static BranchName named(String name) {
    return BranchName.newBuilder().setName(name).build();
  }
}
