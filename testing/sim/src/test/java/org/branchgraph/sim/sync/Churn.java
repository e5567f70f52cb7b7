package org.branchgraph.sim.sync;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Edit;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.model.Graph;

/**
 * Random work on so few ids, values and keys that much of it repeats what has been collected.
 *
 * @param puts whether entities are also made by {@code put}
 */
record Churn(Site site, Choices choices, boolean puts, List<String> steps) {
  private static final List<String> IDS = List.of("a", "b", "c", "d");

  void note(String step) {
    steps.add(step);
  }

  /** Gives one of the ids more links than a merge reads in one page. */
  void makeHub(String branch) {
    site.branch(branch)
        .write(
            tx -> {
              tx.create("a", "Dam", Map.of());
              for (int i = 0; i < 1100; i++) {
                tx.importLink("a", "to", "root", "well " + i, Map.of(), "wells");
              }
            });
  }

  /** Commits, undoes some of that, tags, and lets the collector run. */
  void work(String branch) {
    for (int left = choices.random().nextInt(1, 5); left > 0; left--) {
      long before = site.branch(branch).latestStamp();
      long stamp = commit(branch);
      if (choices.chance(0.1)) {
        note("revert");
        new Commits(site).revert(branch, stamp, Side.NEITHER);
      } else if (choices.chance(0.1)) {
        note("reset");
        new Commits(site).reset(branch, before);
      } else if (choices.chance(0.3)) {
        note("tag");
        site.tag(branch, "t" + steps.size(), stamp);
      }
      if (choices.chance(0.5)) {
        note("age");
        site.age();
      }
    }
  }

  long commit(String branch) {
    note("on " + branch + ", which has " + site.graph(branch));
    return site.branch(branch)
        .write(
            tx -> {
              Graph graph = Site.graph(tx);
              // Else it might change nothing, and be no commit.
              tx.set("root", Map.of("step", steps.size()));
              for (int i = 0; i < 6; i++) {
                edit(
                    edit -> {
                      if (graph.apply(edit) == null) {
                        tx.edit(edit);
                        note(
                            "  "
                                + TextFormat.printer()
                                    .emittingSingleLine(true)
                                    .printToString(edit));
                      }
                    });
              }
            });
  }

  private void edit(Edits editor) {
    String id = choices.pick(IDS);
    String from = choices.chance(0.3) ? "root" : choices.pick(IDS);
    String type = choices.pick(List.of("", "Dam"));
    Map<String, Object> props =
        choices.pick(List.of(Map.of(), Map.of("x", 1), Map.of("x", 2), Map.of("y", 1)));
    ByteString content = ByteString.copyFromUtf8(choices.pick(List.of("", "", "log")));
    int dice = choices.random().nextInt(puts ? 0 : 2, 17);
    switch (dice) {
      case 0, 1 -> editor.put(id, type, props, content);
      case 2, 3, 4 -> editor.create(id, type, props, content);
      case 5, 6, 7 -> editor.link(from, "to", id);
      case 8, 9 -> editor.importLink(from, "to", id, "k", props, "river");
      case 10, 11, 12 -> editor.unlink(from, "to", id);
      case 13 -> editor.set(id, props);
      case 14 -> editor.setContent(id, content);
      case 15 ->
          editor.edit(
              (choices.chance(0.3)
                      ? Edit.newBuilder().setKeep(id)
                      : Edit.newBuilder().setRelease(id))
                  .build());
      default -> editor.delete(id);
    }
  }
}
