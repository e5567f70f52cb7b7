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
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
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

  static Rule query(String name, String text) {
    return Rule.newBuilder().setName(name).setQuery(text).build();
  }

  static void create(Colleagues team, String user, String branch, Rule rule) {
    var request = ChangeRuleRequest.newBuilder().setBranch(branch).setCreate(rule);
    team.call(
        user, BranchRulesGrpc.getChangeRuleMethod(), request.setRequestId(team.newId()).build());
  }

  static Colleagues withRules(Site site, String branch) {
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
        found.put("loops", link);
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
    before.links().keySet().forEach(old -> added.remove("loops", old));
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

  /** The rules that refuse a fork's second query, on a target that has run the first. */
  private static List<String> refusing(Site site, Rule rule, String before, String change) {
    Colleagues team = new Colleagues(site);
    String trunk = "trunk" + Long.toUnsignedString(team.newId());
    site.branch("main").fork(trunk).write(tx -> tx.query(before));
    create(team, ADMIN, trunk, rule);
    site.branch(trunk).fork(trunk + "-work").write(tx -> tx.query(change));
    MergeResult result = team.merge("olga", team.request(trunk + "-work", trunk));
    return result.getConflictsList().stream().map(MergeConflict::getName).distinct().toList();
  }

  @Test
  void rowsAreComparedAsCypherComparesThem() {
    Site.play(
        1,
        site -> {
          assertThat(
                  refusing(
                      site,
                      query("rising", "MATCH (g:Gauge) WHERE g.at[0] > g.at[1] RETURN g.at"),
                      "CREATE (:Gauge {at: [3, 1, 2]})",
                      "MATCH (g:Gauge) SET g.at = [1, 2, 3] CREATE (:Gauge {at: [2, 1, 3]})"))
              .containsExactly("rising");
          String twins = "CREATE (:Gauge {code: 1, n: 1}), (:Gauge {code: 1, n: 2})";
          String asDouble = "MATCH (g:Gauge {n: 1}) SET g.code = 1.0";
          assertThat(refusing(site, RULES.getFirst(), twins, asDouble)).isEmpty();
          for (String collected : List.of("g", "g.n")) {
            for (int edited : List.of(1, 2)) {
              String text = "MATCH (g:Gauge) RETURN g.code, collect(%s)".formatted(collected);
              String edit = "MATCH (g:Gauge {n: %s}) SET g.code = 1.0".formatted(edited);
              assertThat(refusing(site, query("groups", text), twins, edit)).isEmpty();
            }
          }
        });
  }

  @Test
  void aCollectedListHasNoOrderWhereverItEndsUp() {
    List<String> endings =
        List.of(
            "RETURN {numbers: collect(g.n)}",
            "WITH collect(g.n) AS l RETURN l[..10]",
            "WITH g ORDER BY g.code RETURN collect(g.n)",
            "RETURN [1, collect(g.n)]",
            "WITH g.code AS code, collect(g.n) AS l RETURN collect({code: code, numbers: l})",
            "WITH collect(g.n) AS l UNWIND [l] AS again RETURN again",
            "WITH collect(g) AS l RETURN reduce(sum = [], x IN l | sum + x.n)",
            "WITH collect(g) AS l RETURN CASE size(l) WHEN 2 THEN [x IN l | x.n] END",
            "RETURN g, COLLECT { MATCH (h:Gauge) RETURN h.n ORDER BY h.code }",
            "CALL () { MATCH (h:Gauge) RETURN collect(h.n) AS l } RETURN g, l",
            "RETURN [0] AS l UNION MATCH (g:Gauge) RETURN collect(g.n) AS l");
    Site.play(
        1,
        site -> {
          String twins = "CREATE (:Gauge {code: 1, n: 1}), (:Gauge {code: 1, n: 2})";
          List<String> refused = new ArrayList<>();
          for (String ending : endings) {
            Rule rule = query("groups", "MATCH (g:Gauge) " + ending);
            for (int edited : List.of(1, 2)) {
              String edit = "MATCH (g:Gauge {n: %s}) SET g.note = 'dry'".formatted(edited);
              refusing(site, rule, twins, edit).forEach(_ -> refused.add(ending));
            }
          }
          assertThat(refused).isEmpty();
        });
  }

  @Test
  void aStoredListKeepsItsOrderBesideACollectedOne() {
    List<String> endings =
        List.of(
            "RETURN collect(g.at)",
            "RETURN g.at, collect(g)",
            "RETURN collect({stages: g.at})",
            "WITH collect(g) AS l UNWIND l AS each RETURN each.at",
            "WITH collect(g) AS l RETURN [x IN l | x.at]");
    Site.play(
        1,
        site -> {
          for (String ending : endings) {
            Rule rule = query("rising", "MATCH (g:Gauge) " + ending);
            String change = "MATCH (g:Gauge) SET g.at = [2, 1, 3]";
            assertThat(refusing(site, rule, "CREATE (:Gauge {at: [3, 1, 2]})", change))
                .as(ending)
                .containsExactly("rising");
          }
        });
  }

  @Test
  void aNewLinkBesideOneOnACycleIsRefused() {
    Site.play(
        1,
        site ->
            assertThat(
                    refusing(
                        site,
                        RULES.get(2),
                        "CREATE (a:Reach {n: 1})-[:to]->(:Reach)-[:to]->(a)",
                        "MATCH (a:Reach {n: 1})-[:to]->(b) CREATE (a)-[:to]->(b)"))
                .containsExactly("loops"));
  }

  /** Runs a large merge of {@code work}, and meanwhile the other work after so long. */
  static MergeResult mergeBeside(Site site, long millis, Runnable other) {
    Merges merges = new Merges(site);
    var request =
        merges.request("work", "main").setPieceRecords(2).setPrefer(MergeRequest.Side.SOURCE);
    site.world.network().setDelay(1, 5);
    Promise<MergeResult> merge = site.world.lane().spawn(() -> merges.run(request));
    site.world.sleep(millis);
    other.run();
    return merge.await();
  }

  /** Successive seeds meet the merge at later and later steps. */
  private static long midway(Site site) {
    return 100 + 250 * (site.world.seed() % 6);
  }

  static void assertAddsNoViolation(Site site, MergeResult merge) {
    if (merge.getStamp() != 0) {
      Graph before = Site.graph(site.branch("main").at(merge.getStamp() - 1));
      Graph after = Site.graph(site.branch("main").at(merge.getStamp()));
      assertThat(newlyBroken(before, after)).isEmpty();
    }
  }

  private static void forkWithBulk(Site site) {
    forkWithBulk(site, 100);
  }

  static void forkWithBulk(Site site, int entities) {
    for (String id : IDS.subList(0, 4)) {
      site.branch("main")
          .write(
              tx -> {
                tx.create(id, "Reach", Map.of("km", 1));
                tx.keep(id);
              });
    }
    // Both ends of the link that closes the ring lie apart from all that the merge touches.
    site.branch("main").write(tx -> tx.link("e1", "to", "e2"));
    site.branch("main").write(tx -> tx.link("e3", "to", "e0"));
    site.branch("main").fork("work");
    site.populate("work", "r", entities);
  }

  @Test
  void aSmallMergeIsJudgedWithTheCommitsThatOvertakeIt() {
    Site.play(
        1,
        site -> {
          withRules(site, "main");
          forkWithBulk(site);
          Merges merges = new Merges(site);
          site.world.network().setDelay(1, 5);
          for (int millis = 0; millis < 400; millis += 20) {
            site.branch("main").fork("try" + millis).write(tx -> tx.link("e0", "to", "e1"));
            var request = merges.request("try" + millis, "main").setPieceRecords(0);
            Promise<MergeResult> merge = site.world.lane().spawn(() -> merges.run(request));
            site.world.sleep(millis);
            site.branch("main").write(tx -> tx.link("e2", "to", "e3"));
            assertAddsNoViolation(site, merge.await());
            site.branch("main").write(tx -> tx.unlink("e2", "to", "e3"));
            if (merge.await().getStamp() != 0) {
              site.branch("main").write(tx -> tx.unlink("e0", "to", "e1"));
            }
          }
        });
  }

  @Test
  void aLargeMergeIsJudgedWithTheCommitsThatOvertakeIt() {
    Site.play(
        6,
        site -> {
          withRules(site, "main");
          forkWithBulk(site);
          site.branch("work").write(tx -> tx.link("e0", "to", "e1"));
          Runnable back = () -> site.branch("main").write(tx -> tx.link("e2", "to", "e3"));
          assertAddsNoViolation(site, mergeBeside(site, midway(site), back));
        });
  }

  @Test
  void aLargeMergeDoesNotUndoARepair() {
    Site.play(
        6,
        site -> {
          withRules(site, "main");
          forkWithBulk(site);
          List.of("main", "work")
              .forEach(name -> site.branch(name).write(tx -> tx.set("e2", Map.of("km", -1))));
          Runnable repair = () -> site.branch("main").write(tx -> tx.set("e2", Map.of("km", 7)));
          assertAddsNoViolation(site, mergeBeside(site, midway(site), repair));
        });
  }

  @Test
  void aRuleThatIsMadeDuringALargeMergeSeesTheMergesBeforeIt() {
    Site.play(
        3,
        site -> {
          Colleagues team = new Colleagues(site);
          forkWithBulk(site);
          site.branch("work").write(tx -> tx.link("e0", "to", "e1"));
          site.branch("main").fork("other").write(tx -> tx.link("e2", "to", "e3"));
          Runnable overtake =
              () -> {
                Merges merges = new Merges(site);
                merges.run(merges.request("other", "main").setPieceRecords(0));
                create(team, ADMIN, "main", RULES.get(2));
              };
          assertThat(rulesIn(mergeBeside(site, 500, overtake))).containsExactly("loops");
        });
  }

  @Test
  void aMergeThatOutlastsRetentionIsJudgedAllTheSame() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRetention(2000));
          withRules(site, "main");
          site.branch("main").fork("work");
          site.populate("work", "r", 100);
          world.network().setDelay(1, 100);
          Merges merges = new Merges(site);
          for (boolean dry : List.of(true, false)) {
            var request = merges.request("work", "main").setPieceRecords(2).setDryRun(dry);
            MergeResult result = merges.run(request);
            assertThat(result.getConflictsList()).isEmpty();
            assertThat(result.getEntities()).isEqualTo(100);
          }
        });
  }
}
