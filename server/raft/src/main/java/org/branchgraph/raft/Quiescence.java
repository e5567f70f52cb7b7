package org.branchgraph.raft;

import org.branchgraph.core.runtime.Clock;
import org.branchgraph.raft.consensus.Message;
import org.branchgraph.raft.format.Envelope;
import org.jspecify.annotations.Nullable;

/** Whether a member is quiesced, and the stamps that it has gained that way. */
final class Quiescence {
  private final GroupMember member;
  private @Nullable Cohort cohort;
  private Runnable ended = () -> {};
  private long index;
  private long closed;
  private long ceiling;
  private long supported;

  Quiescence(GroupMember member) {
    this.member = member;
  }

  boolean isOn() {
    return cohort != null;
  }

  /** What still arrives from before quiescing calls for nothing. */
  boolean sleepsThrough(Envelope envelope) {
    Message message = envelope.getMessage();
    boolean lateReply =
        message.hasHeartbeatReply() && message.getTerm() == member.raft().log().term();
    return isOn() && (envelope.hasNews() || lateReply);
  }

  /** Of the last entry before it last quiesced. */
  long index() {
    return index;
  }

  long closed() {
    return cohort == null ? closed : Math.max(closed, cohort.closedFor(member));
  }

  long ceiling() {
    return cohort == null ? ceiling : Math.max(ceiling, cohort.ceilingFor(member));
  }

  long supported() {
    return cohort == null ? supported : Math.max(supported, cohort.supportedFor(member));
  }

  /** Supports a stamp outside a cohort, if the node's ceiling covers it. */
  boolean support(long stamp, Ceiling own, @Nullable Clock clock) {
    if (clock != null) {
      own.keepAhead(clock, member.driver().lane());
    }
    boolean isCovered = own.durable() >= stamp;
    supported = isCovered ? Math.max(supported, stamp) : supported;
    return isCovered;
  }

  void begin(Cohort joined, long lastIndex, Runnable whenEnded) {
    cohort = joined;
    index = lastIndex;
    ended = whenEnded;
    member.driver().quiesce(member);
  }

  void end() {
    Cohort left = cohort;
    if (left != null) {
      closed = closed();
      ceiling = ceiling();
      supported = supported();
      cohort = null;
      member.driver().resume(member);
      left.release(member);
      ended.run();
    }
  }
}
