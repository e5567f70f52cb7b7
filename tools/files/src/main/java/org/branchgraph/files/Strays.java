package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.collect.PeekingIterator;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.client.Link;

/**
 * Finds the reaches that get a new link, give up none, and have an imported link that no row lists.
 * The prop that named that link may have been changed, removed or renamed, or another table made
 * it. The branch looks the same either way, so the user must say which.
 */
final class Strays {
  private final Plan plan;
  private final Staging staging;
  private final Graph graph;
  private final Sorter byReach;

  Strays(Plan plan, Graph graph, Scratch scratch) {
    this.graph = graph;
    this.plan = plan;
    this.staging = plan.staging;
    this.byReach = new Sorter(scratch);
  }

  static String cause(Link link) {
    return ("no row lists the %s link from %s to %s with the key %s, and the branch does not show whether"
            + " this table made it; pass --replace to remove the links that the rows do not list, or --add to keep it")
        .formatted(
            quote(link.type()), quote(link.source()), quote(link.target()), quote(link.key()));
  }

  /** Takes a row's new link, a link that a row gives up, or a stray one that stays. */
  void note(Fact fact) {
    Sheet sheet = staging.sheet(fact);
    if (sheet.tiesLinksToRows() && plan.existingEntities.sum() > 0) {
      byReach.add(fact.under(staging.reachOf(fact, Link.of(fact.link()))));
    }
  }

  void settle() {
    byReach.forEachRange(
        facts -> {
          while (facts.hasNext()) {
            settleReach(facts);
          }
        });
  }

  private void settleReach(PeekingIterator<Fact> facts) {
    List<Fact> rows = new ArrayList<>();
    Set<Link> strays = new LinkedHashSet<>();
    boolean givesUp = false;
    for (String reach = facts.peek().name();
        facts.hasNext() && facts.peek().name().equals(reach); ) {
      Fact fact = facts.next();
      switch (fact.tag()) {
        case OWN -> givesUp = true;
        case STRAY -> strays.add(Link.of(fact.link()));
        default -> rows.add(fact);
      }
    }
    if (givesUp) {
      return;
    }
    for (Link link : strays) {
      rows.stream()
          .filter(row -> mayReplace(row, link))
          .findFirst()
          .ifPresent(row -> settle(row, link));
    }
  }

  private boolean mayReplace(Fact row, Link link) {
    return (staging.hasMadeKey(link) || row.link().getKey().equals(link.key()))
        && !graph.entities(List.of(row.name())).isEmpty();
  }

  private void settle(Fact row, Link link) {
    if (staging.options.existing.replaces()) {
      plan.reachChanges.add(Fact.ofReach(row.name(), Edits.unlink(link)));
      plan.removed.increment();
    } else {
      plan.refusals.offer(row, cause(link));
    }
  }
}
