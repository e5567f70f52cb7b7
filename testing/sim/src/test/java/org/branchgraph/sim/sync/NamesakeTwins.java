package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.branchgraph.api.Edit;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.world.World;

/**
 * Plays one history on two families of branches. In one, all ids were used and collected before the
 * history began. Whoever creates them again has never seen that, so it must change nothing.
 */
final class NamesakeTwins {
  private static final List<String> IDS = List.of("a", "b", "c");
  private static final String CLEAN = "clean";
  private static final String USED = "used";
  private static final List<String> FAMILIES = List.of(CLEAN, USED);
  private static final int BRANCHES_MAX = 3;

  private record Made(int branch, Map<String, Long> stamps) {}

  private final Site site;
  private final Commits commits;
  private final List<Made> made = new ArrayList<>();
  private final List<String> steps = new ArrayList<>();
  private int branches = 1;

  NamesakeTwins(World world) {
    site = new Site(world, SimSpec.of(1).withRetention(30_000));
    commits = new Commits(site);
    FAMILIES.forEach(family -> site.branch("main").fork(family + 0));
    new Merges(site).draw(USED + 0, "a>b>c>a>a>root");
    long old =
        site.branch(USED + 0)
            .write(
                tx ->
                    IDS.forEach(
                        id ->
                            tx.put(
                                id,
                                "T",
                                Map.of("p", 0),
                                ByteString.copyFromUtf8(id.equals("a") ? "x" : ""))));
    site.tag(USED + 0, "old", old);
    site.age();
    assertThat(IDS).allMatch(id -> site.hasRemainsOf(USED + 0, id));
    fork(0);
  }

  List<String> steps() {
    return steps;
  }

  void takeStep(Choices choices) {
    int one = choices.random().nextInt(BRANCHES_MAX) % branches;
    int other = choices.random().nextInt(BRANCHES_MAX) % branches;
    Side prefer = choices.pick(List.of(Side.SOURCE, Side.TARGET));
    int dice = choices.random().nextInt(20);
    if (dice < 1 && branches < BRANCHES_MAX) {
      fork(one);
    } else if (dice < 5 && one != other) {
      steps.add("merge %s into %s, %s".formatted(one, other, prefer));
      merge(other, family -> new Merges(site).merge(family + one, family + other, prefer));
    } else if (dice == 5 && one > 0) {
      steps.add("rebase %s, %s".formatted(one, prefer));
      same("the conflicts", family -> conflicts(commits.rebase(family + one, prefer)));
      same("the graph", family -> site.graph(family + one));
    } else if (dice > 5 && dice < 12 && !made.isEmpty()) {
      replay(
          choices.pick(made.subList(Math.max(0, made.size() - 4), made.size())),
          other,
          prefer,
          dice % 3);
    } else {
      edit(one, choices);
    }
  }

  private void fork(int parent) {
    steps.add("fork %s from %s".formatted(branches, parent));
    FAMILIES.forEach(family -> site.branch(family + parent).fork(family + branches));
    branches++;
  }

  private void replay(Made commit, int other, Side prefer, int kind) {
    int own = commit.branch();
    String what = "commit %s of %s".formatted(made.indexOf(commit), own);
    Function<String, Long> stamp = commit.stamps()::get;
    if (kind == 0) {
      steps.add("reset to before " + what);
      merge(own, family -> commits.reset(family + own, stamp.apply(family) - 1));
    } else if (kind == 1 || other == own) {
      steps.add("revert %s, %s".formatted(what, prefer));
      merge(own, family -> commits.revert(family + own, stamp.apply(family), prefer));
    } else {
      steps.add("pick %s into %s, %s".formatted(what, other, prefer));
      merge(
          other, family -> commits.pick(family + own, stamp.apply(family), family + other, prefer));
    }
  }

  private void merge(int target, Function<String, MergeResult> merge) {
    Graph before = site.graph(CLEAN + target);
    Map<String, MergeResult> results = Maps.toMap(FAMILIES, merge::apply);
    same("the conflicts", family -> conflicts(results.get(family)));
    noteCommit(target, before, Maps.transformValues(results, MergeResult::getStamp));
  }

  private void noteCommit(int branch, Graph before, Map<String, Long> stamps) {
    if (!same("the graph", family -> site.graph(family + branch)).equals(before)) {
      steps.add("that is commit " + made.size());
      made.add(new Made(branch, stamps));
    }
  }

  private static List<String> conflicts(MergeResult result) {
    return result.getConflictsList().stream()
        .map(each -> String.join(" ", each.getKind(), each.getId(), each.getName()))
        .sorted()
        .toList();
  }

  private void edit(int branch, Choices choices) {
    Graph before = site.graph(CLEAN + branch);
    Graph graph = before.copy();
    List<Edit> edits = new ArrayList<>();
    for (int wanted = choices.random().nextInt(1, 4); edits.size() < wanted; ) {
      editOnce(
          graph,
          choices,
          edit -> {
            if (graph.apply(edit) == null) {
              edits.add(edit);
            }
          });
    }
    steps.add(
        "edit %s: %s"
            .formatted(
                branch,
                edits.stream()
                    .map(TextFormat.printer().emittingSingleLine(true)::printToString)
                    .toList()));
    noteCommit(
        branch,
        before,
        Maps.toMap(
            FAMILIES, family -> site.branch(family + branch).write(tx -> edits.forEach(tx::edit))));
  }

  private static void editOnce(Graph graph, Choices choices, Edits editor) {
    String id = choices.pick(IDS);
    String from = choices.chance(0.3) ? "root" : choices.pick(IDS);
    Map<String, Integer> props =
        Map.of(choices.pick(List.of("p", "q")), choices.random().nextInt(2));
    int dice = choices.random().nextInt(12);
    if (!graph.entities().containsKey(id)) {
      editor.create(
          id,
          choices.pick(List.of("T", "T", "U")),
          props,
          ByteString.copyFromUtf8(choices.pick(List.of("", "x"))));
      return;
    }
    switch (dice) {
      case 0, 1 -> editor.set(id, props);
      case 2 -> editor.set(id, Map.of("p", Props.NONE));
      case 3, 4, 5 -> editor.link(from, "to", id);
      case 6 -> editor.link(from, "to", id, "k", props);
      case 7, 8 -> editor.unlink(from, "to", id);
      case 9 -> editor.keep(id);
      default -> {
        graph.arcsAt(id, true, "to").forEach(arc -> editor.unlink(arc.source(), "to", id));
        editor.delete(id);
      }
    }
  }

  private static <T> T same(String what, Function<String, T> inFamily) {
    T expected = inFamily.apply(CLEAN);
    assertThat(inFamily.apply(USED)).as(what).isEqualTo(expected);
    return expected;
  }
}
