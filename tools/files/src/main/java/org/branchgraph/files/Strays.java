package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.collect.PeekingIterator;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.client.Link;
import org.branchgraph.files.Fact.Tag;
import org.branchgraph.files.ImportOptions.Existing;
import org.jspecify.annotations.Nullable;

/**
 * Finds the imported links that no row lists, of reaches whose props do not settle which links are
 * theirs: the props name none, the rows name none, or the rows add one and give up none. The prop
 * that named such a link may have been changed, removed or renamed, or another table made it. The
 * branch looks the same either way, so the user must say which.
 */
final class Strays {
  private static final int BATCH_IDS = 1_000;

  private final Plan plan;
  private final Staging staging;
  private final Graph graph;
  private final Sorter byReach;

  /** A table with a reach between junctions whose link may be anywhere. */
  private volatile @Nullable Sheet searched;

  Strays(Plan plan, Graph graph, Scratch scratch) {
    this.graph = graph;
    this.plan = plan;
    this.staging = plan.staging;
    this.byReach = new Sorter(scratch);
  }

  static String cause(Link link) {
    return doubtAbout(link)
        + "; pass --replace to remove the links that the rows do not list, or --add to keep it";
  }

  /** The files say nothing of its ends, so --replace does not cover it. */
  private static String farCause(Link link) {
    return doubtAbout(link)
        + "; remove it with `link --remove` if it was this reach's, or pass --add to keep it";
  }

  private static String doubtAbout(Link link) {
    return ("no row lists the %s link from %s to %s with the key %s, and the branch does not show whether"
            + " this table made it")
        .formatted(
            quote(link.type()), quote(link.source()), quote(link.target()), quote(link.key()));
  }

  /** Takes a row's new link, a link that a row gives up, or a stray one that stays. */
  void note(Fact fact) {
    Sheet sheet = staging.sheet(fact);
    if (fact.tag() == Tag.FAR_STRAY
        || (sheet.tiesLinksToRows() && plan.existingEntities.sum() > 0)) {
      byReach.add(fact.under(staging.reachOf(fact, Link.of(fact.link()))));
    }
  }

  /** Takes the row of a reach that may have made any link with this key, or with an import's. */
  void doubt(Fact row, String key) {
    byReach.add(row.naming(new Link("", "", "", key, Map.of())));
  }

  /**
   * Takes the row of a reach between junctions whose link may be anywhere.
   *
   * @param marks the ids and keys that the link may bear
   */
  void search(Fact row, Stream<String> marks) {
    // The whole branch is read for --replace-all in any case, and no stray link stays.
    if (staging.options.existing != Existing.REPLACE_ALL) {
      searched = staging.sheet(row);
      marks.distinct().forEach(mark -> doubt(row.under(mark), mark));
    }
  }

  /** If a reach between junctions has lost its link, passes on all that may bear a reach's mark. */
  void findFarOnes() {
    Sheet sheet = searched;
    if (sheet == null) {
      return;
    }
    List<String> ids = new ArrayList<>();
    graph.scan(
        null,
        entity -> {
          ids.add(entity.id());
          if (ids.size() == BATCH_IDS) {
            graph.linksFrom(List.copyOf(ids), link -> passFarOne(link, sheet));
            ids.clear();
          }
          return true;
        });
    graph.linksFrom(ids, link -> passFarOne(link, sheet));
  }

  private void passFarOne(Link link, Sheet sheet) {
    String reach = staging.copiedReach(link, sheet);
    boolean counted = sheet.tiesLinksToRows() && LinkKeys.isCounted(link.key());
    if (staging.mayBeStray(link, sheet) && (reach != null || !counted)) {
      Fact fact = Fact.of(link, Tag.FAR_STRAY, staging.sheets.indexOf(sheet), 0, -1);
      staging.byEnds.add(reach == null ? fact : fact.forReach(reach));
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
    List<Fact> doubts = new ArrayList<>();
    List<Fact> added = new ArrayList<>();
    Set<Link> strays = new LinkedHashSet<>();
    Fact far = null;
    boolean givesUp = false;
    for (String reach = facts.peek().name();
        facts.hasNext() && facts.peek().name().equals(reach); ) {
      Fact fact = facts.next();
      switch (fact.tag()) {
        case OWN -> givesUp = true;
        case STRAY -> strays.add(Link.of(fact.link()));
        case FAR_STRAY -> far = fact;
        case ROW, OUTLET -> doubts.add(fact);
        default -> added.add(fact);
      }
    }
    if (far != null && !doubts.isEmpty()) {
      plan.refusals.offer(doubts.getFirst(), farCause(Link.of(far.link())));
    }
    List<Fact> rows = givesUp ? doubts : Stream.concat(doubts.stream(), added.stream()).toList();
    for (Link link : strays) {
      rows.stream()
          .filter(row -> mayReplace(row, link))
          .findFirst()
          .ifPresent(row -> settle(row, link));
    }
  }

  private boolean mayReplace(Fact row, Link link) {
    // A canal may well leave an outlet, and the river is then imported again without an option.
    if (row.tag() == Tag.OUTLET
        && !link.props().keySet().stream().allMatch(staging.sheet(row)::mayHaveGivenLinks)) {
      return false;
    }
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
