package org.branchgraph.sim.sync;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.branchgraph.sim.SimCluster.ADMIN_TOKEN;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.AlterBranchRequest;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.pump.Merger;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Graph.Arc;
import org.junit.jupiter.api.Test;

/** Three-way merge. */
class MergeTest {
  @Test
  void randomMergesAgreeWithTheModelLeaveNoDanglingLinkAndRepeatAsNothing() {
    Site.play(
        40,
        site -> {
          site.scramble("main", 50);
          Graph base = site.graph("main");
          site.branch("main").forkMany(List.of("a", "b"), 0);
          String into = site.world.pick(List.of("main", "b"));
          site.scramble("a", site.world.random().nextInt(1, 25));
          site.scramble(into, site.world.random().nextInt(1, 25));
          Graph source = site.graph("a");
          Graph target = site.graph(into);

          MergeResult result = merge(site, "a", into, Side.NEITHER);
          Side prefer = site.world.pick(List.of(Side.SOURCE, Side.TARGET));
          if (result.getConflictCount() > 0) {
            assertThat(result.getStamp()).isZero();
            assertThat(site.graph(into)).isEqualTo(target);
            result = merge(site, "a", into, prefer);
          }
          Graph merged = site.graph(into);
          Set<String> disputed = new HashSet<>();
          result.getConflictsList().stream()
              .filter(each -> each.getKind().equals("entity"))
              .forEach(each -> disputed.add(each.getId()));
          Graph winner = prefer == Side.SOURCE ? source : target;
          disputed.forEach(
              id -> assertThat(merged.entities().get(id)).isEqualTo(winner.entities().get(id)));
          List<Map<String, Object>> sides =
              Stream.of(base, source, target, merged)
                  .map(graph -> facts(graph.only(id -> !disputed.contains(id))))
                  .toList();
          Map<String, Object> expected = threeWay(sides.get(0), sides.get(1), sides.get(2), prefer);
          Graph undisputed = winner.only(id -> !disputed.contains(id));
          for (MergeConflict conflict : result.getConflictsList()) {
            // These are settled by links that are in no conflict themselves.
            if (conflict.getKind().equals("unreachable")) {
              linksLeadingTo(conflict.getId(), winner, merged).stream()
                  .filter(undisputed.links()::containsKey)
                  .forEach(arc -> expected.putIfAbsent("link " + arc, winner.links().get(arc)));
            } else if (conflict.getKind().equals("route")) {
              for (Arc arc : undisputed.arcsAt(conflict.getId(), false, conflict.getName())) {
                if (merged.links().containsKey(arc)) {
                  expected.putIfAbsent("link " + arc, winner.links().get(arc));
                }
              }
              Graph loser = prefer == Side.SOURCE ? target : source;
              loser.arcsAt(conflict.getId(), false, conflict.getName()).stream()
                  .filter(
                      arc -> !winner.links().containsKey(arc) && !merged.links().containsKey(arc))
                  .forEach(arc -> expected.remove("link " + arc));
            }
          }
          assertThat(sides.get(3)).isEqualTo(expected);
          site.assertSound();

          MergeResult again = merge(site, "a", into, Side.NEITHER);
          assertThat(again.getConflictCount() + again.getEntities() + again.getLinks()).isZero();
          assertThat(site.graph(into)).isEqualTo(merged);
        });
  }

  @Test
  void conflictsNameWhatEachSideHas() {
    Site.play(
        1,
        site -> {
          site.populate("main", "r", 3);
          SimBranch main = site.branch("main");
          SimBranch wet = main.fork("wet");
          wet.write(tx -> tx.set("r0", Map.of("flow", 5, "depth", 1)));
          main.write(tx -> tx.set("r0", Map.of("flow", 6, "width", 1)));
          site.remove("wet", "r1");
          main.write(tx -> tx.link("r0", "feeds", "r1"));
          wet.write(tx -> tx.link("r0", "feeds", "r2"));
          site.remove("main", "r2");

          assertThat(merge(site, "wet", "main", Side.NEITHER).getConflictsList())
              .extracting(
                  each ->
                      String.join(
                          " ",
                          each.getKind(),
                          each.getId(),
                          each.getName(),
                          each.getBase(),
                          each.getSource(),
                          each.getTarget()))
              .containsExactlyInAnyOrder(
                  "prop r0 flow 0 5 6",
                  "entity r1  exists deleted linked",
                  "entity r2  exists linked deleted");
          merge(site, "wet", "main", Side.SOURCE);
          assertThat(site.graph("main").live()).containsExactly("r0", "r2", "root");
        });
  }

  @Test
  void laterMergeStartsFromTheEarlierOneInEitherDirectionAlsoPastRetention() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRetention(5000));
          site.populate("main", "r", 2);
          SimBranch main = site.branch("main");
          SimBranch wet = main.fork("wet");
          wet.write(tx -> tx.set("r0", Map.of("flow", 5)));
          wet.write(tx -> tx.set("r1", Map.of("flow", 5)));
          merge(site, "wet", "main", Side.NEITHER);
          wet.write(tx -> tx.set("r0", Map.of("flow", 0)));
          main.write(tx -> tx.set("r1", Map.of("flow", 8)));
          site.age();

          assertThat(merge(site, "wet", "main", Side.NEITHER).getEntities()).isOne();
          assertThat(main.<Long>read(tx -> tx.number("r0", "flow"))).isZero();
          assertThat(merge(site, "main", "wet", Side.NEITHER).getEntities()).isOne();
          assertThat(site.digest("wet")).isEqualTo(site.digest("main"));
        });
  }

  @Test
  void forksThatBothTookTheirParentsChangesStartFromTheOlderOfThoseMerges() {
    Seeds.run(
        2,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRetention(5000));
          site.populate("main", "r", 2);
          SimBranch main = site.branch("main");
          main.forkMany(List.of("wet", "dry"), 0);
          main.write(tx -> List.of("r0", "r1").forEach(id -> tx.set(id, Map.of("flow", 5))));
          merge(site, "main", "wet", Side.NEITHER);
          main.write(tx -> tx.set("r0", Map.of("flow", 0)));
          merge(site, "main", "dry", Side.NEITHER);
          site.branch("wet").write(tx -> tx.set("r1", Map.of("flow", 6)));
          site.age();

          List<String> way = world.seed() % 2 == 0 ? List.of("wet", "dry") : List.of("dry", "wet");
          assertThat(merge(site, way.get(0), way.get(1), Side.NEITHER).getConflictsList())
              .isEmpty();
          Graph merged = site.graph(way.get(1));
          assertThat(Stream.of("r0", "r1").map(id -> merged.entities().get(id).number("flow")))
              .containsExactly(0L, 6L);
        });
  }

  @Test
  void mergesInBothDirectionsAtOnceLeaveOneBase() {
    Site.play(
        24,
        site -> {
          site.populate("main", "r", 4);
          site.branch("main").fork("wet").write(tx -> tx.set("r1", Map.of("flow", 7)));
          site.branch("main").write(tx -> tx.set("r2", Map.of("flow", 7)));
          int pieceRecords = site.world.pick(List.of(0, 2));
          var forth = site.world.start(() -> mergeVia(site, 0, "wet", "main", pieceRecords));
          site.world.sleep(site.world.random().nextInt(5));
          mergeVia(site, 1, "main", "wet", pieceRecords);
          forth.await();

          // Against the wrong base, a value that is put back looks unchanged.
          long flow = site.world.pick(List.of(0L, 10L));
          String editor = site.world.pick(List.of("main", "wet"));
          site.branch(editor)
              .write(
                  tx -> {
                    tx.set("r1", Map.of("flow", flow + 1));
                    tx.set("r2", Map.of("flow", flow + 2));
                  });
          Graph edited = site.graph(editor);
          assertThat(merge(site, "wet", "main", Side.NEITHER).getConflictsList()).isEmpty();
          assertThat(site.graph("main")).isEqualTo(edited);
        });
  }

  @Test
  void mergeWaitsOnlyAWhileForAnOppositeOneThatLostItsNode() {
    Site.play(
        4,
        site -> {
          SimBranch wet = site.branch("main").fork("wet");
          site.populate("wet", "w", 1);
          site.populate("main", "m", 1);
          site.world.start(() -> ClientError.codeOf(() -> mergeVia(site, 0, "wet", "main", 0)));
          while (Pins.on(site.cluster.node(0).gateway().catalog().view(), wet.id()).isEmpty()) {
            site.world.sleep(1);
          }
          site.cluster.node(0).crash();

          long began = site.world.millis();
          mergeVia(site, 1, "main", "wet", 0);
          assertThat(site.world.millis() - began).isLessThan(300_000);
          assertThat(site.graph("wet").live()).containsExactly("m0", "root", "w0");
        });
  }

  @Test
  void requestThatWasLeftOnACutOffNodeTakesNoLaterChangeAlong() {
    Site.play(
        6,
        site -> {
          site.branch("main").fork("wet");
          site.world.sleep(1000);
          List<String> nodes = site.cluster.nodes().stream().map(SimNode::address).toList();
          site.world.network().partition(nodes.subList(0, 1), nodes.subList(1, 3));
          Frontend cutOff = requireNonNull(site.cluster.node(0).door()).frontend();
          var request =
              MergeRequest.newBuilder().setSource("wet").setTarget("main").setRequestId(7).build();
          var method = MergesGrpc.getMergeMethod();
          var answeredElsewhere = new AtomicBoolean();
          Deadline patience = cutOff.lane().deadline(120_000).abandonedWhen(answeredElsewhere::get);
          var left =
              site.world
                  .lane()
                  .on(cutOff.lane(), () -> cutOff.call(method, ADMIN_TOKEN, request, patience));
          site.world.sleep(3000);
          SimClient client = site.cluster.client(site.cluster.node(1));
          assertThat(client.call(method, request).getEntities()).isZero();
          answeredElsewhere.set(true);
          client.branch("wet").write(tx -> tx.create("draft", "Reach", Map.of()));

          site.world.network().heal();
          left.settle();

          assertThat(site.graph("main").entities()).containsOnlyKeys("root");
        });
  }

  @Test
  void protectedBranchTakesMergesOnlyFromItsWriters() {
    Site.play(
        1,
        site -> {
          site.branch("main").fork("wet");
          site.populate("wet", "r", 1);
          var alter = AlterBranchRequest.newBuilder().setName("main");
          alter.getWritersBuilder().addUsers("somebody-else");
          site.client.call(BranchesGrpc.getAlterBranchMethod(), alter.build());

          assertThat(ClientError.codeOf(() -> merge(site, "wet", "main", Side.SOURCE)))
              .isEqualTo(ErrorCode.DENIED);
          assertThat(site.graph("main").entities()).containsOnlyKeys("root");
        });
  }

  @Test
  void mergeUnderFaultsIsAllOrNothingAndLosesNoConcurrentEdit() {
    Site.play(
        10,
        site -> {
          site.populate("main", "r", 20);
          SimBranch main = site.branch("main");
          main.fork("wet")
              .write(tx -> IntStream.range(0, 20).forEach(i -> tx.set("r" + i, Map.of("wet", 1))));
          // All nodes may be down for a while, and a commit's fate has to be learned after that.
          site.client.withTimeout(120_000);
          Nemesis nemesis =
              Nemesis.start(
                  site.cluster,
                  Set.of(Nemesis.Fault.CRASH, Nemesis.Fault.DELAY, Nemesis.Fault.SPLIT),
                  150);
          // These faults seldom leave a majority, so progress can be demanded only once they end.
          var storm =
              site.world.start(
                  () -> {
                    site.world.sleep(20_000);
                    nemesis.stop();
                  });
          var editing =
              site.world.start(
                  () ->
                      IntStream.range(0, 20)
                          .forEach(i -> main.write(tx -> tx.add("r3", Map.of("count", 1)))));
          boolean merged = false;
          while (!merged) {
            merged = ClientError.codeOf(() -> merge(site, "wet", "main", Side.NEITHER)) == null;
            long wet =
                site.graph("main").entities().values().stream()
                    .mapToLong(thing -> thing.number("wet"))
                    .sum();
            assertThat(wet).isIn(20L, merged ? 20L : 0L);
          }
          editing.await();
          storm.await();
          assertThat(main.<Long>read(tx -> tx.number("r3", "count"))).isEqualTo(20);
        });
  }

  private static MergeResult merge(Site site, String source, String target, Side prefer) {
    var request = MergeRequest.newBuilder().setSource(source).setTarget(target).setPrefer(prefer);
    return site.client.call(MergesGrpc.getMergeMethod(), request.build());
  }

  private static void mergeVia(Site site, int node, String source, String target, int records) {
    MergeRequest.Builder request =
        MergeRequest.newBuilder()
            .setSource(source)
            .setTarget(target)
            .setPieceRecords(records)
            .setRequestId(site.world.random().nextLong());
    SimClient client = site.cluster.client(site.cluster.node(node));
    assertThat(Merger.merge(client.remote(), request.build(), progress -> {}).getConflictsList())
        .isEmpty();
  }

  /** On paths that both graphs have. */
  private static List<Arc> linksLeadingTo(String id, Graph winner, Graph merged) {
    Graph shared = winner.copy();
    shared.links().keySet().retainAll(merged.links().keySet());
    Set<String> above = shared.reach(id, true, null, Integer.MAX_VALUE);
    return shared.links().keySet().stream()
        .filter(arc -> above.contains(arc.source()))
        .filter(arc -> arc.target().equals(id) || above.contains(arc.target()))
        .toList();
  }

  /** Every type, prop, content and link, by name. */
  private static Map<String, Object> facts(Graph graph) {
    Map<String, Object> facts = new TreeMap<>();
    graph.links().forEach((arc, props) -> facts.put("link " + arc, props));
    graph
        .entities()
        .forEach(
            (id, thing) -> {
              facts.put("type " + id, thing.type());
              thing.props().forEach((name, value) -> facts.put("prop " + id + " " + name, value));
              if (!thing.content().isEmpty()) {
                facts.put("content " + id, thing.content());
              }
            });
    return facts;
  }

  private static Map<String, Object> threeWay(
      Map<String, Object> base,
      Map<String, Object> source,
      Map<String, Object> target,
      Side prefer) {
    Map<String, Object> merged = new TreeMap<>(target);
    for (String fact : Sets.union(base.keySet(), source.keySet())) {
      boolean uncontested = Objects.equals(base.get(fact), target.get(fact));
      if (!Objects.equals(base.get(fact), source.get(fact))
          && (uncontested || prefer == Side.SOURCE)) {
        merged.compute(fact, (name, old) -> source.get(fact));
      }
    }
    return merged;
  }
}
