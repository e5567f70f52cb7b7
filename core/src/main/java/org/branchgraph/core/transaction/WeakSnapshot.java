package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.CUT_OFF;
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
 * A recent stamp that a nearby replica can serve, and that holds the client's own commits. If no
 * replica within reach can, it drops back to one that they can, provided that nothing newer was
 * read. It becomes stale, which is too old or without those commits, only if the network cuts this
 * node off and the client has no other node to ask. Whatever is merely slow ends in a refusal.
 */
final class WeakSnapshot implements Snapshot {
  /** An idle shard closes a stamp every second, and what it has closed is all that there is. */
  private static final long LAG_ON_ONE_SHARD = 1500 * Stamps.MILLISECOND;

  /** An idle shard's old stamp would hide what busier ones have committed since. */
  private static final long LAG_ON_MANY_SHARDS = 50 * Stamps.MILLISECOND;

  /** The promised 5 s, less the 3 s by which a commit's stamp may be ahead of the clock. */
  private static final long LAG_MAX = 2 * Stamps.SECOND;

  /** The nodes' clocks agree only to within a round trip. */
  private static final long CLOCK_ERROR_MILLIS = 50;

  /** The least age that a stale snapshot reports, so that one comparison tells the client. */
  private static final long STALE_AGE_MILLIS = 5001;

  /** After this long, a read that waits looks for an older stamp. It decides only how soon. */
  private static final long TRY_MILLIS = 3000;

  /** Looking ahead only saves work, so it does not wait for a failover. */
  private static final long LOOK_AHEAD_MILLIS = 100;

  private final BranchReader layers;
  private final Gateway gateway;
  private final long ownLast;
  private final boolean freshOnly;
  private long takenAt;
  private long stamp;
  private long oldest = Long.MAX_VALUE;

  /** The snapshot cannot drop below what was demanded, or what was seen. */
  private long lowest;

  private boolean droppedBack;
  private boolean stale;
  private long ageMillis;
  private boolean behindFence;

  WeakSnapshot(BranchReader layers, Begin begin) {
    this.layers = layers;
    gateway = layers.gateway();
    ownLast = begin.getOwnLast();
    freshOnly = begin.getFreshOnly();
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
    for (int tries = 0; reply == null; tries++) {
      long patience = Math.min(TRY_MILLIS, deadline.millisLeft() / 2);
      try {
        reply = ask(request, deadline.within(patience));
      } catch (Failure failure) {
        if (failure.kind() == EXPIRED && droppedBack) {
          throw UNAVAILABLE.because("the replicas within reach are too far apart; try again");
        } else if (!failure.isTransient()) {
          throw failure;
        }
        long recent = gateway.clock().now() - LAG_MAX;
        if (!dropBack(
            gateway.fallbacks.offerFor(layers.branch().getId(), spans, recent, deadline))) {
          deadline.backOff(tries, failure);
        }
      }
    }
    noteAge(reply.getAhead());
    // What was found absent may have been deleted below the horizon, and its tombstone pruned.
    long horizon = Math.max(reply.getHorizon(), gateway.catalog().view().horizon());
    lowest = Math.max(lowest, Math.min(stamp, horizon));
    for (Page page : reply.getPagesList()) {
      lowest = Math.max(lowest, Pages.newest(page));
    }
    return reply;
  }

  private ReadReply ask(ReadRequest.Builder request, Deadline deadline) {
    if (stamp == 0) {
      // Until then its clock is as old as its disk, and would pass a stale stamp as recent.
      gateway.clock().requireAgreed();
      if (!gateway.catalog().wasEverInReach()) {
        // Nodes that restart together may agree on a time that trails, until the catalog works.
        gateway.catalog().refresh(deadline);
      }
      takenAt = gateway.clock().now();
    }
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

      request.setFreshness(Freshness.RECENT).setStamp(oldest);
      ReadReply reply = gateway.reader().readLayerIfReachable(request.build(), deadline);
      stamp = reply.getStamp();
      oldest = stamp;
      if (reply.getValidUntil() >= stamp) {
        return reply;
      }
    }
    ReadRequest exact =
        View.layer(layers.branch(), stamp, false)
            .request(request.getSpansList(), request.getLimit(), request.getContent())
            .build();
    return gateway.reader().readLayerIfReachable(exact, deadline);
  }

  private long freshEnough() {
    long recent = gateway.clock().now() - (layers.isWide() ? LAG_ON_MANY_SHARDS : LAG_ON_ONE_SHARD);
    return Math.max(Math.max(recent, lowest), Math.max(ownLast, gateway.transactions().floor()));
  }

  private boolean dropBack(Fallbacks.Offer offer) {
    long fallback = Math.max(offer.stamp(), firstStamp(layers.branch()));
    boolean usable = offer.stamp() != 0 && fallback >= lowest && (stamp == 0 || fallback < stamp);
    boolean fresh = takenAt != 0 && fallback >= Math.max(ownLast, takenAt - LAG_MAX);
    boolean fenced = takenAt == 0 || fallback < gateway.transactions().floor();
    if (offer.cutOff() && freshOnly && !(usable && fresh && !fenced)) {
      throw CUT_OFF.because("this node is cut off from every replica that is fresh enough");
    } else if (!usable || !(offer.cutOff() || (fresh && !fenced))) {
      return false;
    }
    droppedBack = true;
    stale |= !fresh;
    behindFence |= fenced;
    stamp = fallback;
    oldest = fallback;
    return true;
  }

  private void noteAge(long ahead) {
    // Before a large merge, the stamp is the present however old it is.
    boolean present = !droppedBack && stamp == layers.branch().getReadableUntil();
    long millis =
        present
            ? 0
            : Math.max(0, takenAt - stamp + ahead) / Stamps.MILLISECOND + CLOCK_ERROR_MILLIS;
    ageMillis =
        Math.max(
            ageMillis,
            takenAt == 0 ? Long.MAX_VALUE : Math.max(millis, stale ? STALE_AGE_MILLIS : 0));
  }

  /** By how much it may trail the moment at which it was taken. */
  long ageMillis() {
    return ageMillis;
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
