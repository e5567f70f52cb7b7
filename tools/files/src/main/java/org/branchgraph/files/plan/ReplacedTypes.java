package org.branchgraph.files.plan;

import com.google.common.collect.PeekingIterator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.branchgraph.files.Graph;
import org.branchgraph.files.rows.Staging;
import org.branchgraph.files.scratch.Fact;

/** The types of which {@code --replace-all} deletes every entity that has no row. */
final class ReplacedTypes {
  private static final int BATCH_IDS = 1_000;

  private ReplacedTypes() {}

  /**
   * A row without a type leaves that to other rows and to the branch, so the empty type counts only
   * if some entity of the files ends up with it.
   */
  static Set<String> of(Staging staging, Graph graph) {
    Set<String> types = new HashSet<>(staging.entityTypes);
    var untyped = new AtomicBoolean();
    if (types.remove("")) {
      staging.byId.forEachRange(
          facts -> {
            while (facts.hasNext() && !untyped.get()) {
              List<String> ids = nextWithoutType(facts);
              if (graph.entities(ids).values().stream()
                      .filter(each -> !each.type().isEmpty())
                      .count()
                  < ids.size()) {
                untyped.set(true);
              }
            }
          });
    }
    if (untyped.get()) {
      types.add("");
    }
    return types;
  }

  private static List<String> nextWithoutType(PeekingIterator<Fact> facts) {
    List<String> ids = new ArrayList<>();
    while (facts.hasNext() && ids.size() < BATCH_IDS) {
      String id = facts.peek().name();
      Set<String> given = new HashSet<>();
      while (facts.hasNext() && facts.peek().name().equals(id)) {
        Fact fact = facts.next();
        if (fact.tag() == Fact.Tag.ROW) {
          given.add(fact.entity().type());
        }
      }
      if (given.equals(Set.of("")) && !id.equals(Graph.ROOT)) {
        ids.add(id);
      }
    }
    return ids;
  }
}
