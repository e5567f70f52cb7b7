package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Query;
import org.jspecify.annotations.Nullable;

/**
 * A model of a branch: a number for each entity that the root links to. Gauges change theirs and
 * stay. Dams come and go, and keep theirs.
 */
record Facts(SortedMap<String, Long> levels) {
  static final String SCRAP = "scrap/";

  /** It leaves out the scraps, which nothing links to, since the collector may take them. */
  static Facts read(SimTransaction tx) {
    Graph graph = Query.everything(id -> !id.startsWith(SCRAP)).ask().apply(tx);
    SortedMap<String, Long> levels = new TreeMap<>();
    graph.entities().forEach((id, thing) -> levels.put(id, thing.number("level")));
    levels.remove("root");
    assertThat(graph.links().keySet())
        .extracting(Graph.Arc::target)
        .containsExactlyElementsOf(levels.keySet());
    return new Facts(levels);
  }

  Facts with(String id, @Nullable Long level) {
    SortedMap<String, Long> changed = new TreeMap<>(levels);
    changed.compute(id, (unused, old) -> level);
    return new Facts(changed);
  }

  /** Makes the edits that lead from these facts to the others. */
  void editInto(Facts next, SimTransaction tx) {
    for (String id : differences(next)) {
      Long level = next.levels.get(id);
      if (level == null) {
        tx.unlink("root", "has", id);
        tx.delete(id);
      } else if (levels.containsKey(id)) {
        tx.set(id, Map.of("level", level));
      } else {
        tx.create(id, "", Map.of("level", level));
        tx.link("root", "has", id);
      }
    }
  }

  Set<String> conflicts(Facts base, Facts source) {
    Set<String> ids = base.differences(source);
    ids.retainAll(differences(base));
    ids.retainAll(differences(source));
    return ids;
  }

  /** The three-way merge into these facts. */
  Facts merge(Facts base, Facts source, Side prefer) {
    Set<String> taken = base.differences(source);
    if (prefer != Side.SOURCE) {
      taken.removeAll(conflicts(base, source));
    }
    Facts merged = this;
    for (String id : taken) {
      merged = merged.with(id, source.levels.get(id));
    }
    return merged;
  }

  private Set<String> differences(Facts other) {
    Set<String> ids = new TreeSet<>(Sets.union(levels.keySet(), other.levels.keySet()));
    ids.removeIf(id -> Objects.equals(levels.get(id), other.levels.get(id)));
    return ids;
  }
}
