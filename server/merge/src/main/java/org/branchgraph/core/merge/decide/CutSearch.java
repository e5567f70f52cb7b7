package org.branchgraph.core.merge.decide;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.branchgraph.core.merge.sides.Outcome;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.WalkMemory;
import org.branchgraph.core.runtime.HeapBudget;

/** Runs one merge's searches for what its outcome cuts off. */
final class CutSearch {
  private final HeapBudget heap;
  private final Set<String> sourcesAlone = new LinkedHashSet<>();

  CutSearch(HeapBudget heap) {
    this.heap = heap;
  }

  /**
   * What both sides reach from the root must stay so, even if it is kept. Only where something is
   * not can it matter what the kept entities reach.
   *
   * @return whether a search has returned true, after which there is no other
   */
  boolean run(Sides sides, Outcome outcome, Predicate<Cuts> search) {
    for (Reach.Roots roots : List.of(Reach.Roots.ROOT, Reach.Roots.ROOT_AND_KEPT)) {
      try (WalkMemory memory = new WalkMemory(heap)) {
        Cuts cuts = new Cuts(sides, outcome.written(), roots, sourcesAlone, memory);
        if (search.test(cuts)) {
          return true;
        } else if (!cuts.anyCut()) {
          break;
        }
      }
    }
    return false;
  }
}
