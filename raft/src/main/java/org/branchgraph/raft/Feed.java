package org.branchgraph.raft;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.branchgraph.core.log.Member;
import org.branchgraph.raft.Envelope.Kind;
import org.branchgraph.transport.Traffic;

/**
 * A leader's appends to one follower. Thread-safe. Each wakes several of the follower's threads, so
 * in a busy group it joins those that no commit waits for, and tells of commits only now and then.
 * Whatever it sends, the library could have sent itself.
 */
final class Feed {
  /** Appends that come further apart would not share the wait with another. */
  private static final long BUSY_NANOS = TimeUnit.MICROSECONDS.toNanos(1500);

  private static final long TELLING_NANOS = TimeUnit.MILLISECONDS.toNanos(6);
  private static final int HELD_APPENDS_MAX = Library.APPENDS_IN_FLIGHT_MAX / 2;
  private static final int HELD_BYTES_MAX = 128 << 10;

  private record Append(AppendEntriesRequest request, long millis, Consumer<Message> done) {}

  private final GroupMember member;
  private final Post.Route route;
  private List<Append> held = new ArrayList<>();
  private int heldBytes;
  private long offeredNanos = System.nanoTime() - BUSY_NANOS;
  private long sentIndex;
  private long toldIndex;
  private long toldNanos = System.nanoTime() - TELLING_NANOS;

  Feed(GroupMember member, Member follower) {
    this.member = member;
    route = new Post.Route(follower, Traffic.LOG);
  }

  static long lastIndexOf(AppendEntriesRequest request) {
    return request.getPrevLogIndex() + request.getEntriesCount();
  }

  /**
   * Returns true if the append is held back, until {@link #flush}.
   *
   * @param spare whether the other followers make a quorum without this one
   */
  synchronized boolean offer(
      AppendEntriesRequest request, long millis, Consumer<Message> done, boolean spare) {
    if (!held.isEmpty() && !continues(held.getLast().request(), request)) {
      sendHeld();
    }
    long now = System.nanoTime();
    boolean busy = !held.isEmpty() || now - offeredNanos < BUSY_NANOS;
    offeredNanos = now;
    held.add(new Append(request, millis, done));
    heldBytes += request.getData().size();
    boolean hold =
        spare
            && busy
            && request.getEntriesCount() > 0
            && held.size() < HELD_APPENDS_MAX
            && heldBytes < HELD_BYTES_MAX;
    if (!hold) {
      sendHeld();
    }
    return hold;
  }

  /**
   * Sends what is held back, and a notice of the commit unless an append is likely to carry it.
   * Returns true if there is still something to tell.
   */
  synchronized boolean flush(LogId committed) {
    if (!held.isEmpty()) {
      sendHeld();
    }
    if (toldIndex >= committed.getIndex() || sentIndex < committed.getIndex()) {
      return false;
    }
    long now = System.nanoTime();
    if (now - offeredNanos < BUSY_NANOS) {
      return true;
    }
    toldIndex = committed.getIndex();
    toldNanos = now;
    member.post().tell(member, route, Kind.COMMITTED, notice(committed));
    return false;
  }

  private static boolean continues(AppendEntriesRequest earlier, AppendEntriesRequest later) {
    return later.getTerm() == earlier.getTerm()
        && later.getPrevLogIndex() == lastIndexOf(earlier)
        && later.getEntriesCount() > 0;
  }

  private void sendHeld() {
    List<Append> appends = held;
    held = new ArrayList<>();
    heldBytes = 0;
    AppendEntriesRequest.Builder joined = appends.getFirst().request().toBuilder();
    for (Append later : appends.subList(1, appends.size())) {
      joined.addAllEntries(later.request().getEntriesList());
      joined.setData(joined.getData().concat(later.request().getData()));
    }
    AppendEntriesRequest last = appends.getLast().request();
    sentIndex = lastIndexOf(last);
    joined.setCommittedIndex(tell(Math.min(last.getCommittedIndex(), sentIndex)));
    member
        .post()
        .call(
            member,
            route,
            Kind.APPEND,
            joined.build(),
            AppendEntriesResponse.getDefaultInstance().getParserForType(),
            appends.getFirst().millis(),
            reply -> appends.forEach(append -> append.done().accept(reply)));
  }

  /** The committed index for the next append to carry. */
  private long tell(long committedIndex) {
    long now = System.nanoTime();
    if (committedIndex < toldIndex) {
      // The library has gone back, to send again what the follower missed.
      toldIndex = committedIndex;
    } else if (committedIndex > toldIndex && now - toldNanos >= TELLING_NANOS) {
      toldIndex = committedIndex;
      toldNanos = now;
    }
    return toldIndex;
  }

  /** A heartbeat in all but its kind. */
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
