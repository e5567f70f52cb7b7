package org.branchgraph.core.merge.decide;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Uncollected;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.remains.PrunableRemains;
import org.branchgraph.core.merge.remains.SeveredChanges;
import org.branchgraph.core.merge.sides.ChangePager;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.StoredReader;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.view.View;

/** What users have changed in the source since all the bases, apart from chunks. */
final class SourceChanges {
  private final StoredReader reads;
  private final Uncollected uncollected;
  private final ChangePager pager;
  private final View source;
  private final List<View> bases;
  private final Sides sides;
  private final PrunableRemains prunableRemains;
  private final ChunkMerger chunks;
  private final int fibers;
  private boolean metAny;

  SourceChanges(
      StoredReader reads,
      Uncollected uncollected,
      ChangePager pager,
      View source,
      List<View> bases,
      Sides sides,
      PrunableRemains prunableRemains,
      ChunkMerger chunks,
      int fibers) {
    this.reads = reads;
    this.uncollected = uncollected;
    this.pager = pager;
    this.source = source;
    this.bases = bases;
    this.sides = sides;
    this.prunableRemains = prunableRemains;
    this.chunks = chunks;
    this.fibers = fibers;
  }

  /** Whether the source has differed from a base in any page so far. */
  boolean metAny() {
    return metAny;
  }

  void forEach(Consumer<Version> formerLinks, BiConsumer<Difference.Slice, Deadline> slices) {
    for (int i = 0; i < bases.size(); i++) {
      int base = i;
      Difference difference =
          new Difference(reads.router(), reads.reader(), bases.get(base), source, uncollected)
              .onFormerLinks(formerLinks);
      BiConsumer<Difference.Slice, Deadline> byUsers =
          (all, paid) -> {
            metAny |= !all.entities().isEmpty() || !all.links().isEmpty();
            Difference.Slice changes = chunks.without(all);
            slices.accept(
                sides.sourceAbsences().byUsers(sides.base().sinceAll(base, changes)), paid);
          };
      pager.pageAll(reads.router().lane(), difference, fibers, byUsers);
      if (prunableRemains.partedBeforeMarks() || difference.metDeletionMark()) {
        new SeveredChanges(reads, bases.get(base), source, prunableRemains.partedBeforeMarks())
            .forEach(
                sides.base().all().get(base),
                sides.source(),
                changes -> byUsers.accept(changes, reads.deadline().get()));
      }
    }
  }
}
