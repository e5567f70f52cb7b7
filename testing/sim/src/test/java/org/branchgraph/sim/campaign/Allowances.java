package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.api.ErrorCode.NOT_FOUND;
import static org.branchgraph.api.ErrorCode.OUTCOME_UNKNOWN;
import static org.branchgraph.api.ErrorCode.QUOTA_EXCEEDED;
import static org.branchgraph.api.ErrorCode.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.DeleteBranchesRequest;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.ForkRequest;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.SetQuotaRequest;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.api.TokenRole;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.client.SimUser;
import org.branchgraph.sim.world.World;
import org.jspecify.annotations.Nullable;

/**
 * One user forks and deletes at a quota of branches that keeps changing. Another stores too much,
 * which no fault may let the cluster forget.
 */
final class Allowances {
  private static final long MEASURED_WITHIN_MILLIS = 30_000;
  private static final int BYTES = 20_000;

  private final World world;
  private final Insistence admin;
  private final Insistence olga;
  private final SimClient hoarder;
  private final SimBranch main;
  private final SimBranch notes;
  private final Set<String> owned = new TreeSet<>();
  private final List<String> deleted = new ArrayList<>();
  private int limit;
  private int names;

  /** The cluster must be healthy. */
  Allowances(SimCluster cluster) {
    world = cluster.world();
    admin = new Insistence(world, cluster.client().withTimeout(3000));
    olga = new Insistence(world, writer(cluster, "olga"));
    hoarder = writer(cluster, "hoarder");
    main = hoarder.branch("main");
    notes = main.fork("notes");
    main.fork("hoard").write(tx -> tx.set("root", Map.of("text", "x".repeat(2 * BYTES))));
    set(SetQuotaRequest.newBuilder().setUser("hoarder").setBytes(BYTES));
    changeLimit();
    world.sleep(MEASURED_WITHIN_MILLIS);
  }

  void step() {
    switch (world.random().nextInt(8)) {
      case 0 -> changeLimit();
      case 1 -> deleteSome();
      case 2 -> undelete();
      case 3 -> rebase();
      case 4 -> assertThat(takeNote()).isIn(QUOTA_EXCEEDED, UNAVAILABLE, OUTCOME_UNKNOWN);
      default -> forkInARace();
    }
  }

  /** The cluster must be healthy. */
  void finish() {
    assertThat(takeNote()).isEqualTo(QUOTA_EXCEEDED);
    assertThat(notes.<Long>read(tx -> tx.number("root", "notes"))).isZero();
    hoarder.deleteBranch("hoard");
    world.sleep(MEASURED_WITHIN_MILLIS);
    assertThat(takeNote()).isNull();
    assertThat(admin.client().branches())
        .filteredOn(branch -> branch.getOwner().equals("olga"))
        .extracting(BranchInfo::getName)
        .containsExactlyInAnyOrderElementsOf(owned);
  }

  private void changeLimit() {
    limit = world.random().nextInt(7);
    set(SetQuotaRequest.newBuilder().setUser("olga").setBranches(limit));
  }

  /** Of several calls that each want as many forks, exactly those succeed that have room. */
  private void forkInARace() {
    int calls = world.random().nextInt(1, 4);
    int each = world.random().nextInt(1, 3);
    int expected = owned.size() + each * Math.clamp((limit - owned.size()) / each, 0, calls);
    Promise.awaitAll(Stream.generate(() -> world.start(() -> fork(each))).limit(calls).toList());
    assertThat(owned).as("the branches under a quota of %d", limit).hasSize(expected);
  }

  private void fork(int count) {
    List<String> wanted = Stream.generate(() -> "olga/" + names++).limit(count).toList();
    ForkRequest request = main.forkRequest().addAllNames(wanted).build();
    ErrorCode answer = ClientError.codeOf(() -> olga.change(BranchesGrpc.getForkMethod(), request));
    assertThat(answer).isIn(null, QUOTA_EXCEEDED);
    if (answer == null) {
      owned.addAll(wanted);
    }
  }

  private void deleteSome() {
    deleted.clear();
    owned.stream().filter(name -> world.chance(0.5)).forEach(deleted::add);
    olga.change(
        BranchesGrpc.getDeleteBranchesMethod(),
        DeleteBranchesRequest.newBuilder().addAllNames(deleted).build());
    deleted.forEach(owned::remove);
  }

  private void undelete() {
    if (deleted.isEmpty()) {
      return;
    }
    BranchName name = BranchName.newBuilder().setName(deleted.removeLast()).build();
    ErrorCode answer =
        ClientError.codeOf(() -> olga.change(BranchesGrpc.getUndeleteBranchMethod(), name));
    // Retention may have passed since the deletion.
    assertThat(answer).isIn(owned.size() < limit ? null : QUOTA_EXCEEDED, NOT_FOUND);
    if (answer == null) {
      owned.add(name.getName());
    }
  }

  /** It makes a fork, but leaves the count as it is, and so needs no room. */
  private void rebase() {
    if (!owned.isEmpty()) {
      String name = world.pick(List.copyOf(owned));
      var request = MergeRequest.newBuilder().setSource(name).setTarget(name).setRebaseAt(0);
      assertThat(olga.merge(request).getRebased()).isNotEmpty();
    }
  }

  private @Nullable ErrorCode takeNote() {
    hoarder.disconnect();
    SimTransaction tx = notes.weak();
    tx.set("root", Map.of("notes", 1L));
    return ClientError.codeOf(tx::commit);
  }

  private void set(SetQuotaRequest.Builder quota) {
    admin.change(SettingsGrpc.getSetQuotaMethod(), quota.build());
  }

  private static SimClient writer(SimCluster cluster, String name) {
    return SimUser.create(cluster.client(), name, TokenRole.WRITER)
        .via(cluster.nodes())
        .withTimeout(3000);
  }
}
