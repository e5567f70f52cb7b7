package org.branchgraph.raft.consensus;

import java.util.ArrayDeque;
import java.util.Queue;

/** What a leader knows of one member's log, and what it has sent there. */
final class FollowerProgress {
  private static final int WINDOW_BYTES = 4 << 20;

  enum State {
    /** The leader is looking for the last entry that they share. */
    PROBING,
    /** Entries are sent without waiting for answers. */
    REPLICATING,
    /** The member needs entries that the leader has dropped. */
    NEEDS_SNAPSHOT
  }

  private record Sent(long lastIndex, int bytes) {}

  State state = State.REPLICATING;

  /** Its log is durably the leader's up to here. */
  long match;

  /** About how much has been appended since it was last sent entries. */
  long waitingBytes;

  /** The highest commit index that it was sent. */
  long announced;

  long next;

  /** The last round of heartbeats that it has answered. */
  long round;

  /** The highest stamp that it has promised in this term. */
  long promised;

  /** Whether thrift turns to it: it is among the first that make a quorum with their leader. */
  boolean prompt;

  int silentTicks;

  /** For how long it has lacked entries and gained none. */
  int stalledTicks;

  /** For how long it has been short of {@link #target}, which was the last index then. */
  int behindTicks;

  private long target;
  private final Queue<Sent> inFlight = new ArrayDeque<>();
  private int bytesInFlight;

  FollowerProgress(long next) {
    this.next = next;
  }

  void tick(long lastIndex) {
    silentTicks++;
    stalledTicks = match < lastIndex ? stalledTicks + 1 : 0;
    if (match >= target) {
      target = lastIndex;
      behindTicks = 0;
    } else {
      behindTicks++;
    }
  }

  boolean hasRoom() {
    return state == State.REPLICATING && bytesInFlight < WINDOW_BYTES;
  }

  void sent(long lastIndex, int bytes) {
    next = lastIndex + 1;
    waitingBytes = 0;
    inFlight.add(new Sent(lastIndex, bytes));
    bytesInFlight += bytes;
  }

  void accepted(long index) {
    if (index > match) {
      match = index;
      stalledTicks = 0;
    }
    if (match >= target) {
      behindTicks = 0;
    }
    while (!inFlight.isEmpty() && inFlight.element().lastIndex() <= match) {
      bytesInFlight -= inFlight.remove().bytes();
    }
    if (state != State.REPLICATING && index == match) {
      restart(State.REPLICATING, match + 1);
    }
    next = Math.max(next, match + 1);
  }

  /** Whether a rejection answers what is being tried now, and not something earlier. */
  boolean awaits(long previousIndex) {
    return state == State.PROBING
        ? previousIndex == next - 1
        : state == State.REPLICATING && previousIndex > match;
  }

  void restart(State newState, long newNext) {
    state = newState;
    next = newNext;
    inFlight.clear();
    bytesInFlight = 0;
  }
}
