package org.branchgraph.raft;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.branchgraph.core.log.Member;

/** A leader's view of its followers, from the messages that pass. Thread-safe. */
final class Followers {
  private static final long MOMENT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Fields that race only cost a moment's wrong opinion. */
  private static final class Follower {
    final Feed feed;
    volatile long matchIndex;
    volatile long matchedNanos;
    volatile long answeredNanos = System.nanoTime() - MOMENT_NANOS;

    Follower(Feed feed) {
      this.feed = feed;
    }

    boolean isAheadOf(Follower other) {
      return matchIndex == other.matchIndex
          ? matchedNanos - other.matchedNanos < 0
          : matchIndex > other.matchIndex;
    }
  }

  private final GroupMember member;
  private final Runnable flushDue;
  private final Map<Member, Follower> followers = new ConcurrentHashMap<>();
  private volatile LogId committed = new LogId();
  private volatile long expectedIndex;
  private long nextExpectedIndex;
  private long expectedNanos = System.nanoTime();

  /**
   * @param flushDue arranges for {@link #flush} to be called soon
   */
  Followers(GroupMember member, Runnable flushDue) {
    this.member = member;
    this.flushDue = flushDue;
  }

  void startTerm() {
    followers.keySet().retainAll(member.others());
  }

  void send(Member peer, AppendEntriesRequest request, long millis, Consumer<Message> done) {
    Follower follower = follower(peer);
    if (follower.feed.offer(request, millis, done, isSpare(peer, follower))) {
      flushDue.run();
    }
  }

  void accepted(Member peer, long matchIndex) {
    Follower follower = follower(peer);
    follower.answeredNanos = System.nanoTime();
    if (matchIndex != follower.matchIndex) {
      follower.matchedNanos = follower.answeredNanos;
      follower.matchIndex = matchIndex;
    }
  }

  /** An entry of this leader's own term has been committed. */
  void committed(LogId entry) {
    committed = entry;
    flushDue.run();
  }

  /** Sends what was held back, and tells of commits, which the library leaves to a heartbeat. */
  void flush() {
    for (Follower follower : followers.values()) {
      if (follower.feed.flush(committed)) {
        flushDue.run();
      }
    }
  }

  void tick() {
    if (System.nanoTime() - expectedNanos > MOMENT_NANOS / 2) {
      expectedNanos = System.nanoTime();
      expectedIndex = nextExpectedIndex;
      nextExpectedIndex = member.entries().ledger().committed().getIndex();
    }
  }

  List<Member> lagging(List<Member> others) {
    long now = System.nanoTime();
    return others.stream()
        .filter(
            peer ->
                now - follower(peer).answeredNanos >= MOMENT_NANOS
                    || follower(peer).matchIndex < Math.max(1, expectedIndex))
        .toList();
  }

  /** A voter is spare while a quorum is ahead of it. So one that stalls is soon overtaken. */
  private boolean isSpare(Member peer, Follower follower) {
    List<Member> voters = member.others();
    int ahead = 0;
    for (Member voter : voters) {
      if (follower(voter).isAheadOf(follower)) {
        ahead++;
      }
    }
    return ahead >= (voters.size() + 1) / 2 && voters.contains(peer);
  }

  private Follower follower(Member peer) {
    return followers.computeIfAbsent(peer, unused -> new Follower(new Feed(member, peer)));
  }
}
