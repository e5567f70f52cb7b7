package org.branchgraph.client;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.branchgraph.api.Anchors;
import org.branchgraph.api.Begin;
import org.branchgraph.api.Commit;
import org.branchgraph.api.Committed;
import org.branchgraph.api.Edit;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Get;
import org.branchgraph.api.Request;
import org.branchgraph.api.Resolve;
import org.branchgraph.api.Rollback;
import org.jspecify.annotations.Nullable;

/**
 * One transaction's requests, one at a time.
 *
 * <p>Until its first reply has reached the user, a transaction is only a list of edits and can
 * start afresh on any node. After that it is tied to its node, which holds its snapshot.
 */
final class Conversation {
  private static final int PIECE_BYTES = 2 << 20;
  private static final int SMALL_BYTES = 256 << 10;
  private static final int FEW_EDITS = 100;

  /** More tries would only add to the load of a cluster that refuses because it is overloaded. */
  private static final int REFUSALS_MAX = 3;

  /** A run that has taken longer would lose more by starting again than by a stall. */
  private static final long YOUNG = 100_000_000;

  final Database database;
  private final Route route;
  private final Begin.Builder begin;

  /** Whether the caller will run the whole transaction again if its node is lost. */
  private final boolean rerunnable;

  private volatile @Nullable Session session;
  private @Nullable String anchor;
  private volatile @Nullable BranchgraphException failure;
  private long id;
  private boolean observed;

  /** The entity or the query that it began with. */
  private String firstRead = "";

  /** Whether its first request was hurried. A callback that sends a later one cannot tell. */
  private boolean inLoop;

  private final long beganAt = System.nanoTime();
  private volatile long calledAt = beganAt;
  private volatile long snapshot;
  private volatile long snapshotAgeMillis;
  private volatile boolean snapshotSeen;
  private volatile boolean snapshotMayTrail;
  private volatile boolean wantsSnapshot;
  private volatile ByteString readSet = ByteString.EMPTY;

  Conversation(Database database, Route route, Begin.Builder begin, boolean rerunnable) {
    this.database = database;
    this.route = route;
    this.begin = begin.setBranch(route.branch.id()).setGeneration(route.branch.generation());
    this.rerunnable = rerunnable;
  }

  /** The stamp that it reads at, or 0 before the first reply. */
  long snapshot() {
    return snapshot;
  }

  /** As {@link #snapshot}, for a user, who may rely on it: it drops back no more. */
  long pinSnapshot() {
    snapshotSeen = true;
    return snapshot;
  }

  /** Whether the snapshot's stamp may lie below an earlier commit of a shard that was not read. */
  boolean snapshotMayTrail() {
    return snapshotMayTrail;
  }

  /** The program asks for the snapshot's stamp, or still can after the end. */
  void wantSnapshot() {
    wantsSnapshot = true;
  }

  boolean wantsSnapshot() {
    return wantsSnapshot;
  }

  /** Whether the node still holds the transaction, and so could move its snapshot. */
  boolean isOpenOnNode() {
    return session != null && failure == null;
  }

  /** The snapshot's stamp. One that may trail is first confirmed by another transaction. */
  CompletableFuture<Long> confirmedSnapshot() {
    if (!snapshotMayTrail) {
      return CompletableFuture.completedFuture(snapshot);
    } else if (readSet.isEmpty()) {
      return CompletableFuture.failedFuture(
          new InvalidArgumentException(
              "not all shards have confirmed the snapshot's stamp; ask for snapshot() while the"
                  + " transaction is open"));
    }
    var resumed =
        new Conversation(
            database, route, Begin.newBuilder().setStrong(true).setResumes(readSet), false);
    return resumed
        .exchange(List.of(), demandOfStamp().setLast(true))
        .thenApply(
            answer -> {
              snapshot = answer.snapshot;
              snapshotMayTrail = false;
              return answer.snapshot;
            });
  }

  private static Request.Builder demandOfStamp() {
    return Request.newBuilder().setGet(Get.getDefaultInstance());
  }

  /** For a program that sees the result, which without edits is the snapshot's stamp. */
  CompletableFuture<Long> commitShowingStamp(List<Edit> edits) {
    if (!snapshotMayTrail || hasWritten() || !edits.isEmpty()) {
      return commit(edits);
    }
    // Asked for after the end, a conflict could not make `run` try again.
    wantSnapshot();
    return exchange(edits, demandOfStamp()).thenCompose(confirmed -> commit(edits));
  }

  boolean isStrong() {
    return begin.getStrong();
  }

  boolean hasWritten() {
    return anchor != null;
  }

  long snapshotAgeMillis() {
    return snapshotAgeMillis;
  }

  /** When the last exchange began, on {@link System#nanoTime}. */
  long calledAt() {
    return calledAt;
  }

  /** Reads of its branch, by way of a function that calls {@link #exchange}. */
  LinkedReads linkedReads(
      Function<Request.Builder, CompletableFuture<Answer>> ask, boolean content) {
    return new LinkedReads(ask, database.links(), route.branch, content);
  }

  /** Sends edits and then an operation. The previous exchange must be over. */
  CompletableFuture<Answer> exchange(List<Edit> edits, Request.Builder operation) {
    return exchange(edits, operation, database.newAttempts());
  }

  CompletableFuture<Answer> exchange(
      List<Edit> edits, Request.Builder operation, Duration timeout) {
    return exchange(edits, operation, database.newAttempts(timeout.toNanos()));
  }

  private CompletableFuture<Answer> exchange(
      List<Edit> edits, Request.Builder operation, Attempts attempts) {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    if (anchor == null && !edits.isEmpty()) {
      anchor = Anchors.of(edits.get(0));
    }
    calledAt = System.nanoTime();
    var exchange = new Exchange(edits, operation, attempts);
    exchange.start();
    return exchange.result;
  }

  CompletableFuture<Long> commit(List<Edit> edits) {
    return commit(edits, database.newAttempts());
  }

  private CompletableFuture<Long> commit(List<Edit> edits, Attempts attempts) {
    if (failure == null && observed && anchor == null && edits.isEmpty() && !begin.getStrong()) {
      leave(); // A weak reader has nothing to validate.
      return CompletableFuture.completedFuture(snapshot);
    }
    var operation = Request.newBuilder().setCommit(Commit.getDefaultInstance());
    return exchange(edits, operation, attempts)
        .thenCompose(
            answer ->
                isUnfinished(answer)
                    ? commit(List.of(), isLate(answer) ? attempts : database.newAttempts())
                    : CompletableFuture.completedFuture(answer.stamp()));
  }

  /** The node is still at work on a large delete, or the commit reached it late. */
  private static boolean isUnfinished(Answer answer) {
    return answer.committed != null && answer.committed.getUnfinished();
  }

  /** Only a delete that has got further earns a new timeout. */
  private static boolean isLate(Answer answer) {
    return answer.committed != null && answer.committed.getLate();
  }

  /** Notes that the node has ended the transaction. */
  void ended() {
    session = null;
  }

  /** Tells the node to drop the transaction, without waiting. */
  void leave() {
    Session left = session;
    session = null;
    if (left != null && !left.isClosed()) {
      left.send(new Farewell(id));
    }
  }

  private static final class Farewell extends Call {
    Farewell(long id) {
      super(
          Request.newBuilder().setTransaction(id).setRollback(Rollback.getDefaultInstance()),
          System.nanoTime(),
          STAYS);
    }

    @Override
    void answered(Answer answer) {}

    @Override
    void failed(BranchgraphException error) {}
  }

  /** One operation with the edits before it, which go ahead in pieces if they are large. */
  private final class Exchange {
    final CompletableFuture<Answer> result = new CompletableFuture<>();
    private final Attempts attempts;
    private final List<Edit> edits;
    private final Request.Builder operation;
    private int editsSent;
    private int refusals;

    /** From when it is held back until it is sent. */
    private @Nullable Wait held;

    Exchange(List<Edit> edits, Request.Builder operation, Attempts attempts) {
      this.attempts = attempts;
      this.edits = edits;
      this.operation = operation;
    }

    void start() {
      // A query may take any time, and an open transaction may hold what others wait for.
      if (session != null || operation.hasQuery()) {
        proceed();
      } else {
        ShardGate gate = route.gateFor(firstEntity(), edits, operation, begin.getStrong());
        gate.pass(attempts, result, this::proceed, this::fail);
      }
    }

    void proceed() {
      try {
        sendPiece();
      } catch (BranchgraphException e) {
        fail(e);
      } catch (RuntimeException e) {
        // On a further try nobody would hear of it, and the call would never end.
        fail(new BranchgraphException(ErrorCode.INTERNAL, e.toString()));
      }
    }

    private void sendPiece() {
      Session target = session;
      boolean first = target == null;
      if (target == null) {
        String entity = firstEntity();
        firstRead = operation.hasQuery() ? operation.getQuery().getText() : entity;
        String hint = route.nodeFor(entity);
        target = sessionFor(hint);
        if (waitsAt(target, hint)) {
          return;
        }
        session = target;
        id = database.nextSequence();
        editsSent = 0;
      }
      int from = editsSent;
      int bytes = 0;
      for (; editsSent < edits.size() && bytes < PIECE_BYTES; editsSent++) {
        bytes += edits.get(editsSent).getSerializedSize();
      }
      boolean last = editsSent == edits.size();
      var request = last ? operation.clearBegin().clearEdits() : Request.newBuilder();
      request.setTransaction(id).setSnapshotUnseen(!first && !snapshotSeen);
      for (int i = from; i < editsSent; i++) {
        request.addEdits(edits.get(i));
      }
      boolean whole =
          first && last && edits.size() < 1000 && bytes < SMALL_BYTES && !request.hasQuery();
      if (first) {
        begin.setOwnLast(route.ownLast()).setFreshOnly(attempts.wantsFresh());
        boolean repeats =
            !begin.getStrong() && !request.hasCommit() && route.takeInterruption(firstRead);
        begin.setAfterCut(begin.getAfterCut() || repeats || attempts.foundNoneFresh());
        begin.setHasOtherNodes(attempts.hasOtherRefusers());
        begin.setHeldBack(route.takeHeldBack(held != null));
        request.setBegin(begin.setStretches(route.wantsStretches(System.nanoTime())));
      }
      if (request.hasCommit()) {
        database.nameCommit(request.getCommitBuilder().setOwnLast(route.ownLast()));
        if (wantsSnapshot && snapshotMayTrail) {
          request.getCommitBuilder().setShowsSnapshot(true);
        }
      }
      var piece = new Piece(target.node(), request, deadline(request, whole), last);
      // Having all the time, it would wait that out at a node which can do nothing for it.
      piece.leavesIfCutOff =
          !(whole || observed || request.hasCommit()) && begin.getStrong() && attempts.mayMove();
      boolean young = rerunnable && !request.hasQuery() && System.nanoTime() - beganAt < YOUNG;
      piece.leavesIfStalled = (whole || (young && bytes < SMALL_BYTES)) && attempts.mayMove();
      held = null;
      attempts.sentOn(target);
      target.send(piece);
    }

    private Session sessionFor(String hint) {
      if (held != null && held.stays(hint)) {
        attempts.startsNow();
        return held.at;
      }
      // Many large transactions on one branch are better spread over the lanes.
      boolean small = edits.size() <= FEW_EDITS;
      if (hint.isEmpty() && small && route.isLight() && !firstEntity().isEmpty()) {
        return attempts.nextInUse().session();
      }
      boolean spare =
          small && !begin.getStrong() && !operation.hasQuery() && route.isBusyOnOneNode();
      return spare
          ? attempts.nextOrStandby(hint, route.lane()).session()
          : attempts.next(hint, small ? route.lane() : 0).session();
    }

    /**
     * Another node would have to ask this one, so it is no way round. Those who come from another
     * backlog wait in any case, lest they all arrive at once.
     */
    private boolean waitsAt(Session target, String hint) {
      Wait before = held;
      if (before == null && !target.isBacklogged()) {
        return false;
      } else if (before != null && before.hasTurn && before.at == target) {
        before.hasTurn = false;
        return false;
      }
      route.countHeldBack(before == null ? 1 : 0);
      held =
          before == null
              ? new Wait(target, hint, System.nanoTime(), attempts.share(1, 2))
              : new Wait(target, hint, before.since, before.until);
      return target.holdBack(held);
    }

    private final class Wait implements Backlog.Waiter {
      final Session at;
      final String hint;
      final long since;
      final long until;
      boolean hasTurn;

      Wait(Session at, String hint, long since, long until) {
        this.at = at;
        this.hint = hint;
        this.since = since;
        this.until = until;
      }

      /** Without a hint each choice may differ, and it would go from one backlog to the next. */
      boolean stays(String hintNow) {
        return hint.equals(hintNow) && !at.isClosed() && at.node().isHealthy();
      }

      @Override
      public long since() {
        return since;
      }

      @Override
      public long until() {
        return until;
      }

      @Override
      public boolean resume(boolean withTurn) {
        if (at.isClosed()) {
          // A dead node's sessions end before their first tick, so none would see the deadline.
          var lost = new NodeLostException(at.node().address(), "its connection ended");
          retryOrFail(lost, attempts.failed(at.node()));
          return true;
        }
        hasTurn = withTurn;
        proceed();
        return !hasTurn;
      }

      @Override
      public void refuse() {
        fail(
            new UnavailableException(
                "the cluster is overloaded; keep fewer transactions under way, and try again"));
      }
    }

    private String firstEntity() {
      return anchor != null ? anchor : route.firstEntity(operation, begin.getStrong());
    }

    /** A commit keeps time back for resolving, and a small first try for another node. */
    private long deadline(Request.Builder request, boolean smallAndWhole) {
      long deadline = smallAndWhole ? attempts.attemptDeadline() : attempts.deadline();
      return writes(request) && deadline == attempts.deadline() ? attempts.share(3, 4) : deadline;
    }

    private boolean writes(Request.Builder request) {
      return request.hasCommit() && anchor != null;
    }

    private void succeed(Answer answer) {
      observed = true;
      if (anchor == null && answer.query.getEdits() > 0) {
        anchor = answer.query.getAnchor();
      }
      if (operation.hasQuery()
          && operation.getLast()
          && anchor == null
          && answer.query.getCursor() == 0) {
        ended();
      }
      if (answer.committed != null && !isUnfinished(answer)) {
        ended();
        if (anchor != null) {
          route.committed(answer.stamp());
        }
      }
      if (answer.propsCursor.isEmpty() || !operation.getGet().getPropsCursor().isEmpty()) {
        result.complete(answer);
      } else {
        new PropPages(Conversation.this, operation, answer, result).fetch(answer.propsCursor);
      }
    }

    private void fail(BranchgraphException error) {
      failure = error;
      result.completeExceptionally(error);
    }

    /** Nothing was committed. */
    private void retryOrFail(BranchgraphException error, boolean timeIsLeft) {
      boolean worthwhile =
          error instanceof NodeLostException
              || (error instanceof UnavailableException && ++refusals < REFUSALS_MAX);
      BranchgraphException last = worthwhile && timeIsLeft && !observed ? attempts.harm() : error;
      if (last == null) {
        attempts.pause().thenRun(this::proceed);
      } else {
        fail(last);
      }
    }

    private void resolve(Node node, Resolve question, BranchgraphException cause) {
      attempts.failed(node);
      new PendingCommit(database, route, question)
          .resolve(attempts)
          .whenComplete(
              (stamp, error) -> {
                if (error != null) {
                  fail((BranchgraphException) error);
                } else if (stamp != 0) {
                  var answer = new Answer();
                  answer.committed = Committed.newBuilder().setStamp(stamp).build();
                  succeed(answer);
                } else if (cause.code() == ErrorCode.INTERNAL
                    || cause.code() == ErrorCode.INVALID_ARGUMENT) {
                  fail(cause);
                } else {
                  var lost =
                      NodeLostException.uncommitted(
                          cause instanceof NodeLostException
                              ? cause
                              : NodeLostException.slow(node.address()));
                  retryOrFail(lost, attempts.failed(node));
                }
              });
    }

    private final class Piece extends Call {
      private final Node node;
      private final boolean last;

      Piece(Node node, Request.Builder request, long deadline, boolean last) {
        super(
            request,
            deadline,
            !observed || rerunnable || writes(request) ? attempts.patience() : STAYS);
        this.node = node;
        this.last = last;
        // One that was held back is sent from a callback, but not by a loop of the program's.
        hurried &= held == null;
        inLoop |= hurried && request.hasBegin();
        hurried |= inLoop;
      }

      @Override
      void answered(Answer answer) {
        route.learn(answer, node.address());
        if (answer.problem != null) {
          boolean queued = hasQueued();
          ended();
          BranchgraphException error = BranchgraphException.of(answer.problem);
          ErrorCode code = error.code();
          if (answer.problem.getCutOff()) {
            if (observed && !rerunnable) {
              route.noteInterruption(firstRead);
            }
            attempts.cutOff(
                node, answer.problem.getUnreachedList(), answer.problem.getLacksReplica());
            retryOrFail(new CutOffException(node.address()), true);
          } else if (answer.problem.getOverloaded() && queued) {
            // The backlog paces the next try, so it needs no budget.
            retryOrFail(error, attempts.postponed());
          } else if (answer.problem.getOverloaded() && !node.retries().tryRetry()) {
            fail(error);
          } else if (answer.problem.getOverloaded()
              && node.address().equals(route.nodeFor(firstEntity()))) {
            // Any other node would have to ask this one, or read from its store, and so deepen the
            // overload.
            retryOrFail(error, attempts.postponed());
          } else {
            settle(error, code == ErrorCode.OUTCOME_UNKNOWN || code == ErrorCode.INTERNAL);
          }
          return;
        }
        node.retries().served();
        if (writes(request)) {
          node.committed();
        }
        if (last) {
          if (answer.snapshot != 0) {
            snapshot = answer.snapshot;
            readSet = answer.readSet;
            snapshotMayTrail = answer.snapshotMayTrail;
          }
          snapshotAgeMillis = Math.max(snapshotAgeMillis, answer.snapshotAgeMillis);
          succeed(answer);
        } else {
          proceed();
        }
      }

      @Override
      void failed(BranchgraphException error) {
        boolean nodeHoldsNothing = sent ? request.hasCommit() : request.hasBegin();
        if (nodeHoldsNothing) {
          ended();
        } else {
          leave();
        }
        settle(error, sent);
      }

      private boolean hasQueued() {
        Session used = session;
        return used != null && used.isOverloaded() && System.nanoTime() - madeAt > Attempts.SLOW;
      }

      private void settle(BranchgraphException error, boolean mayHaveRun) {
        String owner = anchor;
        if (mayHaveRun && request.hasCommit() && owner != null) {
          var question = Resolve.newBuilder().setAnchor(owner);
          question.setBranch(route.branch.id()).setGeneration(route.branch.generation());
          resolve(node, question.setId(request.getCommit().getId()).build(), error);
        } else if (error instanceof OutcomeUnknownException) {
          // Whatever the node was unsure of, none of the user's edits were at stake.
          retryOrFail(new UnavailableException(String.valueOf(error.getMessage())), false);
        } else {
          retryOrFail(error, error instanceof UnavailableException && attempts.failed(node));
        }
      }
    }
  }
}
