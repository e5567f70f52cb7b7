package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.model.Graph.Arc;

/** What a merge has listed under either preference. */
record ListedConflicts(List<MergeConflict> all) {
  private static final Set<String> OF_BODIES = Set.of("type", "prop", "content", "kept");

  /** Takes the results of the two preferences. */
  void assertCover(Graph one, Graph other) {
    assertCoverWhatItHas(one, other);
    assertCoverWhatItHas(other, one);
  }

  private void assertCoverWhatItHas(Graph graph, Graph other) {
    graph
        .entities()
        .forEach(
            (id, entity) -> {
              if (!other.entities().containsKey(id)) {
                // What comes back brings all that it links to.
                assertThat(all)
                    .as("only one has %s", id)
                    .anyMatch(each -> leads(graph, each.getId(), id));
              } else if (!entity.equals(other.entities().get(id))) {
                // Being kept is the first step of a path.
                boolean keptByOne = entity.kept() != other.entities().get(id).kept();
                assertThat(all)
                    .as("%s differs", id)
                    .anyMatch(
                        each ->
                            (each.getId().equals(id) && OF_BODIES.contains(each.getKind()))
                                || (keptByOne
                                    && each.getKind().equals("unreachable")
                                    && leads(graph, id, each.getId())));
              }
            });
    graph
        .only(other.entities()::containsKey)
        .links()
        .forEach(
            (arc, props) -> {
              if (other.entities().containsKey(arc.target())
                  && !props.equals(other.links().get(arc))) {
                assertThat(all).as("%s differs", arc).anyMatch(each -> covers(each, arc, graph));
              }
            });
  }

  private static boolean covers(MergeConflict conflict, Arc arc, Graph graph) {
    boolean isAtSource = conflict.getId().equals(arc.source());
    return switch (conflict.getKind()) {
      case "link" ->
          isAtSource
              && conflict
                  .getName()
                  .equals("%s -> %s (%s)".formatted(arc.type(), arc.target(), arc.key()));
      case "route" ->
          isAtSource && (conflict.getSource() + conflict.getTarget()).contains(" " + arc.target());
      case "unreachable" -> leads(graph, arc.target(), conflict.getId());
      default -> false;
    };
  }

  private static boolean leads(Graph graph, String from, String to) {
    return Iterables.contains(
        Traverser.<String>forGraph(
                id -> Lists.transform(graph.arcsAt(id, false, "to"), Arc::target))
            .breadthFirst(from),
        to);
  }
}
