package org.branchgraph.raft;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.raft.format.Beat;
import org.branchgraph.raft.format.Envelope;
import org.branchgraph.raft.format.Support;
import org.jspecify.annotations.Nullable;

/**
 * A follower's side of a cohort. It supports a version only while all members of that version are
 * quiesced. A member wakes before it takes any step, so no support covers a group in which it has
 * voted since.
 */
final class FollowedCohort implements Cohort {
  /** One beat is missed. The members wake in good time for their elections. */
  private static final long SILENCE_NANOS_MAX = 375_000_000;

  private final long id;
  private final Lane lane;
  private final Ceiling own;
  private final Set<GroupMember> members = new LinkedHashSet<>();
  private final Set<Integer> refused = new LinkedHashSet<>();
  private long version;
  private long closed;
  private long reported;
  private long heardNanos;

  /** The member that got the last beat, and who sent it. Support goes back the same way. */
  private GroupMember recipient;

  private Member sender;

  FollowedCohort(long id, GroupMember recipient, Member sender, Ceiling own) {
    this.id = id;
    this.recipient = recipient;
    this.sender = sender;
    this.own = own;
    lane = recipient.driver().lane();
  }

  @Override
  public long closedFor(GroupMember member) {
    return closed;
  }

  @Override
  public long ceilingFor(GroupMember member) {
    return 0;
  }

  @Override
  public long supportedFor(GroupMember member) {
    return reported;
  }

  @Override
  public void release(GroupMember member) {
    members.remove(member);
    refused.add(member.group());
    for (int ticks = LaneDriver.ticksSince(lane, heardNanos); ticks > 0; ticks--) {
      member.raft().tick(false);
    }
  }

  void receive(GroupMember to, Member from, Beat beat, IntFunction<@Nullable GroupMember> groups) {
    if (beat.getVersion() > version && beat.getSeatsCount() > 0) {
      seat(from.getNode(), beat, groups);
    }
    if (beat.getVersion() == version) {
      recipient = to;
      sender = from;
      heardNanos = lane.nanos();
      closed = Math.max(closed, beat.getClosed());
    }
  }

  /** Returns false once the leader has fallen silent, and all members are awake. */
  boolean support() {
    if (version == 0 || lane.nanos() - heardNanos > SILENCE_NANOS_MAX) {
      List.copyOf(members).forEach(GroupMember::unquiesce);
      return false;
    }
    boolean doubted = recipient.driver().detectorOf(sender.getNode()).awaitsAnswer();
    if (!doubted && recipient.clock() instanceof Clock clock) {
      own.keepAhead(clock, lane);
      reported = Math.max(reported, own.toPromise(clock));
    }
    Support.Builder support =
        Support.newBuilder()
            .setCohort(id)
            .setVersion(version)
            .setCeiling(reported)
            .addAllRefused(refused);
    recipient.post(sender, Envelope.newBuilder().setSupport(support), false);
    return true;
  }

  private void seat(String leader, Beat beat, IntFunction<@Nullable GroupMember> groups) {
    // Each takes along what was closed for it, which need not hold for those who join.
    List.copyOf(members).forEach(GroupMember::unquiesce);
    refused.clear();
    closed = 0;
    version = beat.getVersion();
    for (Beat.Seat seat : beat.getSeatsList()) {
      GroupMember member = groups.apply(seat.getGroup());
      if (member != null && member.quiesceFollowing(leader, seat, this)) {
        members.add(member);
      } else {
        refused.add(seat.getGroup());
      }
    }
    if (recipient.clock() instanceof Clock clock) {
      own.keepAhead(clock, lane);
    }
  }
}
