package org.branchgraph.core.query;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.api.Begin;
import org.branchgraph.api.CellBatch;
import org.branchgraph.api.PropScan;
import org.branchgraph.api.QueryBranch;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.function.Environment;
import org.branchgraph.core.query.graph.EditedGraph;
import org.branchgraph.core.query.push.ColumnScans;
import org.branchgraph.core.query.push.RemoteSnapshot;
import org.branchgraph.core.query.run.Branches;
import org.branchgraph.core.query.run.Remote;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.transaction.read.BatchReader;
import org.branchgraph.core.transaction.read.GraphReader;
import org.branchgraph.core.transaction.session.QueryEngine;
import org.jspecify.annotations.Nullable;

/**
 * The branches that one query reads together, each in a transaction of its own. The work goes on
 * between the client's requests, so the timeout holds for each branch and each page.
 *
 * <p>A few branches begin before their turn, which must never make the query fail. So they get
 * little time and memory, and only a branch that fails by itself ends the query.
 */
final class BranchSet implements Branches {
  private static final int AT_ONCE = 6;

  /** A branch may hold this part of the heap before its turn. */
  private static final int EARLY_SHARE = 32;

  final Meter meter;
  private final Queries shared;
  private final QueryEngine.Host host;
  private final Lane lane;
  private final List<QueryBranch> branches;
  private final Environment environment;
  private final Account account;
  private final long timeoutMillis;
  private final Executor scheduler = Fiber.scheduler();

  /** Of the snapshots that have been taken. Each part of a UNION reads the same. */
  private final long[] stamps;

  private final Set<Open> open = new LinkedHashSet<>();
  private Deadline deadline;
  private boolean closed;

  /**
   * @param environment gives the times
   */
  BranchSet(
      List<QueryBranch> branches, QueryEngine.Host host, Queries shared, Environment environment) {
    this.branches = branches;
    this.host = host;
    this.shared = shared;
    this.environment = environment;
    lane = shared.router.lane();
    stamps = new long[branches.size()];
    account = host.account().forRequest();
    deadline = host.transaction().deadline();
    timeoutMillis = deadline.millisLeft();
    meter = SnapshotReader.meter(shared, () -> deadline, account);
    meter.memory().add((long) Meter.ENTRY_BYTES * branches.size());
  }

  /** Runs the work within the user's share of the lane. What it returns throws its error. */
  <T> Promise<Supplier<T>> spawn(Supplier<T> work) {
    return lane.spawn(() -> QueryError.deferred(() -> Fiber.scheduledBy(scheduler, work)));
  }

  /** Gives the work that follows a whole timeout. */
  void renew() {
    Deadline whole = lane.deadline(timeoutMillis).abandonedWhen(() -> closed);
    deadline = host.transaction().mayReadElsewhere() ? whole.endingAtCut() : whole;
    open.forEach(Open::renew);
  }

  @Override
  public int count() {
    return branches.size();
  }

  @Override
  public <T> Iterator<T> each(int ahead, Function<Member, Iterator<T>> items) {
    return new Turns<>(ahead, items);
  }

  private record Begun<T>(Open member, Promise<Supplier<Iterator<T>>> items) {}

  /** One pass over the branches. */
  private final class Turns<T> extends AbstractIterator<T> {
    private final int ahead;
    private final Function<Member, Iterator<T>> items;

    /** Those that have begun before their turn, by their indexes. */
    private final Map<Integer, Begun<T>> early = new TreeMap<>();

    private int turn = -1;
    private int atOnce = 1;
    private int aloneUntil;
    private Iterator<T> current = Collections.emptyIterator();
    private @Nullable Open member;

    Turns(int ahead, Function<Member, Iterator<T>> items) {
      this.ahead = ahead;
      this.items = items;
    }

    @Override
    protected @Nullable T computeNext() {
      while (!current.hasNext()) {
        if (member != null) {
          member.requireWhole();
          member.close();
        }
        renew();
        if (++turn == branches.size()) {
          return endOfData();
        }
        current = takeTurn();
        // A LIMIT may need only the first, and what they share is read only once.
        atOnce = turn < aloneUntil ? 1 : Math.min(AT_ONCE, 2 * atOnce);
      }
      T item = current.next();
      Invariants.present(member, "a branch").requireWhole();
      return item;
    }

    private Iterator<T> takeTurn() {
      boolean isAlone = atOnce == 1 && early.isEmpty();
      Begun<T> begun = early.containsKey(turn) ? early.remove(turn) : begin(turn);
      member = begun.member();
      member.hasTurn = true;
      member.renew();
      for (int index = turn + 1; index < Math.min(branches.size(), turn + atOnce); index++) {
        if (!early.containsKey(index)) {
          early.put(index, begin(index));
        }
      }
      try {
        return begun.items().await().get();
      } catch (Failure | QueryError refusal) {
        if (isAlone || closed) {
          throw refusal;
        }
        // None of its items has been used.
        begun.member().close();
        goOnAlone();
        return takeTurn();
      }
    }

    /** For so many turns that little work is done in vain, if it happens every time. */
    private void goOnAlone() {
      early.values().forEach(begun -> begun.member().close());
      early.clear();
      atOnce = 1;
      aloneUntil = 4 * (turn + 1);
      renew();
    }

    private Begun<T> begin(int index) {
      Open branch = new Open(index, index == turn);
      return new Begun<>(branch, spawn(() -> firstItems(branch)));
    }

    private Iterator<T> firstItems(Open branch) {
      try {
        branch.begin();
        Iterator<T> all = items.apply(branch);
        List<T> first = Lists.newArrayList(Iterators.limit(all, ahead));
        branch.requireWanted();
        return Iterators.concat(Iterators.consumingIterator(first.iterator()), all);
      } catch (Failure | QueryError refusal) {
        if (!branch.hasTurn && !branch.ended) {
          goOnAlone();
        }
        throw refusal;
      }
    }
  }

  /** For the end of the result. Throws if any branch has been deleted or rebased by now. */
  List<Long> finish() {
    renew();
    Catalog catalog = host.transaction().layers().catalog();
    catalog.refreshIfReachable(deadline.halfWithin(RemoteSnapshot.PATIENCE_MILLIS));
    for (QueryBranch branch : branches) {
      meter.tick(1);
      shared
          .parts()
          .views()
          .branch(BranchRef.requested(branch.getBranch(), branch.getGeneration()), deadline);
    }
    return Longs.asList(stamps);
  }

  void close() {
    closed = true;
    List.copyOf(open).forEach(Open::close);
    account.close();
  }

  /** One branch, from the start of its transaction. */
  private final class Open implements Member {
    private final int index;
    private final Account reads = host.account().forRequest();
    private final Account lasting = host.account().forRequest();
    private @Nullable SnapshotReader snapshot;
    private boolean hasTurn;
    private boolean ended;
    private boolean isReleased;

    Open(int index, boolean hasTurn) {
      this.index = index;
      this.hasTurn = hasTurn;
      open.add(this);
    }

    void begin() {
      QueryBranch branch = branches.get(index);
      Begin begin =
          host.transaction()
              .termsForAnotherBranch()
              .setBranch(branch.getBranch())
              .setGeneration(branch.getGeneration())
              .setAt(stamps[index] == 0 ? branch.getAt() : stamps[index])
              .setOwnLast(branch.getOwnLast())
              .setSteady(true)
              .setSkipsQueues(true)
              .build();
      Transactions transactions = shared.parts().transactions();
      Transaction transaction = transactions.begin(begin, Transaction.Kind.READER, ownDeadline());
      transaction.keepOn(lasting);
      BatchReader reader = new BatchReader(transaction, new GraphReader(transactions, transaction));
      snapshot = new SnapshotReader(transaction, reader, host.account(), shared);
      if (ended) {
        close();
      }
      requireWanted();
      renew();
      transaction.lookForCut();
      transaction.holdStill();
    }

    private SnapshotReader snapshot() {
      return Invariants.present(snapshot, "a transaction");
    }

    void renew() {
      if (snapshot != null) {
        snapshot.transaction.setDeadline(ownDeadline());
      }
    }

    /** One that is early gives up while the branch whose turn it is still has time. */
    private Deadline ownDeadline() {
      Deadline own = hasTurn ? deadline : deadline.halfWithin(timeoutMillis);
      return own.abandonedWhen(this::isUnwanted).chargedTo(reads);
    }

    private boolean isUnwanted() {
      return ended
          || (!hasTurn
              && snapshot != null
              && snapshot.heldBytes() > shared.heapBytes / EARLY_SHARE);
    }

    void requireWanted() {
      if (isUnwanted()) {
        throw Failure.Kind.UNAVAILABLE.because("the query has ended");
      }
    }

    /** For after a read. */
    void requireWhole() {
      Transaction transaction = snapshot().transaction;
      transaction.pinSnapshot();
      stamps[index] = transaction.snapshot();
      host.transaction().noteAge(transaction.snapshotAgeMillis());
      transaction.layers().requireUnerased();
      Quarantine.requireWhole(transaction.branch(), transaction.snapshot());
    }

    @Override
    public String name() {
      return snapshot().transaction.branch().getName();
    }

    @Override
    public EditedGraph graph() {
      return snapshot().graph;
    }

    @Override
    public Environment environment() {
      return environment.on(graph(), snapshot().meter);
    }

    @Override
    public Remote remote() {
      return snapshot().remote;
    }

    @Override
    public @Nullable Iterator<CellBatch> columns(PropScan wanted, long entitiesMax) {
      SnapshotReader it = snapshot();
      ColumnScans scans = shared.parts().scans();
      if (!scans.isDenseAndAtMost(entitiesMax, wanted, it.transaction, it.reader)) {
        return null;
      }
      ColumnScans.Scan scan = scans.open(wanted, it.transaction, it.reader);
      return new AbstractIterator<>() {
        @Override
        protected @Nullable CellBatch computeNext() {
          while (!scan.isDone()) {
            if (scan.step() instanceof CellBatch batch) {
              return batch;
            }
          }
          return endOfData();
        }
      };
    }

    Iterator<Page> search(MissingNames names) {
      return names.search(snapshot().transaction, snapshot().meter);
    }

    void close() {
      ended = true;
      open.remove(this);
      if (snapshot != null && !isReleased) {
        isReleased = true;
        snapshot.close();
        shared.parts().transactions().end(snapshot.transaction);
      }
      reads.close();
      lasting.close();
    }
  }

  /** Ends once it has met all the names, or has read all branches. */
  void search(MissingNames names) {
    Iterator<Page> pages = each(0, member -> ((Open) member).search(names));
    while (!names.isEmpty() && pages.hasNext()) {
      pages.next();
      renew();
    }
  }
}
