package org.branchgraph.core.transaction.snapshot;

import static org.branchgraph.core.runtime.Failure.Kind.CUT_OFF;
import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLICA;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Begin;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.NoBranch;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.LayerPages;
import org.branchgraph.core.shard.read.LeaseCheck;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.BranchReader;
import org.branchgraph.core.view.InheritedRead;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.LayerReader;
import org.branchgraph.core.view.Liveness;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/**
 * A recent stamp that a nearby replica can serve, and that holds the client's own commits. If no
 * replica within reach can, it drops back to one that they can, provided that nothing newer was
 * read and the client does not know the stamp. It becomes stale, which is too old or without those
 * commits, only if the network cuts this node off and the client has no other node to ask. Whatever
 * is merely slow ends in a refusal.
 *
 * <p>The clock tells the age only of commits from its own era. So a read that may lack one from
 * another era is stale and of any age, whatever its stamp.
 */
public final class WeakSnapshot implements Snapshot {
  /** An idle shard closes a stamp every second, and what it has closed is all that there is. */
  private static final long LAG_ON_ONE_SHARD = 1500 * Stamps.MILLISECOND;

  /** An idle shard's old stamp would hide what busier ones have committed since. */
  private static final long LAG_ON_MANY_SHARDS = 50 * Stamps.MILLISECOND;

  /** After this long, a read that waits looks for an older stamp. It decides only how soon. */
  private static final long TRY_MILLIS = 3000;

  /** The same for a read's first try, once a cut is known. Its client may ask several nodes. */
  private static final long TRY_IN_CUT_MILLIS = 250;

  /** Looking ahead only saves work, so it does not wait for a failover. */
  private static final long LOOK_AHEAD_MILLIS = 100;

  private final BranchReader layers;
  private final Clock clock;
  private final SnapshotFloor floor;
  private final Views views;
  private final Fallbacks fallbacks;
  private final SnapshotEra era;
  private final SnapshotAge age = new SnapshotAge();
  private final long ownLast;
  private final boolean freshOnly;
  private final boolean afterCut;
  private long takenAt;
  private long stamp;
  private long oldest = Long.MAX_VALUE;

  /** The snapshot cannot drop below what was demanded, or what was seen. */
  private long lowest;

  private boolean ofOneEntity;
  private boolean beginsWithIds;
  private boolean present;
  private boolean hasRead;
  private boolean pinned;
  private boolean droppedBack;
  private boolean leavesOutShards;
  private boolean mayBeStale;
  private boolean behindFence;
  private boolean knowsOfCut;
  private boolean knowsOfLack;

  WeakSnapshot(
      BranchReader layers,
      Clock clock,
      SnapshotFloor floor,
      Views views,
      Fallbacks fallbacks,
      RollCall rollCall,
      Begin begin) {
    this.layers = layers;
    this.clock = clock;
    this.floor = floor;
    this.views = views;
    this.fallbacks = fallbacks;
    era = new SnapshotEra(layers, clock, views, rollCall, begin.getFreshOnly());
    ownLast = begin.getOwnLast();
    freshOnly = begin.getFreshOnly();
    afterCut = begin.getAfterCut();
    lowest = Math.max(begin.getAfter(), firstStamp(layers.branch()));
  }

  @Override
  public List<Page> read(List<Span> spans, int limit, boolean content, Deadline deadline) {
    InheritedRead inherited = layers.inherited(spans, limit, content, deadline);
    return inherited.under(readOwn(spans, limit, content, deadline).pages());
  }

  /**
   * As {@link #read}, and in the same request the branch's own layer alone, tombstones included.
   * Those pages come last, and make no progress if pruning may have left them incomplete.
   *
   * @param recent spans that each have their {@code since}
   */
  public List<Page> readWithRecent(
      List<Span> spans, List<Span> recent, int limit, boolean content, Deadline deadline) {
    InheritedRead inherited = layers.inherited(spans, limit, content, deadline);
    List<Span> all = new ArrayList<>(spans);
    all.addAll(recent);
    LayerPages reply = readOwn(all, limit, content, deadline);
    List<Page> pages = new ArrayList<>(all.size());
    pages.addAll(inherited.under(reply.pages().subList(0, spans.size())));
    for (Span span : recent) {
      pages.add(
          span.since() < reply.horizon() ? Pages.unread(span) : reply.pages().get(pages.size()));
    }
    return pages;
  }

  /**
   * What the branch has written in the span after the snapshot and up to a later stamp; null if
   * that is much, or cannot be learned at once.
   */
  public @Nullable Page writtenUntil(long later, Span span, int limit, Deadline deadline) {
    // A read at a stamp moves its shard's clock there, which is not for a client to decide.
    if (droppedBack || later > clock.now()) {
      return null;
    }

    try {
      LayerPages reply =
          layers
              .reader()
              .layers()
              .getAt(
                  layers.id(),
                  later,
                  List.of(span.since(stamp)),
                  limit,
                  false,
                  deadline.halfWithin(LOOK_AHEAD_MILLIS));
      Page written = reply.pages().getFirst();
      return written.isLast() && reply.horizon() <= stamp ? written : null;
    } catch (Failure failure) {
      if (!failure.isTransient()) {
        throw failure;
      }
      return null;
    }
  }

  /**
   * Whether the stamp is part of this branch's history. One below the horizon may be that of an
   * earlier branch with the same id. One from before the node's start may be from a history that
   * was given up, when all disks went back to copies.
   */
  public boolean isInHistory(long past) {
    return past
        >= Longs.max(
            firstStamp(layers.branch()), layers.catalog().view().horizon(), floor.startedAt());
  }

  /** All that was read is the same at every stamp from this one up to the snapshot. */
  public long unchangedSince() {
    return Math.min(lowest, stamp);
  }

  /** Counts as read what the client has from elsewhere, and holds only from this stamp on. */
  public void relyOn(long since) {
    lowest = Math.max(lowest, Math.min(since, stamp));
  }

  /** Only one entity will be read, so a leader that has been quiet may keep to its last stamp. */
  public void confineToOneEntity() {
    ofOneEntity = true;
  }

  /** The first request names its entities, unlike a scan or query, which may need any shard. */
  public void beginWithIds() {
    beginsWithIds = true;
  }

  /** The client knows the stamp, if there is one yet. */
  public void pin() {
    pinned = stamp != 0;
  }

  /** Spares a reader of all shards the wait for those that are known to be cut off. */
  public void lookForCut() {
    knowsOfCut = !fallbacks.cutThrough(layers.id()).beyond().isEmpty();
    knowsOfLack = lacksInheritedReplicas();
  }

  private boolean lacksInheritedReplicas() {
    return layers.below().stream().anyMatch(layer -> fallbacks.lacksReplicas(layer.id()));
  }

  /** Whether {@link #lookForCut} found shards that may never reach the stamp. */
  public boolean isAheadOfCut() {
    return (droppedBack ? leavesOutShards : knowsOfCut) || knowsOfLack;
  }

  private LayerPages readOwn(List<Span> spans, int limit, boolean content, Deadline deadline) {
    boolean first = stamp == 0;
    if (first && afterCut && freshOnly && deadline.endsAtCut() && lacksInheritedReplicas()) {
      // The last run may have begun well here, and failed at a later read.
      throw NO_REPLICA.because("this node reaches no replica of a shard that the fork inherits");
    }
    LayerPages reply = askUntilServed(spans, limit, content, deadline);
    if (first && reply.retired()) {
      throw NoBranch.anyMore();
    } else if (first && isPresent()) {
      views.branch(BranchRef.of(layers.branch()), deadline);
    }
    hasRead = true;
    noteRead(reply);
    return reply;
  }

  private void noteRead(LayerPages reply) {
    boolean fromAnotherEra = (era.lacksShard() || !isOfThisEra(reply)) && !isPresent();
    if (fromAnotherEra || takenAt == 0) {
      age.markUnknown();
    }
    age.noteRead(isPresent() ? 0 : SnapshotAge.millisOf(takenAt - stamp + reply.ahead()));
    // What was found absent may have been deleted below the horizon, and its tombstone pruned.
    long horizon = Math.max(reply.horizon(), layers.catalog().view().horizon());
    lowest = Math.max(lowest, Math.min(stamp, horizon));
    for (int i = 0; i < reply.pages().size(); i++) {
      lowest = Math.max(lowest, Pages.newest(reply.pages().get(i)));
    }
  }

  private LayerPages askUntilServed(
      List<Span> spans, int limit, boolean content, Deadline deadline) {
    boolean first = stamp == 0;
    for (int tries = 0; ; tries++) {
      LayerPages reply;
      try {
        long millis = tries == 0 && isAheadOfCut() ? TRY_IN_CUT_MILLIS : TRY_MILLIS;
        reply = ask(spans, limit, content, deadline.halfWithin(millis));
      } catch (Failure failure) {
        if (failure.kind() == EXPIRED && droppedBack) {
          throw UNAVAILABLE.because("the replicas within reach are too far apart; try again");
        } else if (!failure.isTransient() || failure.kind() == CUT_OFF) {
          throw failure;
        } else if (!dropBack(offerAfter(failure, spans, deadline))) {
          if (failure.kind() == NO_REPLICA) {
            throw failure;
          }
          deadline.backOff(tries, failure);
        }
        continue;
      }
      boolean tooOld = lacksOldCommits(stamp, reply);
      if ((isOfThisEra(reply) && !tooOld) || mayBeStale || isPresent()) {
        return reply;
      }
      Failure ageUnknown = SnapshotEra.clockJustSet();
      if (first && droppedBack) {
        stamp = 0;
        droppedBack = false;
        deadline.backOff(tries, ageUnknown);
        continue;
      } else if (first) {
        stamp = 0;
      } else if (tooOld
          || reply.newest() != 0
          || era.name() != clock.era()
          || reply.era() == era.name()) {
        // Waiting helps only if the shard has yet to log this era, and nothing was missed.
        throw ageUnknown;
      }
      Fallbacks.Offer offer = offerFor(spans, deadline);
      if (!offer.cutOff() || !dropBack(offer)) {
        deadline.backOff(tries, ageUnknown);
      }
    }
  }

  /** A recent stamp can, if their stamps ran far ahead of the clock. */
  private boolean lacksOldCommits(long readAt, LayerPages reply) {
    return readAt >= takenAt - Liveness.LEASE
        && SnapshotAge.isTooOld(takenAt - readAt + reply.ahead());
  }

  /** A stamp that was dropped back to may be from before, although what was read is unchanged. */
  private boolean isOfThisEra(LayerPages reply) {
    return reply.era() == era.name() && !(droppedBack && stamp < reply.eraStart());
  }

  private Fallbacks.Offer offerAfter(Failure failure, List<Span> spans, Deadline deadline) {
    return LeaseCheck.isLeadersRefusal(failure) && !knowsOfCut
        ? offerWithoutLease(spans, deadline)
        : offerFor(spans, deadline);
  }

  /**
   * Clients also say {@code after_cut} when no node is fresh, which without leases none ever is.
   * Only work that was really interrupted has to go back to the shards that lack a majority.
   */
  private Fallbacks.Offer offerAfterCut(
      Fallbacks.Offer forAll, List<Span> spans, Deadline deadline) {
    if (freshOnly) {
      fallbacks.noteInterruption(reader());
    }
    if (!beginsWithIds
        || fallbacks.wasInterrupted(reader())
        || !fallbacks.lacksOnlyLease(layers.id(), spans, deadline)) {
      return forAll;
    }
    Fallbacks.Offer newer = offerWithoutLease(spans, deadline);
    return newer.leavesOutShards() ? newer : forAll;
  }

  private Fallbacks.Reader reader() {
    return new Fallbacks.Reader(layers.id(), ownLast);
  }

  private Fallbacks.Offer offerWithoutLease(List<Span> spans, Deadline deadline) {
    long recent = clock.now() - Liveness.LEASE;
    long wanted = Math.max(lowest, ownLast);
    return fallbacks.offerWithoutLease(layers.id(), spans, recent, wanted, deadline);
  }

  private Fallbacks.Offer offerFor(List<Span> spans, Deadline deadline) {
    long recent = clock.now() - Liveness.LEASE;
    return fallbacks.offerFor(layers.branch().getId(), spans, recent, deadline);
  }

  private LayerPages ask(List<Span> spans, int limit, boolean content, Deadline deadline) {
    if (stamp == 0) {
      takenAt = 0;
      era.enter(deadline);
      takenAt = clock.now();
      if (afterCut
          && fallbacks.offerForAll(layers.id(), deadline) instanceof Fallbacks.Offer offer
          && offer.cutOff()) {
        dropBack(offerAfterCut(offer, spans, deadline));
      }
    }
    long beforeMerge = stamp == 0 ? beforeMergeUnderWay(deadline) : 0;
    if (beforeMerge != 0 && beforeMerge >= Math.max(lowest, ownLast)) {
      // Nothing else commits until the merge is whole, so this stamp is the present.
      stamp = beforeMerge;
      present = true;
      oldest = stamp;
      behindFence |= stamp < floor.stamp();
    } else if (stamp == 0) {
      long wanted = freshEnough(layers.isWide() ? LAG_ON_MANY_SHARDS : LAG_ON_ONE_SHARD);
      oldest = ofOneEntity ? freshEnough(LAG_ON_ONE_SHARD) : wanted;
      long least = oldest < wanted ? oldest : 0;
      LayerReader own = layers.reader().layers();
      LayerPages reply = own.getRecent(layers.id(), wanted, least, spans, limit, content, deadline);
      stamp = reply.stamp();
      oldest = stamp;
      if (reply.validUntil() >= stamp) {
        return reply;
      }
    }
    Layer exact = View.layer(layers.branch(), stamp, false);
    LayerReader reader = layers.reader().layers();
    return exact.settledAt() == 0
        ? reader.getAt(exact.id(), stamp, spans, limit, content, deadline)
        : reader.scan(
            exact.spec(limit, content).build(), spans, deadline, Router.Patience.IMPATIENT);
  }

  /**
   * 0 unless the catalog itself says so: this node's copy may not know that the merge has ended.
   */
  private long beforeMergeUnderWay(Deadline deadline) {
    if (layers.branch().getReadableUntil() == 0 || !layers.catalog().isInReach()) {
      return 0;
    }
    layers.catalog().refresh(deadline);
    return layers.branch().getReadableUntil();
  }

  private long freshEnough(long lag) {
    return Longs.max(takenAt - lag, era.firstStamp(), lowest, ownLast, floor.stamp());
  }

  private boolean dropBack(Fallbacks.Offer offer) {
    long fallback = Math.max(offer.stamp(), firstStamp(layers.branch()));
    boolean usable =
        !pinned && offer.stamp() != 0 && fallback >= lowest && (stamp == 0 || fallback < stamp);
    boolean fresh =
        takenAt != 0 && fallback >= Longs.max(ownLast, takenAt - Liveness.LEASE, era.firstStamp());
    boolean fenced = takenAt == 0 || fallback < floor.stamp();
    // Another run can begin at the older stamp, so waiting would only use up its time.
    boolean wentTooFar = hasRead && !usable && offer.stamp() != 0 && fallback < stamp;
    if (offer.cutOff() && wentTooFar) {
      fallbacks.noteInterruption(reader());
    }
    if (offer.cutOff() && (wentTooFar || (freshOnly && !(usable && fresh && !fenced)))) {
      throw CUT_OFF.because("this node is cut off from every replica that is fresh enough");
    } else if (!usable || !(offer.cutOff() || (fresh && !fenced))) {
      return false;
    }
    droppedBack = true;
    leavesOutShards = offer.leavesOutShards();
    if (!fresh) {
      age.markStale();
    }
    mayBeStale |= offer.cutOff() && !freshOnly;
    behindFence |= fenced;
    stamp = fallback;
    oldest = fallback;
    return true;
  }

  /** Before a large merge, the stamp is the present however old it is. */
  private boolean isPresent() {
    return present && !droppedBack;
  }

  /** By how much it may trail the moment at which it was taken. */
  public long ageMillis() {
    return age.millis();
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
    return Math.max(Math.max(branch.getForkedAt(), branch.getSettledAt()), branch.getRebasedAt());
  }
}
