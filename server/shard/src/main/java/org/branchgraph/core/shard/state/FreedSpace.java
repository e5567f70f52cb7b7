package org.branchgraph.core.shard.state;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.Optional;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/**
 * What one replica has removed from its store, which gives the space back only when it is asked.
 */
public final class FreedSpace {
  private final Store store;

  /** The positions that were erased since the store last looked for their content. */
  private final RangeSet<Long> erased = TreeRangeSet.create();

  private long bytes;

  FreedSpace(Store store) {
    this.store = store;
  }

  /** About how much, since {@link #reclaiming}. */
  public long bytes() {
    return bytes;
  }

  public void reclaiming() {
    bytes = 0;
  }

  /** Covers the content of all positions that were erased since the last call. */
  public Optional<KeyRange> takeErasedContent() {
    if (erased.isEmpty()) {
      return Optional.empty();
    }
    Range<Long> all = erased.span();
    erased.clear();
    return Optional.of(
        KeyRange.ofPositions(Column.CONTENT, all.lowerEndpoint(), all.upperEndpoint()));
  }

  void add(long more) {
    bytes += more;
  }

  /** Call it while the store still has the positions' records. */
  void noteErased(long from, long to) {
    KeyRange.ofRecords(from, to).forEach(range -> bytes += store.approximateBytes(range));
    erased.add(Range.closedOpen(from, to));
  }
}
