package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Begin;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.Freshness;
import org.branchgraph.core.shard.ReadReply;
import org.branchgraph.core.shard.ReadRequest;
import org.branchgraph.core.view.InheritedRead;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/**
 * A recent stamp that a nearby replica can serve. If no replica within reach can, it drops back to
 * one that they can, provided that nothing newer was read.
 */
final class WeakSnapshot implements Snapshot {
  /** An idle shard closes a stamp every second, and what it has closed is all that there is. */
  private static final long LAG_ON_ONE_SHARD = 1500 * Stamps.MILLISECOND;

  /** An idle shard's old stamp would hide what busier ones have committed since. */
  private static final long LAG_ON_MANY_SHARDS = 50 * Stamps.MILLISECOND;

  /** Long enough for a failover, after which the client's own commits can be read again. */
  private static final long PATIENCE_MILLIS = 3000;

  /** An idle shard's second, and the time for which its followers' answers are kept. */
  private static final long KEEPING_UP = 2 * Stamps.SECOND;

  /** Looking ahead only saves work, so it does not wait for a failover. */
  private static final long LOOK_AHEAD_MILLIS = 100;

  private final BranchReader layers;
  private final Gateway gateway;
  private final long ownLast;
  private final boolean firstTry;
  private long stamp;
  private long oldest = Long.MAX_VALUE;

  /** The snapshot cannot drop below what was demanded, or what was seen. */
  private long lowest;

  private boolean droppedBack;
  private boolean behindFence;

  WeakSnapshot(BranchReader layers, Begin begin) {
    this.layers = layers;
    gateway = layers.gateway();
    ownLast = begin.getOwnLast();
    firstTry = begin.getFirstTry();
    lowest = Math.max(begin.getAfter(), firstStamp(layers.branch()));
  }

  @Override
  public List<Page> read(List<Span> spans, int limit, boolean content, Deadline deadline) {
    InheritedRead inherited = layers.inherited(spans, limit, content, deadline);
    return inherited.under(readOwn(spans, limit, content, deadline).getPagesList());
  }

  /**
   * As {@link #read}, and in the same request the branch's own layer alone, tombstones included.
   * Those pages come last, and make no progress if pruning may have left them incomplete.
   *
   * @param recent spans that each have their {@code since}
   */
  List<Page> readWithRecent(
      List<Span> spans, List<Span> recent, int limit, boolean content, Deadline deadline) {
    InheritedRead inherited = layers.inherited(spans, limit, content, deadline);
    List<Span> all = new ArrayList<>(spans);
    all.addAll(recent);
    ReadReply reply = readOwn(all, limit, content, deadline);
    List<Page> pages = new ArrayList<>(all.size());
    pages.addAll(inherited.under(reply.getPagesList().subList(0, spans.size())));
    for (Span span : recent) {
      pages.add(
          span.getSince() < reply.getHorizon()
              ? Page.newBuilder().setResume(span.getFrom()).build()
              : reply.getPages(pages.size()));
    }
    return pages;
  }

  /**
   * What the branch has written in the span after the snapshot and up to a later stamp; null if
   * that is much, or cannot be learned at once.
   */
  @Nullable Page writtenUntil(long later, Span span, int limit, Deadline deadline) {
    if (droppedBack) {
      return null;
    }
    ReadRequest request = layers.own(later, List.of(span), limit, false).setSince(stamp).build();
    try {
      long patience = Math.min(LOOK_AHEAD_MILLIS, deadline.millisLeft() / 2);
      ReadReply reply = gateway.reader().readLayerIfReachable(request, deadline.within(patience));
      Page written = reply.getPages(0);
      return written.getResume().isEmpty() && reply.getHorizon() <= stamp ? written : null;
    } catch (Failure failure) {
      if (!failure.isTransient()) {
        throw failure;
      }
      return null;
    }
  }

  /** All that was read is the same at every stamp from this one up to the snapshot. */
  long unchangedSince() {
    return Math.min(lowest, stamp);
  }

  /** Counts as read what the client has from elsewhere, and holds only from this stamp on. */
  void relyOn(long since) {
    lowest = Math.max(lowest, Math.min(since, stamp));
  }

  private ReadReply readOwn(List<Span> spans, int limit, boolean content, Deadline deadline) {
    ReadRequest.Builder request = layers.own(stamp, spans, limit, content);
    ReadReply reply = null;
    long given = deadline.millisLeft();
    boolean tooShort = firstTry && stamp == 0 && given < 2 * PATIENCE_MILLIS;
    Deadline firstPatience = deadline.within(Math.min(PATIENCE_MILLIS, given / 2));
    for (int tries = 0; reply == null; tries++) {
      long patience = Math.min(PATIENCE_MILLIS, deadline.millisLeft() / 2);
      try {
        reply = ask(request, deadline.within(patience));
      } catch (Failure failure) {
        if (failure.kind() == EXPIRED && droppedBack) {
          throw UNAVAILABLE.because("the replicas within reach are too far apart; try again");
        } else if (!failure.isTransient()) {
          throw failure;
        }
        long served = gateway.fallbacks.stampFor(layers.branch().getId(), spans, deadline);
        // A failure that comes early tells of an outage. A late one may be only a stall.
        boolean stalled =
            tooShort && deadline.millisLeft() < given * 3 / 4 && gateway.catalog().isInReach();
        // Only the leader is out of reach: a follower that keeps up will soon be fresh enough.
        boolean catchingUp =
            (tooShort || firstPatience.millisLeft() > Deadline.LONGEST_PAUSE_MILLIS)
                && served > gateway.clock().now() - KEEPING_UP;
        if (!dropBack(served, stalled || catchingUp ? Math.max(lowest, ownLast) : lowest)) {
          deadline.backOff(tries + Byte.SIZE, failure);
        }
      }
    }
    // What was found absent may have been deleted below the horizon, and its tombstone pruned.
    long horizon = Math.max(reply.getHorizon(), gateway.catalog().view().horizon());
    lowest = Math.max(lowest, Math.min(stamp, horizon));
    for (Page page : reply.getPagesList()) {
      lowest = Math.max(lowest, Pages.newest(page));
    }
    return reply;
  }

  private ReadReply ask(ReadRequest.Builder request, Deadline deadline) {
    long beforeMerge = layers.branch().getReadableUntil();
    if (stamp == 0
        && beforeMerge != 0
        && beforeMerge >= Math.max(lowest, ownLast)
        && gateway.catalog().isInReach()) {
      // Nothing else commits until the merge is whole, so this stamp is the present.
      stamp = beforeMerge;
      oldest = stamp;
      behindFence |= stamp < gateway.transactions().floor();
    } else if (stamp == 0) {
      oldest = freshEnough();
      // Without the time, it cannot tell where the fences before its restart were.
      behindFence |= !gateway.clock().isAgreed();
      request.setFreshness(Freshness.RECENT).setStamp(oldest);
      ReadReply reply = gateway.reader().readLayerIfReachable(request.build(), deadline);
      stamp = reply.getStamp();
      oldest = stamp;
      if (reply.getValidUntil() >= stamp) {
        return reply;
      }
    }
    View view = View.of(gateway.catalog().view(), layers.branch(), stamp);
    ReadRequest exact =
        view.top()
            .request(request.getSpansList(), request.getLimit(), request.getContent())
            .build();
    return gateway.reader().readLayerIfReachable(exact, deadline);
  }

  private long freshEnough() {
    long recent = gateway.clock().now() - (layers.isWide() ? LAG_ON_MANY_SHARDS : LAG_ON_ONE_SHARD);
    return Math.max(Math.max(recent, lowest), Math.max(ownLast, gateway.transactions().floor()));
  }

  private boolean dropBack(long served, long floor) {
    long fallback = Math.max(served, firstStamp(layers.branch()));
    if (served == 0 || fallback < floor || (stamp != 0 && fallback >= stamp)) {
      return false;
    }
    droppedBack = true;
    stamp = fallback;
    oldest = fallback;
    behindFence |= fallback < gateway.transactions().floor();
    return true;
  }

  @Override
  public long stamp() {
    return stamp;
  }

  @Override
  public long oldestStamp() {
    return oldest;
  }

  @Override
  public boolean isBehindFence() {
    return behindFence;
  }

  /** Below this, a replica may not have all that a restored branch started with. */
  static long firstStamp(Branch branch) {
    return Math.max(branch.getForkedAt(), branch.getSettledAt());
  }
}
