package org.branchgraph.torture.fault;

import java.util.Locale;

/** What can be done to a local cluster. docs/torture.md describes each. */
public enum FaultKind {
  KILL,
  PAUSE,
  RESTART,
  WIPE,
  OLD_DISK,
  UNSEEN_OLD_DISK,
  CORRUPT,
  FULL_DISK,
  KILL_ALL,
  PAUSE_MAJORITY,
  PARTITION,
  ONE_WAY,
  PARTIAL,
  SPLIT,
  MOVE;

  /** Whether weak reads may lag while it lasts. */
  boolean disconnects() {
    return needsFirewall() || this == UNSEEN_OLD_DISK || this == KILL_ALL || this == PAUSE_MAJORITY;
  }

  boolean needsFirewall() {
    return this == PARTITION || this == ONE_WAY || this == PARTIAL;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
