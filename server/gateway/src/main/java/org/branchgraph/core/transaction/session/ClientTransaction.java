package org.branchgraph.core.transaction.session;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Activity;
import org.branchgraph.api.Begin;
import org.branchgraph.api.Commit;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.Committed;
import org.branchgraph.api.Edit;
import org.branchgraph.api.FramePage;
import org.branchgraph.api.IdPage;
import org.branchgraph.api.QueryPage;
import org.branchgraph.api.Request;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.graph.FrameEdits;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.LaneShares;
import org.branchgraph.core.shard.CommitAttempt;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.transaction.plan.Weights;
import org.branchgraph.core.transaction.plan.WritePlan;
import org.branchgraph.core.transaction.read.Answer;
import org.branchgraph.core.transaction.read.BatchReader;
import org.branchgraph.core.transaction.read.ContentReader;
import org.branchgraph.core.transaction.read.FrameReader;
import org.branchgraph.core.transaction.read.GraphReader;
import org.branchgraph.core.transaction.read.ReplyDraft;
import org.branchgraph.core.transaction.read.Traversals;
import org.branchgraph.core.usage.Task;
import org.branchgraph.core.usage.UsageMeter;
import org.branchgraph.core.view.Views;
import org.jspecify.annotations.Nullable;

/** Serves the requests of one client's transaction, within that client's rights and limits. */
final class ClientTransaction implements Task {
  private static final int QUERY_SHOWN_MAX = 200;

  private static final int LATE_COMMITS_MAX = 2;
  private static final long RESEND_MILLIS_MAX = 30_000;

  /** In entities read, or in edits. */
  private static final int SHORT_REQUEST_MAX = 256;

  final long beganNanos;

  private final Transactions transactions;
  private final Views views;
  private final AdmissionControl.User admission;
  private final LaneShares shares;
  private final HeapBudget heap;
  private final QueryEngine.Factory queryEngines;
  private final Caller caller;
  private final UsageMeter meter;
  private final TimeChecks.Check timeCheck;
  private @Nullable Traversals traversals;
  private @Nullable QueryEngine queries;
  private final Account account;
  private @Nullable Transaction transaction;
  private @Nullable GraphReader reader;

  private int edits;
  private int chunks;
  private int lateCommits;

  /** Present while its commit has been answered as unfinished, and not sent again. */
  private @Nullable Deadline abandonedAt;

  private long bytes;
  private boolean onlyUploads;
  private boolean endsAfterProps;
  private boolean ageUnknown;
  private boolean busy;
  private boolean over;
  private Request.OperationCase operation = Request.OperationCase.OPERATION_NOT_SET;
  private String lastQuery = "";
  private Task.@Nullable Label label;
  private @Nullable Failure cancelled;

  ClientTransaction(
      Transactions transactions,
      Views views,
      AdmissionControl.User admission,
      LaneShares shares,
      HeapBudget heap,
      QueryEngine.Factory queryEngines,
      Caller caller,
      UsageMeter meter,
      TimeChecks.Check timeCheck,
      long beganNanos) {
    this.transactions = transactions;
    this.views = views;
    this.admission = admission;
    this.shares = shares;
    this.heap = heap;
    this.queryEngines = queryEngines;
    this.caller = caller;
    this.meter = meter;
    this.timeCheck = timeCheck;

    this.beganNanos = beganNanos;
    admission.beginTransaction();
    account = heap.open();
  }

  /**
   * A client that has given up on its commit takes the transaction to be over, and never ends it.
   */
  boolean isAbandoned() {
    return abandonedAt != null && abandonedAt.passed();
  }

  boolean wasLate() {
    return lateCommits > 0;
  }

  boolean isOver() {
    return over;
  }

  boolean isActive() {
    return busy || !over;
  }

  @Override
  public Task.Label label() {
    label = label == null ? new Task.Label(caller.user(), beganNanos) : label;
    return label;
  }

  @Override
  public Activity.Builder describe() {
    return Activity.newBuilder()
        .setBranch(transaction == null ? "" : transaction.branch().getName())
        .setOperation(
            operation == Request.OperationCase.OPERATION_NOT_SET
                ? "edit"
                : Ascii.toLowerCase(operation.name()))
        .setQuery(lastQuery);
  }

  @Override
  public Object operation() {
    return operation;
  }

  @Override
  public boolean isIdle() {
    return !busy;
  }

  @Override
  public boolean cancel(Failure reason) {
    // Only the commit itself may say how it has ended.
    if (operation != Request.OperationCase.COMMIT) {
      cancelled = reason;
      end();
    }
    return cancelled != null;
  }

  /** One that is idle takes no step at which a full heap would stop it. */
  void cancelIfHeapIsFull() {
    if (!busy && !over && account.reasonToStop() instanceof Failure reason) {
      cancel(reason);
    }
  }

  /** See {@link Account#verdictOn}. */
  Failure verdictOn(Failure failure, Deadline deadline) {
    return account.verdictOn(failure, deadline);
  }

  /** A request in flight runs to its end first. */
  void end() {
    if (!over) {
      over = true;
      releaseIfIdle();
    }
  }

  /**
   * @param late its sender may have given up, so a commit is made only if it is sent again
   */
  void serve(Request request, boolean late, Deadline deadline, ReplyDraft reply) {
    if (busy) {
      throw INVALID_ARGUMENT.because("a transaction takes one request at a time");
    } else if (cancelled != null) {
      throw cancelled;
    }
    operation = request.getOperationCase();
    busy = true;
    try (Account requests = account.forRequest()) {
      if ((transaction == null && !account.tryTake(Weights.TRANSACTION))
          || !requests.tryTake(Weights.ofOperation(request))) {
        throw heap.shortage();
      }
      // Before the first wait, since the edits are in memory already.
      long weight = request.getEditsCount() == 0 ? 0 : Weights.ofEdits(request.getEditsList());
      account.keep(weight);
      Transaction open = transaction == null ? begin(request, deadline) : transaction;
      abandonedAt = null;
      Deadline charged = deadline.chargedTo(requests);
      open.setDeadline(
          open.mayReadElsewhere() && !request.hasCommit() ? charged.endingAtCut() : charged);
      buffer(open, request, weight);
      if (!request.getSnapshotUnseen()) {
        open.pinSnapshot();
      }
      open.showEdits(request.hasEditsSeen() ? request.getEditsSeen() : edits);
      // Read afterwards: a rollback may end the transaction while the operation waits.
      over = operateInTurn(open, request, late, reply) || over;
      if (cancelled != null) {
        throw cancelled;
      } else if (!request.hasCommit() && open.snapshot() != 0) {
        meter.countRead();
        open.layers().requireUnerased();
        Quarantine.requireWhole(open.layers().branch(), open.snapshot());
      }
      long ageMillis = ageUnknown ? Long.MAX_VALUE : open.snapshotAgeMillis();
      reply.setSnapshot(open.snapshot(), Ints.saturatedCast(ageMillis));
      if (open.snapshotMayTrail()) {
        reply.more().setSnapshotMayTrail(true);
        if (over && edits == 0) {
          reply.more().setReadSet(open.readSet());
        }
      }
    } catch (RuntimeException failure) {
      over = true;
      throw cancelled == null || !(failure instanceof Failure) ? failure : cancelled;
    } finally {
      busy = false;
      releaseIfIdle();
    }
  }

  private void releaseIfIdle() {
    if (over && !busy) {
      admission.endTransaction();
      account.close();
      if (traversals != null) {
        traversals.close();
      }
      if (queries != null) {
        queries.close();
      }
      if (transaction != null) {
        transactions.end(transaction);
      }
    }
  }

  private Transaction begin(Request request, Deadline deadline) {
    caller.require(Caller.Role.READER);
    boolean reads =
        (request.getLast() && request.getEditsCount() == 0 && !request.hasQuery())
            || !request.getBegin().getResumes().isEmpty()
            || !caller.role().includes(Caller.Role.WRITER);
    Transaction.Kind kind = reads ? Transaction.Kind.READER : Transaction.Kind.WRITER;
    Begin begin = request.getBegin();
    if (!begin.getStrong() && begin.getAt() == 0 && !request.hasCommit()) {
      if (request.getQuery().getOverBolt()) {
        timeCheck.repeat();
      }
      ageUnknown = !timeCheck.passes(begin.getFreshOnly(), deadline);
    }
    transaction = transactions.begin(begin, kind, deadline);
    transaction.keepOn(account);
    onlyUploads = begin.getMessage().isEmpty();
    if (request.hasGet()) {
      transaction.beginWithIds();
    }
    if (reads && request.getLast() && request.getGet().getIdsCount() == 1) {
      transaction.confineToOneEntity();
    }
    return transaction;
  }

  private void buffer(Transaction open, Request request, long weight) {
    if (request.getEditsCount() == 0 && !(request.hasCommit() && edits > 0)) {
      return;
    }
    views.requireWriter(caller, BranchRef.of(open.branch()), open.deadline());
    add(open, admit(open, request.getEditsList(), weight));
  }

  /** Throws unless the transaction may take all of these edits. */
  private Checked admit(Transaction open, List<Edit> more, long weight) {
    views.quotas().requireRoom(open.branch(), more, open.deadline());
    onlyUploads &= Uploads.admit(open, more);
    long unpacked = Weights.ofUnpackedFrames(more);
    open.requestBudget().take(unpacked);
    Checked checked = open.requestBudget().compute(weight + unpacked, () -> checked(more));
    open.requestBudget().giveBack(unpacked);
    checkSize(edits + checked.steps().size(), chunks + checked.chunks(), bytes + checked.bytes());
    return checked;
  }

  private void add(Transaction open, Checked checked) {
    checked.steps().forEach(open::add);
    bytes += checked.bytes();
    meter.countBytes(checked.bytes());
    edits += checked.steps().size();
    chunks += checked.chunks();
  }

  private static void checkSize(int edits, int chunks, long bytes) {
    int uncounted = Math.min(chunks, Limits.TRANSACTION_CHUNKS_MAX);
    Limits.checkTransaction(
        edits - uncounted, bytes - (long) uncounted * Limits.FRAMING_BYTES_PER_EDIT);
  }

  private record Checked(List<WritePlan.Step> steps, int chunks, long bytes) {}

  private static Checked checked(List<Edit> edits) {
    List<Edit> expanded = FrameEdits.expand(edits);
    long bytes = 0;
    for (Edit edit : expanded) {
      Limits.check(edit);
      bytes += edit.getSerializedSize();
    }
    int chunks = Uploads.chunksAmong(edits);
    checkSize(expanded.size(), chunks, bytes);
    boolean hasRows = false;
    for (int i = 0; i < edits.size(); i++) {
      hasRows |= edits.get(i).hasSetFrame();
    }
    List<WritePlan.Step> steps = new ArrayList<>(expanded.size());
    for (Edit edit : expanded) {
      steps.add(
          hasRows && edit.getSet().getPropsCount() > 0
              ? new WritePlan.PackedRow(edit.toByteString())
              : new WritePlan.UserEdit(edit));
    }
    return new Checked(steps, chunks, bytes);
  }

  private boolean operateInTurn(Transaction open, Request request, boolean late, ReplyDraft reply) {
    return mayBeLong(request)
        ? shares.run(caller.user(), caller.token(), () -> operate(open, request, late, reply))
        : operate(open, request, late, reply);
  }

  private boolean mayBeLong(Request request) {
    return switch (request.getOperationCase()) {
      case SCAN, TRAVERSE, FRAME, QUERY -> true;
      case GET -> request.getGet().getIdsCount() > SHORT_REQUEST_MAX;
      case COMMIT -> edits > SHORT_REQUEST_MAX;
      case LINKS, CONTENT, ROLLBACK, RESOLVE, OPERATION_NOT_SET -> false;
    };
  }

  /** Returns whether that ended the transaction. */
  private boolean operate(Transaction open, Request request, boolean late, ReplyDraft reply) {
    boolean complete = true;
    switch (request.getOperationCase()) {
      case GET -> {
        return ends(request, reader(open).get(request.getGet()), reply);
      }
      case SCAN -> {
        return ends(request, reader(open).scan(request.getScan()), reply);
      }
      case LINKS -> complete = reader(open).links(request.getLinks()).addTo(reply);
      case CONTENT -> {
        ContentReader content = new ContentReader(open, request.getContent());
        reply.more().setContent(content.read());
        complete = content.isComplete();
      }
      case TRAVERSE -> {
        traversals = traversals == null ? new Traversals(heap) : traversals;
        IdPage page = traversals.next(reader(open), request.getTraverse(), open.deadline());
        reply.more().setIds(page);
        complete = page.getCursor() == 0;
      }
      case FRAME -> {
        FramePage page = reader(open).frame(request.getFrame());
        reply.more().setFrame(page);
        complete = FrameReader.isLast(page);
      }
      case QUERY -> {
        QueryPage page = query(open, request);
        reply.more().setQuery(page);
        complete = page.getCursor() == 0;
      }
      case COMMIT -> {
        return commit(open, request.getCommit(), late, reply);
      }
      case ROLLBACK, RESOLVE, OPERATION_NOT_SET -> {}
    }
    return request.getLast() && complete && edits == 0;
  }

  /** The last read ends the transaction only once the rest of its props have been fetched too. */
  private boolean ends(Request request, Answer answer, ReplyDraft reply) {
    boolean last = answer.addTo(reply) && request.getLast() && edits == 0;
    endsAfterProps = request.getGet().getPropsCursor().isEmpty() ? last : endsAfterProps;
    return endsAfterProps && answer.propsCursor().isEmpty();
  }

  private boolean commit(Transaction open, Commit commit, boolean late, ReplyDraft reply) {
    CommitId id = commit.getId();
    if (commit.getShowsSnapshot()) {
      open.tryToConfirmSnapshot();
    }
    if (edits > 0) {
      open.follow(commit.getOwnLast());
      views.awaitPast(id.getSent(), open.deadline());
      open.actFor(caller);
      if (onlyUploads) {
        open.setMessage(Limits.UPLOAD_MESSAGE);
      }
      if (!commit.getIdIsNew()) {
        open.checkId();
      }
    }
    if (late && edits > 0 && ++lateCommits > LATE_COMMITS_MAX) {
      throw UNAVAILABLE.because("the commit took too long to reach its node; try again");
    }
    long stamp =
        late && edits > 0
            ? Transaction.UNFINISHED
            : open.commit(CommitAttempt.withoutUnknownFields(id));
    if (stamp == Transaction.UNFINISHED) {
      abandonedAt = open.deadline().lane().deadline(RESEND_MILLIS_MAX);
      reply.more().setCommitted(Committed.newBuilder().setUnfinished(true).setLate(late));
    } else {
      reply.setCommitted(stamp);
      if (edits > 0) {
        meter.countCommit();
      }
    }
    return stamp != Transaction.UNFINISHED;
  }

  private QueryPage query(Transaction open, Request request) {
    if (request.getQuery().getCursor() == 0) {
      lastQuery = Ascii.truncate(request.getQuery().getText(), QUERY_SHOWN_MAX, "...");
    }
    Deadline deadline = open.deadline();
    open.setDeadline(deadline.abandonedWhen(() -> over || deadline.abandoned().getAsBoolean()));
    if (queries == null) {
      queries =
          queryEngines.open(
              new QueryEngine.Host(
                  open,
                  caller,
                  new BatchReader(open, reader(open)),
                  account,
                  () -> views.requireWriter(caller, BranchRef.of(open.branch()), open.deadline()),
                  made -> {
                    List<Edit> more = made.stream().map(WritePlan.EditStep::edit).toList();
                    long weight = Weights.ofEdits(more);
                    Checked checked = admit(open, more, weight);
                    account.keep(weight);
                    add(open, new Checked(List.copyOf(made), checked.chunks(), checked.bytes()));
                  }));
    }
    return queries.serve(request, request.hasEditsSeen() ? request.getEditsSeen() : edits);
  }

  private GraphReader reader(Transaction open) {
    if (reader == null) {
      reader = new GraphReader(transactions, open);
    }
    return reader;
  }
}
