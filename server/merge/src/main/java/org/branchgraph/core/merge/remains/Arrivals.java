package org.branchgraph.core.merge.remains;

import java.util.List;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.merge.sides.MergeKind;
import org.branchgraph.core.merge.sides.StoredSides;
import org.branchgraph.core.merge.sides.StoredSides.Headers;

/**
 * Finds the entities that have come into sight between the base and the source. That is a change
 * even where all their values are those of some remains.
 */
public record Arrivals(MergeKind kind, StoredSides stored) {
  /** Of a page of the source's changes, those that the target has collected. */
  public List<String> among(ChangePage changes) {
    List<String> ids =
        changes.list().stream()
            .filter(
                each -> each.part() == Part.HEADER && each.before() == null && each.after() != null)
            .map(each -> Keys.entity(each.key()))
            .toList();
    return stored.where(ids, each -> Remains.areIn(each.target()) && counts(each));
  }

  private boolean counts(Headers headers) {
    long madeAt = headers.source().getStamp();
    return switch (kind) {
      case REBASE, PICK -> true;
      // Garbage that a fork has inherited would come back with every merge.
      case MERGE -> headers.bases().stream().allMatch(base -> Remains.sweptAt(base) < madeAt);
      // A sweep is not undone. Its remains are of this very header, unlike those of a revert.
      case REVERT -> Remains.writtenAt(headers.bases().getFirst()) != madeAt;
    };
  }
}
