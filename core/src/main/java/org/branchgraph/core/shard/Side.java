package org.branchgraph.core.shard;

import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;

/**
 * The runs of an entity's records that are cached apart, so that its links never crowd its props.
 */
enum Side {
  STATE(Part.HEADER.code(), Part.OUT.code()),
  OUTGOING(Part.OUT.code(), Part.IN.code()),
  INCOMING(Part.IN.code(), (byte) Part.values().length);

  private final byte firstPart;
  private final byte endPart;

  Side(byte firstPart, byte endPart) {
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
