package org.branchgraph.client;

/** How a transaction relates to the others of its branch. Both commit atomically and durably. */
public enum Isolation {
  /** Serializable, and sees every commit acknowledged before it began. May meet a conflict. */
  STRONG,
  /** Reads one recent snapshot and never conflicts: of two writes, the higher stamp wins. */
  WEAK
}
