package org.branchgraph.raft;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.raft.consensus.RaftLeader;
import org.branchgraph.raft.format.Beat;
import org.branchgraph.raft.format.Envelope;
import org.branchgraph.raft.format.Support;

/**
 * The leader's side of a cohort. One beat to each follower stands for the heartbeats and the idle
 * entries of all its groups. They stay quiesced only while every follower keeps up, and wake at any
 * doubt.
 */
final class LedCohort implements Cohort {
  /** Support comes every 250 ms, on the follower's own beat. */
  private static final long SILENCE_NANOS_MAX = 600_000_000;

  private static final long LAG_MAX = 500 * Stamps.MILLISECOND;
  private static final long LAGGING_NANOS_MAX = 1_100_000_000;

  private static final class Follower {
    long version;
    long ceiling;
    long heardNanos;
  }

  private final long id;
  private final Lane lane;
  private final Clock clock;
  private final long era;
  private final Ceiling own;
  private final Map<String, Follower> followers = new LinkedHashMap<>();

  /** Each with the version that it joined in. */
  private final Map<GroupMember, Long> members = new LinkedHashMap<>();

  /** Names one set of members. It changes whenever one joins or leaves. */
  private long version;

  private long lastJoinVersion;
  private long closed;
  private long closedVersion;
  private long freshNanos;

  LedCohort(List<String> nodes, Lane lane, Clock clock, Ceiling own) {
    this.lane = lane;
    this.clock = clock;
    this.own = own;
    id = lane.random().nextLong();
    era = clock.era();
    freshNanos = lane.nanos();
    for (String node : nodes) {
      followers.computeIfAbsent(node, unused -> new Follower()).heardNanos = lane.nanos();
    }
  }

  boolean isEmpty() {
    return members.isEmpty();
  }

  void add(GroupMember member) {
    lastJoinVersion = ++version;
    members.put(member, version);
  }

  @Override
  public long closedFor(GroupMember member) {
    return joinVersion(member) <= closedVersion ? closed : 0;
  }

  @Override
  public long ceilingFor(GroupMember member) {
    return ceilingSince(joinVersion(member));
  }

  @Override
  public long supportedFor(GroupMember member) {
    return ceilingFor(member);
  }

  @Override
  public void release(GroupMember member) {
    members.remove(member);
    version++;
    RaftLeader leader = member.raft().leading();
    if (leader != null) {
      leader.noteSilence(peer -> silentTicks(peer.getNode()));
    }
  }

  void beat() {
    own.keepAhead(clock, lane);
    long now = clock.now();
    long reach = Math.min(now, ceilingSince(lastJoinVersion));
    if (reach > now - LAG_MAX) {
      freshNanos = lane.nanos();
    }
    if (clock.era() != era || lane.nanos() - freshNanos > LAGGING_NANOS_MAX || isAnySilent()) {
      List.copyOf(members.keySet()).forEach(GroupMember::unquiesce);
      return;
    }
    if (reach >= closed) {
      closed = reach;
      closedVersion = version;
    }
    GroupMember sender = members.keySet().iterator().next();
    for (Member voter : sender.voters()) {
      Follower follower = followers.get(voter.getNode());
      if (follower != null) {
        Beat.Builder beat = Beat.newBuilder().setCohort(id).setVersion(version).setClosed(reach);
        if (follower.version != version) {
          members.keySet().forEach(member -> beat.addSeats(member.seat()));
        }
        sender.post(voter, Envelope.newBuilder().setBeat(beat), false);
      }
    }
  }

  void receive(String node, Support support) {
    Follower follower = followers.get(node);
    if (support.getCohort() != id || follower == null) {
      return;
    }
    follower.heardNanos = lane.nanos();
    if (support.getRefusedCount() > 0) {
      members.keySet().stream()
          .filter(member -> support.getRefusedList().contains(member.group()))
          .filter(member -> joinVersion(member) <= support.getVersion())
          .toList()
          .forEach(GroupMember::unquiesce);
    } else if (support.getVersion() >= follower.version) {
      follower.version = support.getVersion();
      follower.ceiling = Math.max(follower.ceiling, support.getCeiling());
    }
  }

  /** What every voter has stored, and reported while it followed all who joined by then. */
  private long ceilingSince(long joinVersion) {
    long lowest = own.durable();
    for (Follower follower : followers.values()) {
      lowest = Math.min(lowest, follower.version >= joinVersion ? follower.ceiling : 0);
    }
    return lowest;
  }

  private long joinVersion(GroupMember member) {
    return members.getOrDefault(member, Long.MAX_VALUE);
  }

  private boolean isAnySilent() {
    for (Follower follower : followers.values()) {
      if (lane.nanos() - follower.heardNanos > SILENCE_NANOS_MAX) {
        return true;
      }
    }
    return false;
  }

  private int silentTicks(String node) {
    Follower follower = followers.get(node);
    return follower == null ? 0 : LaneDriver.ticksSince(lane, follower.heardNanos);
  }
}
