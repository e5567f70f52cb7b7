package org.branchgraph.core.transaction.snapshot;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.branchgraph.core.catalog.NoBranch;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Claim;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.Contention;
import org.branchgraph.core.shard.Freshness;
import org.branchgraph.core.shard.GetRequest;
import org.branchgraph.core.shard.LayerPages;
import org.branchgraph.core.shard.Reads;
import org.branchgraph.core.shard.RefreshRequest;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StrongRead;
import org.branchgraph.core.shard.index.PropSearch;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.commit.Participants;
import org.branchgraph.core.view.BranchReader;
import org.branchgraph.core.view.InheritedRead;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/**
 * Holds every commit acknowledged before the transaction began, whatever the clocks say: it reads
 * from leaders, and moves forward past any newer version that it meets, if its earlier reads still
 * hold. It remembers what it read, for the commit to check.
 */
public final class StrongSnapshot implements Snapshot {
  /** Beyond this many spans, a fixed stamp is better than checking them again and again. */
  private static final int FEW_SPANS = 64;

  private static final int SPANS_ENCODED_ON_LANE = 8192;
  private static final int SPANS_HANDED_OUT_MAX = 4096;
  private static final int RETRIES_BEFORE_BARRIER = 3;

  /** About what a small transaction makes, with its leases and its commit. */
  private static final int CALLS_PER_TRY = 16;

  /** Leases are only advice, so a read that keeps being turned back goes ahead without. */
  private static final int QUEUEINGS_MAX = 8;

  /** Beyond this many, every transaction cannot afford to ask all shards, or to depend on them. */
  private static final int STEADY_SHARDS_MAX = 16;

  private final BranchReader layers;
  private final Clock clock;
  private final SnapshotFloor floor;
  private final Views views;
  private final Router router;
  private final LeaderClocks leaderClocks;
  private final Claim claim;
  private final Leases leases;
  private final long after;
  private final boolean collector;
  private final ReadSet read = new ReadSet();
  private @Nullable Searches searches;
  private LeaderClocks.Reading start = LeaderClocks.Reading.NONE;
  private int rechecks;
  private long stamp;
  private long oldest = Long.MAX_VALUE;

  /** The stamp is known to be fresh for the whole branch, so newer versions may be ignored. */
  private boolean fresh;

  private boolean steady;
  private boolean showsStamp;
  private boolean frozen;
  private boolean queues = true;
  private boolean claims = true;

  StrongSnapshot(
      BranchReader layers,
      Clock clock,
      SnapshotFloor floor,
      Views views,
      Router router,
      LeaderClocks leaderClocks,
      WriteIntentPredictor writeIntents,
      Claim claim,
      long after,
      boolean collector) {
    this.layers = layers;
    this.claim = claim;
    this.after = after;
    this.collector = collector;
    this.clock = clock;
    this.floor = floor;
    this.views = views;
    this.router = router;
    this.leaderClocks = leaderClocks;
    leases = new Leases(router, layers.branch().getId(), claim, writeIntents);
  }

  /** Has the first read fix the stamp, if asked to and if the branch lies on few enough shards. */
  public StrongSnapshot steady(boolean wanted) {
    steady = wanted && layers.hasShardsAtMost(STEADY_SHARDS_MAX);
    return this;
  }

  /** For a stamp that a client sees, which must also hold the commits of shards that go unread. */
  public StrongSnapshot showingStamp(boolean wanted) {
    showsStamp = wanted;
    return this;
  }

  /** If not, a read that finds an entity leased goes ahead without a lease. */
  public StrongSnapshot queuing(boolean wanted) {
    queues = wanted;
    return this;
  }

  /** If not, it takes no leases, and so teaches {@link WriteIntentPredictor} nothing. */
  public StrongSnapshot claiming(boolean wanted) {
    claims = wanted;
    return this;
  }

  @Override
  public List<Page> read(List<Span> spans, int limit, boolean content, Deadline deadline) {
    clock.requireAgreed();
    InheritedRead inherited = layers.inherited(spans, limit, content, deadline);
    boolean first = stamp == 0;
    long lowest = Math.max(after, floor.stamp());
    oldest = first ? lowest : oldest;
    boolean many = read.reads() + spans.size() > FEW_SPANS;
    Supplier<LeaderClocks.Reading> asked = null;
    boolean wide = layers.isWide();
    if (!fresh && wide && (steady || isBarrierWorthIt(spans.size(), many))) {
      moveTo(Math.max(lowest, views.latest(layers.branch(), deadline).stamp()), deadline);
      fresh = true;
    } else if (first && showsStamp && wide) {
      asked = leaderClocks.read(layers.id(), deadline);
    }
    frozen |= fresh && (many || (steady && !first));
    GetRequest.Builder request = layers.own(stamp, limit, content);
    LayerPages reply =
        frozen ? null : readLatest(request.clone(), spans, first ? lowest : 0, deadline);
    if (asked != null) {
      start = asked.get();
      moveTo(start.stamp(), deadline);
    } else if (first && !wide && !fresh && (steady || showsStamp) && canFindAllShards()) {
      // The branch was split under this read. Once that is remembered, moving could conflict.
      catchUp(deadline);
    }
    if (reply == null || reply.validUntil() < stamp) {
      reply = get(request.setStamp(stamp), spans, deadline);
    }
    if (first && reply.retired()) {
      throw NoBranch.anyMore();
    }
    oldest = first ? stamp : oldest;
    List<Page> pages = inherited.under(reply.pages());
    remember(spans, pages);
    leases.noteAnswered();
    return pages;
  }

  /** Only the catalog tells of a shard that was just split off. */
  private boolean canFindAllShards() {
    return layers.isWide() || layers.catalog().isInReach();
  }

  /** Stops the stamp where it holds for all shards. */
  public void freeze(Deadline deadline) {
    catchUp(deadline);
    frozen = true;
  }

  /** Whether a shard that it has not read may have acknowledged a commit above the stamp. */
  public boolean mayTrail() {
    return stamp != 0 && !holdsForAllShards();
  }

  private boolean holdsForAllShards() {
    return fresh || start.complete();
  }

  /** What a client keeps of an ended transaction, to {@link #resume} it. Empty if that is much. */
  public ByteString readSet() {
    return searches == null && read.size() <= SPANS_HANDED_OUT_MAX
        ? reads().toByteString()
        : ByteString.EMPTY;
  }

  /** Takes the place of an ended snapshot, so that its stamp can still be confirmed. */
  public void resume(ByteString readSet, Deadline deadline) {
    Reads earlier;
    try {
      earlier = Reads.parseFrom(readSet);
    } catch (InvalidProtocolBufferException e) {
      throw noReadSet();
    }
    List<Span> spans = Span.of(earlier.getSpansList());
    if (earlier.getSince() == 0
        || spans.size() > SPANS_HANDED_OUT_MAX
        || !spans.stream().allMatch(Spans::isWellFormed)) {
      throw noReadSet();
    }
    views.requireIssued(layers.branch(), earlier.getSince(), deadline);
    spans.forEach(span -> read.add(Spans.between(span.getFrom(), span.getTo())));
    stamp = earlier.getSince();
  }

  private static Failure noReadSet() {
    return INVALID_ARGUMENT.because("`resumes` is not a read set that a node has given out");
  }

  /** As {@link #catchUp}, but it logs nothing on the shards if all of them answer at once. */
  public void confirmStamp(Deadline deadline) {
    tryToConfirmStamp(deadline);
    catchUp(deadline);
  }

  /** It does without a silent shard, and the stamp {@link #mayTrail} then. */
  public void tryToConfirmStamp(Deadline deadline) {
    if (!holdsForAllShards()) {
      start = leaderClocks.read(layers.id(), deadline).get();
    }
    if (start.complete()) {
      moveTo(start.stamp(), deadline);
      fresh = true;
    }
  }

  /** Moves the stamp past what any shard had acknowledged when the transaction began. */
  private void catchUp(Deadline deadline) {
    if (!fresh) {
      moveTo(views.latest(layers.branch(), deadline).stamp(), deadline);
      fresh = true;
    }
  }

  public void noteAllRead() {
    read.add(Spans.all());
  }

  /** Counts a search of an index as read. */
  public void noteSearch(PropSearch search) {
    searches = searches == null ? new Searches() : searches;
    searches.add(search);
  }

  /** A barrier calls all shards, so it waits until doing without has cost about as many calls. */
  private boolean isBarrierWorthIt(int spans, boolean many) {
    int retries = claim.getRetries();
    if (many) {
      return retries > 0
          || layers.hasShardsAtMost(Math.max(FEW_SPANS, read.reads() + spans) + rechecks);
    }
    return retries >= RETRIES_BEFORE_BARRIER && layers.hasShardsAtMost(CALLS_PER_TRY * retries);
  }

  private LayerPages readLatest(
      GetRequest.Builder request, List<Span> spans, long lowest, Deadline deadline) {
    LayerPages reply = readLeased(request, spans, lowest, deadline);
    try {
      moveTo(Math.max(lowest, Math.max(earliest(request, reply), reply.newest())), deadline);
    } catch (Failure failure) {
      if (!fresh || failure.kind() != CONFLICT) {
        throw failure;
      }
      frozen = true;
    }
    fresh |= request.getStamp() == 0 && reply.wholeLayer();
    return reply;
  }

  /** The lowest stamp that shows what was read. Each shard's answer holds up to its own clock. */
  private static long earliest(GetRequest.Builder request, LayerPages reply) {
    return request.getStrong().getForward()
        ? reply.pages().stream().mapToLong(Pages::newest).reduce(request.getStamp(), Math::max)
        : reply.stamp();
  }

  private LayerPages readLeased(
      GetRequest.Builder request, List<Span> spans, long lowest, Deadline deadline) {
    StrongRead.Builder strong = StrongRead.newBuilder().setConfirm(!holdsForAllShards());
    request.setFreshness(Freshness.LATEST);
    long least = lowest;
    for (int queueings = 0; ; queueings++) {
      if (claims && queueings < (queues ? QUEUEINGS_MAX : 1)) {
        leases.claimFor(strong, spans);
      } else {
        strong.clearClaim();
      }
      if (stamp == 0 && layers.isWide()) {
        // With no floor in common, the shards' answers might hold at no one stamp.
        request.setStamp(Math.max(least, clock.now()));
        strong.setForward(true);
      }
      LayerPages reply = get(request.setStrong(strong), spans, deadline);
      Contention contention = reply.contention();
      if (contention == null) {
        leases.noteRead(spans, reply);
        return reply;
      }
      if (queues) {
        strong.setTurnedBack(contention);
        if (strong.getForward()) {
          // All its leaders have proved their clocks, so any answer above those is fresh.
          strong.setConfirm(false);
          least = Math.max(least, contention.getStamp());
        }
        least = Math.max(least, leases.queue(contention, spans, deadline));
      }
    }
  }

  private LayerPages get(GetRequest.Builder request, List<Span> spans, Deadline deadline) {
    return layers.reader().layers().get(request.build(), spans, deadline, Router.Patience.PATIENT);
  }

  private void moveTo(long target, Deadline deadline) {
    if (target > stamp) {
      requireUnchanged(RefreshRequest.newBuilder().setStamp(target), deadline);
      stamp = Math.max(target, layers.branch().getForkedAt());
    }
  }

  /** Fails with {@code CONFLICT} if any commit so far has changed what was read. */
  public void requireUnchanged(Deadline deadline) {
    requireUnchanged(RefreshRequest.newBuilder().setLatest(true), deadline);
  }

  private void requireUnchanged(RefreshRequest.Builder until, Deadline deadline) {
    if (read.reads() == 0) {
      return;
    }
    int layer = layers.branch().getId();
    router.routed(
        deadline,
        map -> {
          List<Promise<?>> checks = new ArrayList<>();
          Participants.split(map, layer, reads())
              .forEach(
                  (shard, part) ->
                      checks.add(
                          refresh(shard, until.setLayer(layer).setReads(part).build(), deadline)));
          rechecks += checks.size();
          checks.forEach(Promise::await);
          return checks;
        });
  }

  private Promise<?> refresh(int shard, RefreshRequest request, Deadline deadline) {
    return router
        .lane()
        .spawn(() -> router.leaderCall(shard, ShardCalls.REFRESH, request, deadline));
  }

  /** Has the commit check what was read. It may wait. */
  public void addTo(CommitRequest.Builder commit) {
    commit.addReads(reads()).setClaim(leases.claim());
    leases.noteEnd(commit);
  }

  public void releaseLeases() {
    leases.noteEnd(CommitRequest.getDefaultInstance());
    leases.release();
  }

  private void remember(List<Span> spans, List<Page> pages) {
    for (int i = 0; i < spans.size(); i++) {
      Span covered = Spans.covered(spans.get(i), pages.get(i));
      if (!covered.getFrom().equals(covered.getTo())
          && (collector || !Spans.isCollectors(covered))) {
        read.add(covered);
      }
    }
  }

  /** See {@link RecordSource#narrow}. */
  public void narrow(Span whole, List<Span> parts) {
    read.narrow(whole, parts);
  }

  /** It may wait. */
  public Reads reads() {
    Reads.Builder reads = Reads.newBuilder().setSince(stamp).setCollector(collector);
    List<Span> spans = read.toList();
    if (searches != null) {
      return searches.addTo(reads, spans);
    }
    Supplier<Reads> encode = () -> reads.addAllSpans(Span.toMessages(spans)).build();
    return spans.size() > SPANS_ENCODED_ON_LANE
        ? router.lane().offload(encode).await()
        : encode.get();
  }

  @Override
  public long stamp() {
    return stamp;
  }

  @Override
  public long oldestStamp() {
    return oldest;
  }
}
