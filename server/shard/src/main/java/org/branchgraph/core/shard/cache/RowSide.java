package org.branchgraph.core.shard.cache;

import java.util.EnumSet;
import java.util.Set;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.shard.Skips;
import org.branchgraph.core.store.Cursor;

/**
 * The runs of an entity's records that are cached apart, so that its links never crowd its props.
 */
public enum RowSide {
  STATE(Part.HEADER.code(), Part.OUT.code(), 512 << 10, RowCache.Kind.STATE_ROW),
  /** A read of an entity takes all of these, so even a long row is cheaper than the store. */
  OUTGOING(Part.OUT.code(), Part.IN.code(), 8 << 20, RowCache.Kind.OUTGOING_ROW),
  INCOMING(Part.IN.code(), (byte) Part.values().length, 512 << 10, RowCache.Kind.INCOMING_ROW);

  static final RowSide[] ALL = values();

  /** A longer row would crowd out too many others, and is left to the store. */
  final int rowBytesMax;

  final RowCache.Kind kind;

  private final byte firstPart;
  private final byte endPart;

  RowSide(byte firstPart, byte endPart, int rowBytesMax, RowCache.Kind kind) {
    this.kind = kind;
    this.rowBytesMax = rowBytesMax;
    this.firstPart = firstPart;
    this.endPart = endPart;
  }

  static RowSide of(byte[] stored) {
    byte part = Keys.storedPart(stored).code();
    return part < STATE.endPart ? STATE : part < OUTGOING.endPart ? OUTGOING : INCOMING;
  }

  /** For a span within an entity. */
  static Set<RowSide> touchedBy(Span span) {
    Set<RowSide> sides = EnumSet.allOf(RowSide.class);
    sides.removeIf(side -> (side.parts() & span.parts()) == 0);
    return sides;
  }

  /** Moves past the entity's records that are on the same side as the one under the cursor. */
  static void skip(Cursor cursor) {
    byte[] key = cursor.key();
    Skips.to(cursor, Keys.storedBoundOfPart(key, of(key).endPart), Skips.STEPS_PER_SEEK);
  }

  /** A bit for each of its parts, by the part's code. */
  public int parts() {
    return (1 << endPart) - (1 << firstPart);
  }
}
