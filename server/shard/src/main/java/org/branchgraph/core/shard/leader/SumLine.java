package org.branchgraph.core.shard.leader;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.shard.LayerState;
import org.branchgraph.core.shard.read.ReplicaRecords;
import org.branchgraph.core.shard.state.Locks;
import org.branchgraph.core.shard.state.Prepares;

/**
 * A leader's committed prepares that add, while they wait for the adds that may come before them.
 * They wait for as long as it leads: a decision that was given up would have to be learned again,
 * and all later ones wait for it.
 *
 * <p>All that are ready go on in one step. If each woke the next, a busy lane would log only one
 * for each of its turns, and the line would grow.
 */
final class SumLine {
  /** Logs a decision with its sums, which are empty if it is logged already. */
  interface Logger extends Function<Collection<Version>, Promise<Done>> {}

  private static final class Entry {
    final Prepares.Undecided prepare;
    final Logger logger;
    final Promise<Done> applied = new Promise<>();
    Promise<Done> worthALook = Promise.of(Done.DONE);

    Entry(Prepares.Undecided prepare, Logger logger) {
      this.prepare = prepare;
      this.logger = logger;
    }
  }

  private record Place(long committedAt, long preparedAt) {}

  private final Lane lane;
  private final ReplicaRecords records;
  private final Locks locks;
  private final ShardLeader leader;
  private final NavigableMap<Place, Entry> entries =
      new TreeMap<>(
          Comparator.comparingLong(Place::committedAt).thenComparingLong(Place::preparedAt));
  private boolean advanceDue;

  SumLine(Lane lane, ReplicaRecords records, Locks locks, ShardLeader leader) {
    this.lane = lane;
    this.records = records;
    this.locks = locks;
    this.leader = leader;
  }

  boolean has(Prepares.Undecided prepare) {
    return entries.containsKey(new Place(prepare.hold().committedAt, prepare.hold().stamp));
  }

  /** Ends once the decision is applied. */
  Promise<Done> join(Prepares.Undecided prepare, long stamp, Logger logger) {
    prepare.hold().place(stamp);
    Entry entry = new Entry(prepare, logger);
    entries.put(new Place(stamp, prepare.hold().stamp), entry);
    advance();
    return entry.applied;
  }

  private void advance() {
    entries.values().removeIf(entry -> entry.worthALook.isDone() && goesOn(entry));
  }

  private boolean goesOn(Entry entry) {
    Locks.Hold hold = entry.prepare.hold();
    CommitRequest request = entry.prepare.prepared().getRequest();
    try {
      leader.requireLeading();
      if (!hold.guardsReads()
          || records.state().layer(request.getLayer()).getLife() == LayerState.Life.DROPPED) {
        entry.applied.follow(entry.logger.apply(List.of()));
        return true;
      }
      Escrow escrow = new Escrow(records, locks, request);
      Locks.Hold earlier = escrow.addingBefore(hold.committedAt);
      if (earlier != null) {
        entry.worthALook = earlier.passed();
        entry.worthALook.onDone(unused -> advanceSoon());
        return false;
      }
      hold.sums = escrow.sums();
      entry.applied.follow(entry.logger.apply(hold.sums.values()));
    } catch (Failure failure) {
      entry.applied.fail(failure);
    }
    return true;
  }

  /** Not at once, since a hold may be released while an entry is half applied. */
  private void advanceSoon() {
    if (!advanceDue) {
      advanceDue = true;
      lane.execute(
          () -> {
            advanceDue = false;
            advance();
          });
    }
  }
}
