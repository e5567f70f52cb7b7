package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchRulesGrpc;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ChangeRuleRequest;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Rule;
import org.branchgraph.api.SetLabelsRequest;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;

/**
 * Proposes canals on forks, and merges them into a branch whose rule forbids loops. Canals are only
 * added, so a loop that any merge let through is still there at the end. Each fork is labelled with
 * its verdict.
 */
final class Canals {
  private static final String TRUNK = "canals/trunk";
  private static final List<String> LAKES =
      IntStream.range(0, 4).mapToObj(i -> "lake" + i).toList();

  private final World world;
  private final Insistence admin;
  private final SimBranch trunk;
  private final Map<String, String> verdicts = new HashMap<>();
  private int proposals;

  /** The cluster must be healthy. */
  Canals(SimCluster cluster) {
    world = cluster.world();
    admin = new Insistence(world, cluster.client().withTimeout(10_000));
    trunk = fork(admin.client().branch("main"), TRUNK);
    trunk.write(
        tx ->
            LAKES.forEach(
                id -> {
                  tx.create(id, "Lake", Map.of());
                  tx.keep(id);
                }));
    Rule rule = Rule.newBuilder().setName("loops").setAcyclic("canal").build();
    admin.change(
        BranchRulesGrpc.getChangeRuleMethod(),
        ChangeRuleRequest.newBuilder().setBranch(TRUNK).setCreate(rule).build());
  }

  void propose() {
    String name = "canals/" + proposals++;
    SimTransaction tx = fork(trunk, name).strong();
    ErrorCode failure =
        ClientError.codeOf(
            () -> {
              tx.link(world.pick(LAKES), "canal", world.pick(LAKES), name, Map.of());
              tx.commit();
            });
    if (failure != null) {
      return;
    }
    MergeResult result =
        admin.merge(
            MergeRequest.newBuilder()
                .setSource(name)
                .setTarget(TRUNK)
                .setPieceRecords(world.pick(List.of(0, 1))));
    assertThat(result.getConflictsList())
        .extracting(MergeConflict::getSource)
        .allMatch(cycle -> cycle.matches("lake.( -> lake.)+"));
    String verdict = result.getStamp() == 0 ? "refused" : "merged";
    admin.change(
        BranchesGrpc.getSetLabelsMethod(),
        SetLabelsRequest.newBuilder().setBranch(name).putSet("verdict", verdict).build());
    verdicts.put(name, verdict);
  }

  /** The cluster must be healthy. */
  void finish() {
    assertThat(admin.call(BranchRulesGrpc.getCheckRulesMethod(), named(TRUNK)).getViolationsList())
        .as("the loops that merges have closed")
        .isEmpty();
    List<String> dug =
        trunk.read(
            tx ->
                LAKES.stream()
                    .flatMap(lake -> tx.linksTo(lake).stream())
                    .map(link -> link.getKey())
                    .toList());
    assertThat(verdicts).isNotEmpty();
    verdicts.forEach(
        (name, verdict) -> {
          assertThat(admin.call(BranchesGrpc.getGetLabelsMethod(), named(name)).getLabelsMap())
              .isEqualTo(Map.of("verdict", verdict));
          assertThat(dug.contains(name))
              .as("%s was %s", name, verdict)
              .isEqualTo(verdict.equals("merged"));
        });
  }

  private SimBranch fork(SimBranch parent, String name) {
    BranchInfo made =
        admin
            .change(BranchesGrpc.getForkMethod(), parent.forkRequest().addNames(name).build())
            .getBranches(0);
    return admin.client().branch(made);
  }

  private static BranchName named(String name) {
    return BranchName.newBuilder().setName(name).build();
  }
}
