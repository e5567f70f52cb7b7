package org.branchgraph.core.collector.mark;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Where a branch's sweep starts, as fingerprints for {@link Mark#names}.
 *
 * @param unmarked entities that the branch has written to and that nothing reaches
 * @param flagged entities on which an earlier sweep of the branch left a flag
 */
public record Suspects(int layer, LongList unmarked, LongList flagged) {
  Suspects(int layer) {
    this(layer, new LongArrayList(), new LongArrayList());
  }
}
