package org.branchgraph.core.query.value;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** What a part of a query holds of the heap. It counts toward the part that contains it. */
public final class QueryMemory {
  private final LongConsumer meter;
  private final @Nullable QueryMemory container;
  private long bytes;

  QueryMemory(LongConsumer meter, @Nullable QueryMemory container) {
    this.meter = meter;
    this.container = container;
  }

  /** A part of this one. It must not be used once this one has been cleared. */
  public QueryMemory part() {
    return new QueryMemory(meter, this);
  }

  /** Throws if the node has no room. A negative number gives bytes back. */
  public void add(long more) {
    for (QueryMemory each = this; each != null; each = each.container) {
      each.bytes += more;
    }
    meter.accept(more);
  }

  public long bytes() {
    return bytes;
  }

  /** Gives back all that was added since it held so many bytes. */
  public void shrinkTo(long earlier) {
    if (bytes != earlier) {
      add(earlier - bytes);
    }
  }

  /** Gives back all, also what its parts hold. */
  public void clear() {
    shrinkTo(0);
  }
}
