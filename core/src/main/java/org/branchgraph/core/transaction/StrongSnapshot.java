package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.Claim;
import org.branchgraph.core.shard.Freshness;
import org.branchgraph.core.shard.ReadReply;
import org.branchgraph.core.shard.ReadRequest;
import org.branchgraph.core.shard.Reads;
import org.branchgraph.core.shard.RefreshRequest;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.view.InheritedRead;

/**
 * Holds every commit acknowledged before the transaction began, whatever the clocks say: it reads
 * from leaders, and moves forward past any newer version that it meets, if its earlier reads still
 * hold. It remembers what it read, for the commit to check.
 */
final class StrongSnapshot implements Snapshot {
  /** Up to this many spans, checking them again is cheaper than asking all of a branch's shards. */
  private static final int FEW_SPANS = 64;

  /** Beyond this many, the whole branch counts as read. */
  private static final int SPANS_MAX = 200_000;

  private static final int RETRIES_BEFORE_BARRIER = 3;

  /** Leases are only advice, so a read that keeps being turned back goes ahead without. */
  private static final int QUEUEINGS_MAX = 8;

  /** Beyond this many, every transaction cannot afford to ask all shards, or to depend on them. */
  private static final int STEADY_SHARDS_MAX = 16;

  private final BranchReader layers;
  private final Gateway gateway;
  private final Claim claim;
  private final Leases leases;
  private final long after;
  private final boolean collector;
  private final Set<Span> read = new LinkedHashSet<>();
  private boolean readAll;
  private long stamp;
  private long oldest = Long.MAX_VALUE;

  /** The stamp is known to be fresh for the whole branch, so newer versions may be ignored. */
  private boolean fresh;

  private boolean steady;
  private boolean frozen;

  StrongSnapshot(BranchReader layers, Claim claim, long after, boolean collector) {
    this.layers = layers;
    this.claim = claim;
    this.after = after;
    this.collector = collector;
    gateway = layers.gateway();
    leases = new Leases(gateway, layers.branch().getId(), claim);
  }

  /** Has the first read fix the stamp, if asked to and if the branch lies on few enough shards. */
  StrongSnapshot steady(boolean wanted) {
    steady = wanted && layers.hasShardsAtMost(STEADY_SHARDS_MAX);
    return this;
  }

  @Override
  public List<Page> read(List<Span> spans, int limit, boolean content, Deadline deadline) {
    gateway.clock().requireAgreed();
    InheritedRead inherited = layers.inherited(spans, limit, content, deadline);
    boolean first = stamp == 0;
    long lowest = Math.max(after, gateway.transactions().floor());
    oldest = first ? lowest : oldest;
    boolean many = read.size() + spans.size() > FEW_SPANS;
    boolean wantsBarrier = steady || many || claim.getRetries() >= RETRIES_BEFORE_BARRIER;
    if (!fresh && wantsBarrier && layers.isWide()) {
      moveTo(Math.max(lowest, gateway.views().latest(layers.branch(), deadline).stamp()), deadline);
      fresh = true;
    }
    frozen |= fresh && (many || (steady && !first));
    ReadRequest.Builder request = layers.own(stamp, spans, limit, content);
    ReadReply reply = frozen ? null : readLatest(request.clone(), first ? lowest : 0, deadline);
    if (reply == null || reply.getValidUntil() < stamp) {
      reply = gateway.reader().readLayer(request.setStamp(stamp).build(), deadline);
    }
    oldest = first ? stamp : oldest;
    List<Page> pages = inherited.under(reply.getPagesList());
    remember(spans, pages);
    return pages;
  }

  private ReadReply readLatest(ReadRequest.Builder request, long lowest, Deadline deadline) {
    ReadReply reply = readLeased(request, lowest, deadline);
    try {
      moveTo(Math.max(lowest, Math.max(earliest(request, reply), reply.getNewest())), deadline);
    } catch (Failure failure) {
      if (!fresh || failure.kind() != CONFLICT) {
        throw failure;
      }
      frozen = true;
    }
    fresh |= request.getStamp() == 0 && reply.getWholeLayer();
    return reply;
  }

  /** The lowest stamp that shows what was read. Each shard's answer holds up to its own clock. */
  private static long earliest(ReadRequest.Builder request, ReadReply reply) {
    return request.getForward()
        ? reply.getPagesList().stream()
            .mapToLong(Pages::newest)
            .reduce(request.getStamp(), Math::max)
        : reply.getStamp();
  }

  private ReadReply readLeased(ReadRequest.Builder request, long lowest, Deadline deadline) {
    request.setFreshness(Freshness.LATEST).setConfirm(!fresh).setClaim(claim);
    long floor = lowest;
    for (int queueings = 1; ; queueings++) {
      if (stamp == 0 && layers.isWide()) {
        // With no floor in common, the shards' answers might hold at no one stamp.
        request.setStamp(Math.max(floor, gateway.clock().now())).setForward(true);
      }
      ReadReply reply = gateway.reader().readLayer(request.build(), deadline);
      if (!reply.hasContention()) {
        leases.noteRead(request.getSpansList(), reply);
        return reply;
      }
      // The leaders that turned it back had proved themselves first.
      request.setConfirm(false);
      floor =
          Math.max(floor, leases.queue(reply.getContention(), request.getSpansList(), deadline));
      if (queueings == QUEUEINGS_MAX) {
        request.clearClaim();
      }
    }
  }

  private void moveTo(long target, Deadline deadline) {
    if (target > stamp) {
      requireUnchangedUntil(target, deadline);
      stamp = Math.max(target, layers.branch().getForkedAt());
    }
  }

  /** Fails with {@code CONFLICT} if what was read has a version above the snapshot by then. */
  void requireUnchangedUntil(long target, Deadline deadline) {
    if (read.isEmpty()) {
      return;
    }
    int layer = layers.branch().getId();
    gateway
        .router()
        .routed(
            deadline,
            map -> {
              List<Promise<?>> checks = new ArrayList<>();
              Participants.split(map, layer, reads())
                  .forEach((shard, part) -> checks.add(refresh(shard, part, target, deadline)));
              checks.forEach(Promise::await);
              return checks;
            });
  }

  private Promise<?> refresh(int shard, Reads part, long target, Deadline deadline) {
    RefreshRequest request =
        RefreshRequest.newBuilder()
            .setLayer(layers.branch().getId())
            .setReads(part)
            .setStamp(target)
            .build();
    return gateway
        .lane()
        .spawn(() -> gateway.router().leaderCall(shard, ShardCalls.REFRESH, request, deadline));
  }

  void releaseLeases() {
    leases.release();
  }

  private void remember(List<Span> spans, List<Page> pages) {
    for (int i = 0; i < spans.size() && !readAll; i++) {
      Span covered = Spans.covered(spans.get(i), pages.get(i));
      if (!covered.getFrom().equals(covered.getTo())
          && (collector || !Spans.isCollectors(covered))) {
        read.add(covered);
      }
    }
    if (read.size() > SPANS_MAX) {
      readAll = true;
      read.clear();
      read.add(Spans.all());
    }
  }

  Reads reads() {
    return Reads.newBuilder().setSince(stamp).addAllSpans(read).setCollector(collector).build();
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
