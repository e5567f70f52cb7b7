package org.branchgraph.core.shard.state;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Bag;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.SteadyMap;
import org.branchgraph.core.shard.Claim;
import org.branchgraph.core.shard.Commit;
import org.branchgraph.core.shard.CommitRequest;
import org.jspecify.annotations.Nullable;

/**
 * A replica's lock table. It has the commits that have a stamp but are not in the store yet,
 * whether logged or prepared, and on a leader the leases of strong readers.
 */
public final class Locks {
  /** One commit's locks, or one lease. */
  public static final class Hold extends Bag.Member {
    public final ReadWriteSet readWriteSet;
    public final long stamp;

    /** Present for a prepare or a lease, whose owner may be waiting for other shards. */
    public final @Nullable Claim claim;

    public final boolean isLease;
    public final Promise<Done> released = new Promise<>();

    /** A lease whose owner does not mean to write the entity. */
    public boolean isShared;

    /** The commit's own stamp, once this leader knows it; else 0. */
    public long committedAt;

    /** What its adds came to, by key, once they are in the log. */
    public Map<ByteString, Version> sums = Map.of();

    /** What a small prepare writes, once this leader has heard that it is committed. */
    public @Nullable Commit decidedWrites;

    /** For a prepare: ends when this leader learns its decision, or else with the release. */
    private Promise<Done> decided;

    /** Made only for a prepare whose place somebody waits for. */
    private @Nullable Promise<Done> placed;

    private Hold(ReadWriteSet readWriteSet, long stamp, @Nullable Claim claim, boolean isLease) {
      this.isLease = isLease;
      this.readWriteSet = readWriteSet;
      this.stamp = stamp;
      this.claim = claim;
      committedAt = claim == null ? stamp : 0;
      decided = claim == null ? released : new Promise<>();
    }

    /**
     * A prepare's stamp may still rise, so what it read must not change meanwhile. A logged commit
     * or a decided one has its place, and any later write comes after it.
     */
    public boolean guardsReads() {
      return claim != null && !decided.isDone();
    }

    /** Ends when it may be worth looking at this hold again. */
    public Promise<Done> eased() {
      return guardsReads() ? decided : released;
    }

    /** It is committed, but its sums depend on prepares that may come before it. */
    public boolean isDeferred() {
      return guardsReads() && committedAt != 0;
    }

    /** The lowest stamp that it can commit at. */
    public long earliest() {
      return Math.max(stamp, committedAt);
    }

    /** Ends when it may no longer come before a commit that it now may come before. */
    public Promise<Done> passed() {
      if (committedAt != 0) {
        return eased();
      }
      placed = placed == null ? new Promise<>() : placed;
      return placed;
    }

    public void place(long commitStamp) {
      Invariants.check(!isLease && commitStamp >= stamp, "a prepare commits at or above its stamp");
      committedAt = commitStamp;
      endWaitForPlace();
    }

    private void endWaitForPlace() {
      if (placed != null) {
        placed.complete(Done.DONE);
        placed = null;
      }
    }

    public boolean isLeaseOf(Claim owner) {
      return isLease && claim != null && claim.getOwner() == owner.getOwner();
    }

    /** The leader must stamp above the decision from now on. */
    public void decide() {
      decided.complete(Done.DONE);
      endWaitForPlace();
    }
  }

  private final Long2ObjectMap<List<Hold>> byPosition = new SteadyMap<>();
  private final Bag<Hold> all = new Bag<>();
  private final List<Hold> scanning = new ArrayList<>();
  private final List<Hold> total = new ArrayList<>();

  /** Those that are not in {@link #byPosition}, since entering them would hold up the lane. */
  private final List<Hold> large = new ArrayList<>();

  private int leases;

  public Hold take(CommitRequest request, ReadWriteSet readWriteSet, long stamp) {
    Claim claim = request.getParticipantsCount() > 0 ? request.getClaim() : null;
    return add(new Hold(readWriteSet, stamp, claim, false));
  }

  public Hold lease(ReadWriteSet read, Claim claim) {
    return add(new Hold(read, Long.MAX_VALUE, claim, true));
  }

  private Hold add(Hold hold) {
    ReadWriteSet readWriteSet = hold.readWriteSet;
    all.add(hold);
    leases += hold.isLease ? 1 : 0;
    if (readWriteSet.isTotal()) {
      total.add(hold);
    }
    if (readWriteSet.hasScans() && hold.guardsReads()) {
      scanning.add(hold);
    }
    if (readWriteSet.isLarge()) {
      large.add(hold);
      return hold;
    }
    for (int i = 0; i < readWriteSet.size(); i++) {
      byPosition.computeIfAbsent(readWriteSet.position(i), unused -> new ArrayList<>(2)).add(hold);
    }
    return hold;
  }

  public void release(Hold hold) {
    if (!all.remove(hold)) {
      return;
    }
    leases -= hold.isLease ? 1 : 0;
    scanning.remove(hold);
    total.remove(hold);
    int entered = large.remove(hold) ? 0 : hold.readWriteSet.size();
    for (int i = 0; i < entered; i++) {
      long position = hold.readWriteSet.position(i);
      List<Hold> holds = byPosition.get(position);
      Invariants.check(holds.remove(hold), "a hold is at each of its positions");
      if (holds.isEmpty()) {
        byPosition.remove(position);
      }
    }
    hold.decide();
    hold.released.complete(Done.DONE);
  }

  /** A new term's clock knows nothing of the decisions that an earlier one failed to log. */
  public void forgetDecisions() {
    for (Hold hold : all) {
      if (hold.claim != null) {
        hold.decided = hold.decided.isDone() ? new Promise<>() : hold.decided;
        hold.committedAt = 0;
        hold.sums = Map.of();
        hold.decidedWrites = null;
      }
    }
  }

  /**
   * A hold that passes the test and writes what the read and write set reads, or guards what it
   * writes.
   */
  public @Nullable Hold clashing(ReadWriteSet readWriteSet, Predicate<Hold> counts) {
    if (readWriteSet.isTotal() || !total.isEmpty()) {
      for (Hold hold : readWriteSet.isTotal() ? all : total) {
        if (!hold.isLease && readWriteSet.sharesLayerWith(hold.readWriteSet) && counts.test(hold)) {
          return hold;
        }
      }
    }
    for (int i = 0; i < readWriteSet.size(); i++) {
      long position = readWriteSet.position(i);
      List<Hold> holds = at(position);
      for (int j = 0; j < holds.size(); j++) {
        if (clashesAt(position, readWriteSet, holds.get(j)) && counts.test(holds.get(j))) {
          return holds.get(j);
        }
      }
    }
    if (readWriteSet.hasScans() || !scanning.isEmpty()) {
      for (Hold hold : readWriteSet.hasScans() ? all : scanning) {
        if (counts.test(hold)
            && (readWriteSet.scansWritesOf(hold.readWriteSet)
                || (hold.guardsReads() && hold.readWriteSet.scansWritesOf(readWriteSet)))) {
          return hold;
        }
      }
    }
    return null;
  }

  /** Whether an undecided prepare at or below the stamp writes one of the same records. */
  public boolean overwritesPrepare(ReadWriteSet readWriteSet, long upTo) {
    for (int i = 0; i < readWriteSet.size(); i++) {
      long position = readWriteSet.position(i);
      for (Hold hold : at(position)) {
        if (hold.stamp <= upTo
            && hold.guardsReads()
            && readWriteSet.overwrites(hold.readWriteSet, position)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean clashesAt(long position, ReadWriteSet readWriteSet, Hold hold) {
    return readWriteSet.readsWritesOf(hold.readWriteSet, position)
        || (hold.claim != null && readWriteSet.operatesOnWritesOf(hold.readWriteSet, position))
        || (hold.guardsReads()
            && (hold.readWriteSet.readsWritesOf(readWriteSet, position)
                || hold.readWriteSet.operatesOnWritesOf(readWriteSet, position)));
  }

  public @Nullable Hold first(long position, Predicate<Hold> counts) {
    for (Hold hold : at(position)) {
      if (counts.test(hold)) {
        return hold;
      }
    }
    return null;
  }

  /** How much the commits are about to add to the props there, at most. */
  public long propBytesAt(long position) {
    long bytes = 0;
    for (Hold hold : at(position)) {
      bytes += hold.readWriteSet.propBytesAt(position);
    }
    return bytes;
  }

  public List<Hold> at(long position) {
    List<Hold> holds = byPosition.getOrDefault(position, List.of());
    for (int i = 0; i < large.size(); i++) {
      if (large.get(i).readWriteSet.has(position)) {
        holds = new ArrayList<>(holds);
        holds.add(large.get(i));
      }
    }
    return holds;
  }

  public @Nullable Hold anyPrepare() {
    return all.stream()
        .filter(hold -> hold.claim != null && !hold.isLease)
        .findFirst()
        .orElse(null);
  }

  public boolean hasLeases() {
    return leases > 0;
  }

  public boolean hasCommits() {
    return all.size() > leases;
  }
}
