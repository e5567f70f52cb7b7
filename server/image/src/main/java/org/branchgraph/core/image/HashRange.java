package org.branchgraph.core.image;

import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;

/** The hashes from one, inclusive, to another, exclusive. */
public record HashRange(long from, long to) {
  public static final HashRange ALL = new HashRange(0, Spans.HASHES);

  /** An image of entities is cut into equal ranges. */
  public static HashRange ofPart(int part, int parts) {
    return new HashRange(
        Math.ceilDiv(Spans.HASHES * part, parts), Math.ceilDiv(Spans.HASHES * (part + 1), parts));
  }

  /** The inverse of {@link #ofPart}. */
  public static int partOf(long hash, int parts) {
    return (int) (hash * parts / Spans.HASHES);
  }

  public static HashRange ofShard(Shard shard, int layer) {
    long first = Keys.firstPosition(layer);
    return ALL.intersection(new HashRange(shard.getFrom() - first, shard.getTo() - first));
  }

  public HashRange intersection(HashRange other) {
    return new HashRange(Math.max(from, other.from), Math.min(to, other.to));
  }

  public Span span() {
    return Spans.hashes(from, to);
  }

  public boolean has(long hash) {
    return from <= hash && hash < to;
  }

  public boolean isEmpty() {
    return from >= to;
  }
}
