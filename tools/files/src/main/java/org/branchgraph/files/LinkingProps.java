package org.branchgraph.files;

import static org.branchgraph.files.IdProps.canonical;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.branchgraph.client.Link;
import org.branchgraph.files.Column.Role;

/**
 * Tells the props that may have been imported as the far ends of links from those that name a
 * neighbour by chance, as a length or a river's outlet may. The former have links to show for it.
 */
final class LinkingProps {
  private static final int ENTITIES_SAMPLED = 1_000;

  private record Use(String prop, Role end, String type) {}

  private final Graph graph;
  private final Map<Use, Boolean> known = new HashMap<>();

  LinkingProps(Graph graph) {
    this.graph = graph;
  }

  /** Whether the prop's entities are this end of links of the type, to the ids that it names. */
  synchronized boolean includes(String prop, Role end, String type) {
    return known.computeIfAbsent(new Use(prop, end, type), this::isLinked);
  }

  /** Half of its values will do, since some may mean no link, or have lost theirs to an edit. */
  private boolean isLinked(Use use) {
    SetMultimap<String, String> unlinked = HashMultimap.create();
    Set<String> holders = new HashSet<>();
    graph.scan(
        null,
        entity -> {
          for (String far : IdProps.ids(entity.props().get(use.prop))) {
            unlinked.put(far, entity.id());
            holders.add(entity.id());
          }
          return holders.size() < ENTITIES_SAMPLED;
        });
    int values = unlinked.keySet().size();
    Consumer<Link> strikeOut =
        link -> {
          if (link.type().equals(use.type)) {
            boolean out = use.end == Role.SOURCE;
            unlinked.remove(
                canonical(out ? link.target() : link.source()),
                out ? link.source() : link.target());
          }
        };
    if (use.end == Role.SOURCE) {
      graph.linksFrom(List.copyOf(holders), strikeOut);
    } else {
      graph.linksTo(List.copyOf(holders), strikeOut);
    }
    return 2 * unlinked.keySet().size() <= values;
  }
}
