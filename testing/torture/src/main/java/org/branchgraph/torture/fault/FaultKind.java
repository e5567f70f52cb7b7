package org.branchgraph.torture.fault;

import java.util.Locale;

/** What can be done to a local cluster. docs/design/torture.md describes each. */
public enum FaultKind {
  KILL,
  PAUSE,
  RESTART,
  WIPE,
  WIPE_TWICE,
  OLD_DISK,
  UNSEEN_OLD_DISK,
  OLD_MACHINE,
  LOST_WRITE,
  CORRUPT,
  ROT,
  FULL_DISK,
  KILL_ALL,
  POWER_CUT,
  PAUSE_MAJORITY,
  PARTITION,
  ONE_WAY,
  PARTIAL,
  SPLIT,
  MOVE,
  KILL_IN_MOVE,
  DISK_AND_MORE;

  /** Whether it takes a majority off the network. A frozen node is still on it. */
  boolean disconnects() {
    return this == UNSEEN_OLD_DISK
        || this == OLD_MACHINE
        || this == POWER_CUT
        || this == LOST_WRITE
        || this == KILL_ALL
        || this == DISK_AND_MORE;
  }

  /** Whether it cuts one node off from all the others. */
  public boolean isolates() {
    return this == PARTITION || this == ONE_WAY;
  }

  public boolean takesMajority() {
    return isolates() || this == PAUSE_MAJORITY;
  }

  boolean needsSpareNode() {
    return this == MOVE || this == KILL_IN_MOVE;
  }

  boolean needsFirewall() {
    return isolates() || this == PARTIAL;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
