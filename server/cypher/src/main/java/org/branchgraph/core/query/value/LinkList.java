package org.branchgraph.core.query.value;

import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.IntFunction;

/** A path's links. It knows its weight, so a query that wants only the length looks at none. */
public final class LinkList extends AbstractList<Relationship> implements RandomAccess {
  private final int size;
  private final long bytes;
  private final IntFunction<Relationship> linkAt;

  public LinkList(int size, long bytes, IntFunction<Relationship> linkAt) {
    this.size = size;
    this.bytes = bytes;
    this.linkAt = linkAt;
  }

  @Override
  public Relationship get(int index) {
    return linkAt.apply(Objects.checkIndex(index, size));
  }

  @Override
  public int size() {
    return size;
  }

  long bytes() {
    return bytes;
  }
}
