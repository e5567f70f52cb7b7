package org.branchgraph.core.transaction.snapshot;

import static org.branchgraph.core.runtime.Failure.Kind.CONTENDED;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.shard.Claim;
import org.branchgraph.core.shard.Claims;
import org.branchgraph.core.shard.CommitRequestOrBuilder;
import org.branchgraph.core.shard.Contention;
import org.branchgraph.core.shard.LayerPages;
import org.branchgraph.core.shard.Reads;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.StrongRead;
import org.branchgraph.core.shard.TurnRequest;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.transaction.commit.Participants;
import org.jspecify.annotations.Nullable;

/**
 * One strong transaction's leases on busy entities. A read takes those that are free, and is turned
 * back from one that is not. Unless it is the older, or has read under one or queued for it, the
 * transaction then gives its leases back and queues with empty hands: in a long queue they would
 * end unused, and hold up others.
 */
final class Leases {
  private static final long RELEASE_MILLIS = 1000;

  /** Shorter than the wait for an answer, so that a queue is never taken for a dead node. */
  private static final long ASK_MILLIS = 500;

  /** Then one that may write shares too. Other values are in journal/design/shared-leases.md. */
  private static final long SHARE_AFTER_MILLIS = 30;

  private static final int STUDIED_WRITES_MAX = 1024;

  private final Router router;
  private final int layer;
  private final WriteIntentPredictor writeIntents;
  private Claim claim;
  private WriteIntentPredictor.@Nullable Habit habit;

  /** The hashes of the first entities that it has read, in that order. */
  private final LongList entities = new LongArrayList();

  private long lastReadNanos;

  /** If it ends so, it has failed, and what it would have written is unknown. */
  private boolean inMidRead;

  /** Where it may have a lease. */
  private final Set<Span> held = new LinkedHashSet<>(0);

  /** It has read under a lease or has queued for it, and so does not give that back. */
  private boolean inUse;

  Leases(Router router, int layer, Claim claim, WriteIntentPredictor writeIntents) {
    this.router = router;
    this.writeIntents = writeIntents;
    this.layer = layer;
    this.claim = claim;
  }

  Claim claim() {
    return claim;
  }

  /** Has a read of these spans ask for leases. */
  void claimFor(StrongRead.Builder read, List<Span> spans) {
    if (habit == null) {
      habit = writeIntents.of(spans.size());
      claim = claim.toBuilder().setUsualMillis(habit.usualMillis()).build();
    }
    inMidRead = true;
    lastReadNanos = router.lane().nanos();
    read.setClaim(claim).clearShared();
    for (Span span : spans.subList(0, Math.min(spans.size(), WriteIntentPredictor.ENTITIES_MAX))) {
      if (span.isWithinEntity()) {
        if (entities.size() < WriteIntentPredictor.ENTITIES_MAX
            && !entities.contains(span.hash())) {
          entities.add(span.hash());
        }
        if (intentFor(span) == WriteIntentPredictor.Intent.READS) {
          read.addShared(span.hash());
        }
      }
    }
  }

  private WriteIntentPredictor.Intent intentFor(Span span) {
    WriteIntentPredictor.Intent usual =
        Invariants.present(habit, "a read").intentFor(entities.indexOf(span.hash()));
    // A retry has probably just lost the entity to one that it shared it with.
    return usual == WriteIntentPredictor.Intent.UNSURE && claim.getRetries() > 0
        ? WriteIntentPredictor.Intent.WRITES
        : usual;
  }

  /** Learns from the transaction, once. The commit is empty if there is none. */
  void noteEnd(CommitRequestOrBuilder commit) {
    if (habit == null || inMidRead || entities.isEmpty()) {
      return;
    }
    if (commit.getRecordCount() + commit.getOperationsCount() <= STUDIED_WRITES_MAX) {
      LongList written = new LongArrayList();
      for (PageCursor write = PageCursor.of(commit.getRecords()); write.valid(); write.next()) {
        if (write.part().isOwned()) {
          written.add(write.hash());
        }
      }
      commit.getOperationsList().forEach(each -> written.add(Keys.hash(each.getKey())));
      habit.noteWrites(entities, written);
      habit.noteMillis((router.lane().nanos() - lastReadNanos) / 1_000_000);
    }
    entities.clear();
  }

  void noteAnswered() {
    inMidRead = false;
  }

  void noteRead(List<Span> spans, LayerPages reply) {
    if (reply.tookLease()) {
      inUse = true;
      held.addAll(spans);
    }
  }

  /**
   * Waits for the lease that a read of these spans lacked, and returns a stamp to read at. It
   * spends at most half of its time on that, so that no lease goes to a caller who is about to give
   * up.
   */
  long queue(Contention contention, List<Span> spans, Deadline deadline) {
    Span contended = Span.of(contention.getSpan());
    boolean keeps = inUse || Claims.OLDEST_FIRST.compare(claim, contention.getHolder()) < 0;
    if (spans.size() > 1) {
      held.addAll(spans);
    }
    if (!keeps) {
      release();
    }
    held.add(contended);
    TurnRequest.Builder request =
        TurnRequest.newBuilder()
            .setLayer(layer)
            .setReads(Reads.newBuilder().addSpans(contention.getSpan()))
            .setClaim(claim)
            .setHolding(keeps);
    Deadline patience = deadline.within(deadline.millisLeft() / 2);
    for (int asked = 0; !patience.passed(); asked++) {
      WriteIntentPredictor.Intent intent = intentFor(contended);
      boolean sharesLater = intent == WriteIntentPredictor.Intent.UNSURE && asked == 0 && !keeps;
      boolean mayChange = sharesLater || Invariants.present(habit, "a read").isNew();
      long millis = mayChange ? Math.min(SHARE_AFTER_MILLIS * (asked + 1), ASK_MILLIS) : ASK_MILLIS;
      request
          .setShared(intent != WriteIntentPredictor.Intent.WRITES && !sharesLater)
          .setWaitMillis((int) Math.min(millis, patience.millisLeft()));
      long stamp = ask(contended.position(layer), request.build(), deadline);
      if (stamp != 0) {
        inUse = true;
        return stamp;
      }
    }
    throw CONTENDED.because("many transactions are queuing for the same entity");
  }

  private long ask(long position, TurnRequest request, Deadline deadline) {

    return router
        .routed(
            deadline,
            map ->
                router.leaderCall(
                    map.shardAt(position).getId(), ShardCalls.QUEUE, request, deadline))
        .getStamp();
  }

  /** Lets others go on at once, instead of when the leases run out. Does not wait. */
  void release() {
    if (held.isEmpty()) {
      return;
    }
    Reads reads = Reads.newBuilder().addAllSpans(Span.toMessages(held)).build();
    held.clear();
    TurnRequest.Builder request = TurnRequest.newBuilder().setLayer(layer).setClaim(claim);

    Deadline deadline = router.lane().deadline(RELEASE_MILLIS);
    router
        .lane()
        .start(
            () ->
                Participants.split(router.map(), layer, reads)
                    .forEach(
                        (shard, part) ->
                            router.send(
                                router.leaderOf(shard, deadline),
                                shard,
                                ShardCalls.RELEASE,
                                request.setReads(part).build(),
                                deadline)));
  }
}
