package org.branchgraph.core.shard;

import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;

/**
 * The runs of an entity's records that are cached apart, so that its links never crowd its props.
 */
enum Side {
  STATE(Part.HEADER.code(), Part.OUT.code(), 512 << 10),
  /** A read of an entity takes all of these, so even a long row is cheaper than the store. */
  OUTGOING(Part.OUT.code(), Part.IN.code(), 8 << 20),
  INCOMING(Part.IN.code(), (byte) Part.values().length, 512 << 10);

  /** Reading a row from the store holds up the lane, so a longer one is left there. */
  final int rowBytesMax;

  private final byte firstPart;
  private final byte endPart;

  Side(byte firstPart, byte endPart, int rowBytesMax) {
    this.rowBytesMax = rowBytesMax;
    this.firstPart = firstPart;
    this.endPart = endPart;
  }

  static Side of(byte[] stored) {
    byte part = Keys.storedPart(stored).code();
    return part < STATE.endPart ? STATE : part < OUTGOING.endPart ? OUTGOING : INCOMING;
  }

  /** A bound above the entity's records on the same side as this one. */
  static byte[] past(byte[] stored) {
    return Keys.storedBoundOfPart(stored, of(stored).endPart);
  }

  /** A bit for each of its parts, by the part's code. */
  int parts() {
    return (1 << endPart) - (1 << firstPart);
  }
}
