package org.branchgraph.server.bolt;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.branchgraph.api.Begin;
import org.branchgraph.api.Commit;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.Committed;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.IndexChange;
import org.branchgraph.api.IndexesGrpc;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Query;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.QueryProblem;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.Resolve;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.transaction.session.Surroundings;

/** The client's part of one transaction. */
final class BoltTransaction {
  private static final long REQUEST_MILLIS_DEFAULT = 60_000;
  private static final long REQUEST_MILLIS_MAX = TimeUnit.HOURS.toMillis(24);
  private static final int RESOLVE_MILLIS = 10_000;
  private static final int RESOLVE_TRIES = 3;
  private static final int EXPIRIES_MAX = 3;
  private static final long FRESH_MILLIS = 5000;

  final Terms terms;

  private final LaneSession session;
  private final Routing routing;

  /** It holds nothing itself, but has its results count as one piece of work. */
  private final Account memory;

  private final long beganNanos = System.nanoTime();
  private final Begin.Builder begin;
  private final List<IndexChange> indexChanges = new ArrayList<>();
  private volatile long number;
  private volatile boolean rolledBack;
  private boolean begun;

  /** It is weak and began before any cut, so it might wait in vain for a replica beyond one. */
  private boolean unawareOfCut;

  /** Of a weak transaction's first query, with its parameters. */
  private int firstQueryHash;

  /**
   * Its last run went beyond what a shard that is cut off can serve. The next begins below that.
   */
  private boolean interrupted;

  /** Empty until a query has written. */
  private String anchor = "";

  private long stamp;
  private long snapshotAgeMillis;

  BoltTransaction(Terms terms, LaneSession session, Routing routing, HeapBudget heap) {
    this.routing = routing;
    this.terms = terms;
    this.session = session;
    memory = heap.open();
    // A bookmark stands only for what its transaction has read and written.
    begin = terms.begin().toBuilder().setSteady(terms.readOnly()).setStampOnDemand(true);
    number = session.nextTransaction();
  }

  /** An index command waits for the commit, since a driver repeats all that came before that. */
  Result run(Query.Builder query) throws IOException {
    return run(query.setSendsIndexChanges(true), false);
  }

  /** Runs it as the whole transaction, and again after a conflict. What it writes is committed. */
  Result runAlone(Query.Builder query) throws IOException {
    int expiries = 0;
    for (int retries = 0; ; retries++) {
      // A reader at a steady stamp meets no conflict. A writer that has met one must move on.
      begin.setRetries(retries).setSteady(retries == 0);
      try {
        return runAndCommit(query);
      } catch (BoltFailure refusal) {
        boolean givesUp = terms.timeoutMillis().isEmpty() && millisSpent() > REQUEST_MILLIS_DEFAULT;
        boolean passing =
            refusal.code.equals(BoltFailure.CONFLICT)
                || (refusal.code.equals(BoltFailure.CUT_OFF) && interrupted && !begin.getAfterCut())
                || (refusal.code.equals(BoltFailure.OUTRUN) && ++expiries <= EXPIRIES_MAX);
        if (!passing || givesUp) {
          throw refusal;
        }
      }
      number = session.nextTransaction();
      begun = false;
      anchor = "";
    }
  }

  private Result runAndCommit(Query.Builder query) throws IOException {
    Result result = run(query, true);
    try {
      if (!anchor.isEmpty()) {
        result.fetchAll();
        commit();
      }
      return result;
    } catch (IOException | RuntimeException e) {
      result.close();
      throw e;
    }
  }

  private Result run(Query.Builder query, boolean last) throws IOException {
    Result.Source source = next -> page(next, last);
    return new Result(source.ask(query.setReadOnly(terms.readOnly())), source, memory);
  }

  private QueryPage page(Query.Builder query, boolean last) throws IOException {
    QueryPage page = send(Request.newBuilder().setQuery(query).setLast(last)).getQuery();
    if (page.hasProblem()) {
      QueryProblem problem = page.getProblem();
      throw new BoltFailure(
          problem.getWhileRunning() ? BoltFailure.ARGUMENT : BoltFailure.SYNTAX,
          problem.getMessage());
    }
    if (page.hasIndexChange()) {
      indexChanges.add(page.getIndexChange());
    }
    anchor = anchor.isEmpty() ? page.getAnchor() : anchor;
    return page;
  }

  void commit() throws IOException {
    boolean repeatable = true;
    try {
      for (IndexChange change : indexChanges) {
        make(change);
        repeatable &= change.getLenient();
      }
      commitEdits();
    } catch (BoltFailure refusal) {
      if (repeatable) {
        throw refusal;
      }
      throw new BoltFailure(
          BoltFailure.OUTCOME_UNKNOWN,
          "index commands have acted, but the rest of the transaction failed: "
              + refusal.getMessage());
    }
  }

  private void make(IndexChange change) {
    if (rolledBack || millisForRequest() <= 0) {
      throw timedOut();
    }
    try {
      session.call(IndexesGrpc.getChangeIndexMethod(), change);
    } catch (Failure failure) {
      throw BoltFailure.of(failure.toProblem());
    }
  }

  private void commitEdits() throws IOException {
    for (boolean unfinished = begun; unfinished; ) {
      CommitId id = session.nextCommitId();
      try {
        Commit.Builder commit = Commit.newBuilder().setId(id).setIdIsNew(true);
        Committed committed = send(Request.newBuilder().setCommit(commit)).getCommitted();
        unfinished = committed.getUnfinished();
        stamp = committed.getStamp();
      } catch (BoltFailure refusal) {
        if (!refusal.code.equals(BoltFailure.OUTCOME_UNKNOWN)) {
          throw refusal;
        }
        stamp = resolve(id);
        return;
      }
    }
  }

  /** Drivers cannot ask, and would repeat a commit whose error is transient. */
  private long resolve(CommitId id) throws IOException {
    Resolve.Builder resolve =
        Resolve.newBuilder()
            .setBranch(begin.getBranch())
            .setGeneration(begin.getGeneration())
            .setId(id)
            .setAnchor(anchor);
    for (int tries = 0; tries < RESOLVE_TRIES; tries++) {
      Reply reply =
          session.ask(
              Request.newBuilder().setResolve(resolve).setTimeoutMillis(RESOLVE_MILLIS).build());
      if (reply.getCommitted().getStamp() != 0) {
        return reply.getCommitted().getStamp();
      } else if (!reply.hasProblem()) {
        throw new BoltFailure(BoltFailure.UNAVAILABLE, "the commit was not made; try again");
      }
    }
    throw new BoltFailure(
        BoltFailure.OUTCOME_UNKNOWN,
        "the commit may or may not have been made; read what it wrote before repeating it");
  }

  private Reply send(Request.Builder request) throws IOException {
    long millis = millisForRequest();
    if (rolledBack || millis <= 0) {
      throw timedOut();
    } else if (!begun) {
      if (terms.isWeak()) {
        demandFreshness();
        firstQueryHash = request.getQuery().hashCode();
        begin.setAfterCut(routing.takeInterruption(terms, firstQueryHash) || interrupted);
      }
      request.setBegin(begin);
      begun = true;
    }
    long sentAt = millisSpent();
    Reply reply =
        session.ask(
            request.setTransaction(number).setTimeoutMillis((int) millis).build(),
            request.hasCommit() ? () -> {} : this::endIfCutOff);
    if (reply.hasProblem()) {
      throw failure(reply.getProblem(), millisSpent() - sentAt >= millis);
    }
    if (reply.getSnapshotAgeMillis() > FRESH_MILLIS && snapshotAgeMillis <= FRESH_MILLIS) {
      routing.requireMayReadStale(terms, surroundings());
    } else if (!begin.getStrong() && request.hasBegin()) {
      routing.noteFreshRead();
    }
    snapshotAgeMillis = Math.max(snapshotAgeMillis, reply.getSnapshotAgeMillis());
    stamp = Math.max(stamp, reply.getSnapshot());
    return reply;
  }

  private BoltFailure failure(Problem problem, boolean late) {
    if (problem.getLacksReplica()) {
      return routing.handOver(terms, surroundings());
    } else if (problem.getCutOff() && begin.getFreshOnly()) {
      return routing.sendOn(terms, surroundings());
    } else if (problem.getCode() == ErrorCode.UNAVAILABLE && late) {
      return timedOut();
    } else if (problem.getCutOff() && terms.isWeak() && !begin.getAfterCut()) {
      interrupted = true;
      return routing.interrupt(terms, firstQueryHash);
    } else if (problem.getCode() == ErrorCode.EXPIRED && begin.getAt() == 0) {
      return new BoltFailure(BoltFailure.OUTRUN, problem.getMessage());
    } else if (problem.getCode() == ErrorCode.NOT_FOUND && terms.isBranchReplaced(session)) {
      return new BoltFailure(
          BoltFailure.REPLACED,
          "the name has passed to another branch, as after a rebase; try again");
    }
    return BoltFailure.of(problem);
  }

  private Surroundings surroundings() {
    return session.surroundings(begin.getBranch());
  }

  private void demandFreshness() {
    Surroundings around = surroundings();
    begin.setFreshOnly(routing.hasUntriedNodes(terms, around));
    begin.setHasOtherNodes(routing.driverRoutes());
    unawareOfCut = around.cut().beyond().isEmpty();
  }

  /** A transaction ends when the node would no longer begin it on the same terms. */
  private void endIfCutOff() {
    if (begin.getStrong() && begin.getAt() == 0) {
      routing.requireWorthWaiting(terms, surroundings());
    } else if (unawareOfCut) {
      Surroundings around = surroundings();
      if (!around.cut().beyond().isEmpty() && routing.hasUntriedNodes(terms, around)) {
        throw routing.sendOn(terms, around);
      }
    }
  }

  /** What a result's summary says of a stale snapshot. */
  Map<String, Object> staleness() {
    return snapshotAgeMillis > FRESH_MILLIS
        ? Map.of("snapshot_age_millis", snapshotAgeMillis)
        : Map.of();
  }

  private static BoltFailure timedOut() {
    return new BoltFailure(
        BoltFailure.TIMED_OUT,
        "the transaction ran out of time, and changed nothing; allow a longer timeout");
  }

  private long millisForRequest() {
    return terms
        .timeoutMillis()
        .map(
            whole ->
                whole == 0
                    ? REQUEST_MILLIS_MAX
                    : Math.clamp(whole, 0, REQUEST_MILLIS_MAX) - millisSpent())
        .orElse(REQUEST_MILLIS_DEFAULT);
  }

  private long millisSpent() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNanos);
  }

  /** What a SUCCESS says of its commit, or else of its snapshot. */
  Map<String, Object> bookmark() {
    // A driver replaces its bookmarks with this one, so one of the past would lose its commits.
    if (stamp == 0 || begin.getAt() != 0) {
      return Map.of();
    }
    String branch = terms.branch().getRef();

    return Map.of("bookmark", terms.bookmarks().textWith(branch, stamp));
  }

  /** Any thread may call it, also after the end. */
  void rollBack() {
    rolledBack = true;
    session.rollBack(number);
  }
}
