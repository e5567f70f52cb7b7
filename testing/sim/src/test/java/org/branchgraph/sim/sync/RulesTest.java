package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.sync.Colleagues.ADMIN;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.BranchRulesGrpc;
import org.branchgraph.api.ChangeRuleRequest;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Rule;
import org.branchgraph.api.Violation;
import org.branchgraph.api.Violations;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Each merge under rules has a twin without, whose result a model judges. */
class RulesTest {
  private static final List<String> IDS = IntStream.range(0, 8).mapToObj(i -> "e" + i).toList();

  /** Its outcome is too large to be held, so no index serves it. */
  private static final int LARGE_ROUND = 100;

  private static final List<Rule> RULES =
      List.of(
          Rule.newBuilder()
              .setName("codes")
              .setUnique(Rule.Unique.newBuilder().setType("Gauge").setProp("code"))
              .build(),
          query("lengths", "MATCH (r:Reach) WHERE r.km <= 0 RETURN r"),
          Rule.newBuilder().setName("loops").setAcyclic("to").build(),
          query("sinks", "MATCH (:Gauge)-[l:to]->(:Gauge) RETURN l"));

  private static Rule query(String name, String text) {
    return Rule.newBuilder().setName(name).setQuery(text).build();
  }

  private static void create(Colleagues team, String user, String branch, Rule rule) {
    var request = ChangeRuleRequest.newBuilder().setBranch(branch).setCreate(rule);
    team.call(
        user, BranchRulesGrpc.getChangeRuleMethod(), request.setRequestId(team.newId()).build());
  }

  private static Colleagues withRules(Site site, String branch) {
    Colleagues team = new Colleagues(site);
    RULES.forEach(rule -> create(team, ADMIN, branch, rule));
    return team;
  }

  /** By rule, all that breaks it. */
  private static SetMultimap<String, Object> violations(Graph graph) {
    SetMultimap<String, Object> found = HashMultimap.create();
    Map<String, Graph.Thing> gauges =
        Maps.filterValues(graph.entities(), each -> each.type().equals("Gauge"));
    graph
        .entities()
        .forEach(
            (id, thing) -> {
              Object code = thing.props().get("code");
              if (code != null
                  && gauges.containsKey(id)
                  && gauges.values().stream()
                          .filter(each -> code.equals(each.props().get("code")))
                          .count()
                      > 1) {
                found.put("codes", List.of(id, code));
              }
              if (thing.type().equals("Reach")
                  && thing.props().get("km") instanceof Long km
                  && km <= 0) {
                found.put("lengths", id);
              }
            });
    for (Graph.Arc link : graph.links().keySet()) {
      if (link.source().equals(link.target())
          || graph.reach(link.target(), false, "to", IDS.size()).contains(link.source())) {
        found.put("loops", List.of(link.source(), link.target()));
      }
      if (gauges.containsKey(link.source()) && gauges.containsKey(link.target())) {
        found.put("sinks", link);
      }
    }
    return found;
  }

  /** A cycle is new only if one of its links is. */
  private static Set<String> newlyBroken(Graph before, Graph after) {
    SetMultimap<String, Object> added = violations(after);
    violations(before).forEach(added::remove);
    before
        .links()
        .keySet()
        .forEach(old -> added.remove("loops", List.of(old.source(), old.target())));
    return added.keySet();
  }

  private static Set<String> rulesIn(MergeResult result) {
    return result.getConflictsList().stream()
        .filter(each -> each.getKind().equals("rule"))
        .peek(each -> assertThat(each.getId()).as(each.getSource()).isIn(IDS))
        .map(MergeConflict::getName)
        .collect(Collectors.toSet());
  }

  private static long edit(Colleagues team, String branch, int edits) {
    World world = team.site.world;
    return team.branch("pete", branch)
        .write(
            tx -> {
              Graph graph = Site.graph(tx);
              tx.set("root", Map.of("edited", team.newId()));
              Edits possible =
                  edit -> {
                    if (graph.apply(edit) == null) {
                      tx.edit(edit);
                    }
                  };
              for (int i = 0; i < edits; i++) {
                String id = world.pick(IDS);
                long number = world.random().nextInt(5);
                switch (world.random().nextInt(9)) {
                  case 0, 1 -> {
                    String type = world.pick(List.of("Gauge", "Reach"));
                    possible.put(id, type, Map.of("code", number, "km", 1), ByteString.EMPTY);
                    possible.keep(id);
                  }
                  case 2 -> possible.set(id, Map.of("code", number));
                  case 3 -> possible.set(id, Map.of("km", number - 1));
                  case 4, 5, 6 ->
                      possible.link(id, "to", world.pick(IDS), "k" + number % 2, Map.of());
                  case 7 ->
                      graph.arcsAt(id, false, "to").stream()
                          .toList()
                          .forEach(link -> possible.unlink(id, "to", link.target(), link.key()));
                  default -> {
                    if (world.chance(0.5)) {
                      possible.delete(id);
                    } else {
                      possible.release(id);
                    }
                  }
                }
              }
            });
  }

  @Test
  void aMergeIsRefusedExactlyIfItAddsAViolation() {
    AtomicInteger refused = new AtomicInteger();
    AtomicInteger passed = new AtomicInteger();
    Site.play(
        6,
        site -> {
          site.branch("main").fork("trunk");
          Colleagues team = withRules(site, "trunk");
          if (site.world.chance(0.5)) {
            SimTransaction tx = site.branch("main").strong();
            tx.query("CREATE INDEX FOR (g:Gauge) ON (g.code)");
            tx.rollback();
          }
          edit(team, "trunk", 25);
          team.beginFaults();
          for (int round = 0; round < 12; round++) {
            (playRound(team, round) ? passed : refused).incrementAndGet();
          }
          team.endFaults();
          Colleagues heirs = new Colleagues(site.restoredAs("heir"));
          assertThat(
                  heirs
                      .call("ruth", BranchRulesGrpc.getListRulesMethod(), heirs.named("trunk"))
                      .getRulesList())
              .isEqualTo(RULES);
          playRound(heirs, LARGE_ROUND);
        });
    assertThat(List.of(refused.get(), passed.get())).doesNotContain(0);
  }

  /** Returns whether the merge passed. */
  private static boolean playRound(Colleagues team, int round) {
    Site site = team.site;
    World world = site.world;
    String work = "work" + round;
    team.fork("pete", "trunk", work, Map.of());
    if (round == LARGE_ROUND) {
      for (String id : List.of("series1", "series2", "series3")) {
        team.branch("pete", work)
            .write(
                tx -> {
                  tx.create(id, "Series", Map.of("values", "x".repeat(3 << 19)));
                  tx.keep(id);
                });
      }
    }
    long stamp = edit(team, work, 4);
    switch (world.random().nextInt(5)) {
      case 0, 1 -> edit(team, "trunk", 3);
      case 2 -> team.merge(ADMIN, team.request("trunk", "trunk").setRebaseAt(0));
      default -> {}
    }
    Graph before = team.patiently(() -> site.graph("trunk"));
    Violations found =
        team.call("ruth", BranchRulesGrpc.getCheckRulesMethod(), team.named("trunk"));
    assertThat(found.getViolationsList().stream().map(Violation::getRule).distinct())
        .as("%s", found)
        .containsExactlyInAnyOrderElementsOf(violations(before).keySet());

    MergeRequest.Builder request = team.request(work, "twin" + round);
    request.setPrefer(world.pick(List.of(MergeRequest.Side.SOURCE, MergeRequest.Side.TARGET)));
    if (world.chance(0.25)) {
      request.getPickBuilder().setFirst(stamp).setLast(stamp);
    }
    team.fork("olga", "trunk", request.getTarget(), Map.of());
    assertThat(team.merge("olga", request).getStamp()).isPositive();
    Graph after = team.patiently(() -> site.graph(request.getTarget()));
    Set<String> broken = newlyBroken(before, after);

    request.setTarget("trunk");
    for (boolean dry : List.of(true, false)) {
      MergeResult result = team.merge("olga", request.setDryRun(dry).setRequestId(team.newId()));
      assertThat(rulesIn(result)).as("from %s to %s", before, after).isEqualTo(broken);
      boolean merges = broken.isEmpty() && !dry;
      assertThat(result.getStamp() != 0).isEqualTo(merges);
      assertThat(team.patiently(() -> site.graph("trunk"))).isEqualTo(merges ? after : before);
    }
    return broken.isEmpty();
  }

  @Test
  void mergesAtOnceCannotTogetherBreakARule() {
    Site.play(
        6,
        site -> {
          Colleagues team = withRules(site, "main");
          World world = site.world;
          List<String> ring = IDS.subList(0, 4);
          site.branch("main")
              .write(
                  tx ->
                      ring.forEach(
                          id -> {
                            tx.create(id, "Reach", Map.of());
                            tx.keep(id);
                          }));
          for (int i = 0; i < ring.size(); i++) {
            String next = ring.get((i + 1) % ring.size());
            String id = ring.get(i);
            site.branch("main").fork(id).write(tx -> tx.link(id, "to", next));
          }
          team.beginFaults();
          List<Promise<MergeResult>> merges = new ArrayList<>();
          for (String id : ring) {
            var request = team.request(id, "main").setPieceRecords(world.pick(List.of(0, 2)));
            merges.add(world.lane().spawn(() -> team.merge("olga", request)));
          }
          List<MergeResult> results = merges.stream().map(Promise::await).toList();
          team.endFaults();
          assertThat(results).filteredOn(each -> each.getStamp() == 0).hasSize(1);
          assertThat(site.graph("main").links()).hasSize(ring.size() - 1);
        });
  }

  @Test
  void aRuleThatCannotBeEvaluatedRefusesAndOnlyAdminsDropIt() {
    Site.play(
        2,
        site -> {
          Colleagues team = new Colleagues(site);
          Rule rule = query("slopes", "MATCH (r:Reach) WHERE 1 / r.flow > 1 RETURN r");
          assertThat(ClientError.codeOf(() -> create(team, "olga", "main", rule)))
              .isEqualTo(ErrorCode.DENIED);
          create(team, ADMIN, "main", rule);
          site.branch("main").fork("wet");
          site.populate("wet", "r", 2);
          MergeResult result = team.merge(ADMIN, team.request("wet", "main"));
          assertThat(result.getStamp()).isZero();
          assertThat(result.getConflicts(0).getSource()).contains("could not be evaluated", "zero");

          var drop = ChangeRuleRequest.newBuilder().setBranch("main").setDrop("slopes").build();
          team.call(ADMIN, BranchRulesGrpc.getChangeRuleMethod(), drop);
          assertThat(team.merge("olga", team.request("wet", "main")).getEntities()).isEqualTo(2);
        });
  }
}
