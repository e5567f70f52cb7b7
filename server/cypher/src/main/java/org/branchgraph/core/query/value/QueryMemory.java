package org.branchgraph.core.query.value;

import java.util.function.LongConsumer;

/** What a part of a query holds of the heap. It counts toward the part that contains it. */
public final class QueryMemory {
  private final LongConsumer whole;
  private long bytes;

  QueryMemory(LongConsumer whole) {
    this.whole = whole;
  }

  /** A part of this one. It must not be used once this one has been cleared. */
  public QueryMemory part() {
    return new QueryMemory(this::add);
  }

  /** Throws if the node has no room. A negative number gives bytes back. */
  public void add(long more) {
    bytes += more;
    whole.accept(more);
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
