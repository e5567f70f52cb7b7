package org.branchgraph.core.collector.sweep;

import java.util.ArrayList;
import java.util.List;

/** An entity that a sweep has read, or has met at the far end of a link. */
final class Candidate {
  /** How much is known of it. */
  enum State {
    /** Met, but not read: it may be garbage too. */
    UNREAD,
    /** Read in part: it has more records than there was room for. */
    LARGE,
    /** It stays, with all that it links to. */
    KEPT,
    /** It does not exist. */
    ABSENT,
    DOOMED
  }

  final String id;
  final List<Candidate> sources = new ArrayList<>(0);
  final List<Candidate> targets = new ArrayList<>(0);
  State state = State.UNREAD;
  int records;

  /** The stamp of its flag, or 0 if it has none or was pardoned since. */
  long condemnedAt;

  /** The stamp of the flag on its incoming links, or 0. */
  long sourcesCondemnedAt;

  Candidate(String id) {
    this.id = id;
  }

  boolean isDoomed() {
    return state == State.DOOMED;
  }

  long oldUpTo(long retained) {
    return condemnedAt == 0 ? retained : Math.min(retained, condemnedAt);
  }

  /** From which snapshot on every way to read it shows a flag; never, if one is missing. */
  long flaggedSince() {
    long since = condemnedAt == 0 ? Long.MAX_VALUE : condemnedAt;
    for (Candidate target : targets) {
      long flag = target.sourcesCondemnedAt;
      since = Math.max(since, flag == 0 ? Long.MAX_VALUE : flag);
    }
    return since;
  }
}
