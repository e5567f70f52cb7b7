package org.branchgraph.sim.night;

import java.util.Arrays;
import java.util.Set;

/** One thing that a user asked for, with all of its client's retries. */
final class Operation {
  enum Kind {
    EDIT,
    READ,
    STRONG,
    WALK
  }

  final Kind kind;
  final boolean onMain;
  final long beganMillis;
  private final int[] shards;
  long endedMillis = Long.MAX_VALUE;

  /** Empty unless the user got an error. */
  String refusal = "";

  Operation(Kind kind, boolean onMain, long beganMillis, int[] shards) {
    this.kind = kind;
    this.onMain = onMain;
    this.beganMillis = beganMillis;
    this.shards = shards;
  }

  boolean isRefused() {
    return !refusal.isEmpty();
  }

  boolean isCommit() {
    return kind == Kind.EDIT || kind == Kind.STRONG;
  }

  /** Whether one of those shards holds its entities, or what they inherit. A walk may need any. */
  boolean needs(Set<Integer> some) {
    return kind == Kind.WALK || Arrays.stream(shards).anyMatch(some::contains);
  }
}
