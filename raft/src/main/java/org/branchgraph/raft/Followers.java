package org.branchgraph.raft;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.branchgraph.core.log.Member;
import org.branchgraph.transport.Traffic;

/**
 * A leader's view of its followers, from the messages that pass. Thread-safe. It also tells them of
 * commits, which the library would leave until the next append or heartbeat.
 */
final class Followers {
  private static final long MOMENT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Fields that race only cost a spare notice, or a moment's wrong opinion. */
  private static final class Follower {
    volatile long sentIndex;
    volatile long toldIndex;
    volatile long matchIndex;
    volatile long answeredNanos = System.nanoTime() - MOMENT_NANOS;
  }

  private final GroupMember member;
  private final Runnable noticesDue;
  private final Map<Member, Follower> followers = new ConcurrentHashMap<>();
  private volatile LogId committed = new LogId();
  private volatile long expectedIndex;
  private long nextExpectedIndex;
  private long expectedNanos = System.nanoTime();

  /**
   * @param noticesDue arranges for {@link #sendNotices} to be called soon
   */
  Followers(GroupMember member, Runnable noticesDue) {
    this.member = member;
    this.noticesDue = noticesDue;
  }

  void startTerm() {
    followers.keySet().retainAll(member.others());
  }

  void sent(Member peer, AppendEntriesRequest request) {
    Follower follower = follower(peer);
    follower.sentIndex = lastIndexOf(request);
    follower.toldIndex = Math.min(request.getCommittedIndex(), lastIndexOf(request));
  }

  void accepted(Member peer, long matchIndex) {
    Follower follower = follower(peer);
    follower.matchIndex = matchIndex;
    follower.answeredNanos = System.nanoTime();
  }

  /** An entry of this leader's own term has been committed. */
  void committed(LogId entry) {
    committed = entry;
    noticesDue.run();
  }

  void sendNotices() {
    LogId entry = committed;
    followers.forEach(
        (peer, follower) -> {
          if (follower.toldIndex < entry.getIndex() && follower.sentIndex >= entry.getIndex()) {
            follower.toldIndex = entry.getIndex();
            Post.Route route = new Post.Route(peer, Traffic.LOG);
            member.post().tell(member, route, Envelope.Kind.COMMITTED, notice(entry));
          }
        });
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

  static long lastIndexOf(AppendEntriesRequest request) {
    return request.getPrevLogIndex() + request.getEntriesCount();
  }

  private Follower follower(Member peer) {
    return followers.computeIfAbsent(peer, unused -> new Follower());
  }

  /** A heartbeat that the library could have sent itself. */
  private AppendEntriesRequest notice(LogId entry) {
    return AppendEntriesRequest.newBuilder()
        .setGroupId("")
        .setServerId(member.node().getServerId().toString())
        .setPeerId("")
        .setTerm(entry.getTerm())
        .setPrevLogTerm(entry.getTerm())
        .setPrevLogIndex(entry.getIndex())
        .setCommittedIndex(entry.getIndex())
        .build();
  }
}
