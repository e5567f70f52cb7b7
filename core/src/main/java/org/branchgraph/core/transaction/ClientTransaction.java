package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.primitives.Ints;
import java.util.List;
import org.branchgraph.api.Commit;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.Committed;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.graph.FrameEdits;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.Attempt;
import org.jspecify.annotations.Nullable;

/** Serves the requests of one client's transaction, within that client's rights and limits. */
final class ClientTransaction {

  final long beganNanos;

  private final Gateway gateway;
  private final Caller caller;
  private final Traversals traversals;
  private @Nullable Transaction transaction;
  private @Nullable GraphReader reader;

  private int edits;
  private long bytes;
  private boolean endsAfterProps;
  private boolean busy;
  private boolean over;

  ClientTransaction(Gateway gateway, Caller caller) {
    this.gateway = gateway;
    this.caller = caller;
    traversals = new Traversals(gateway.traversalMemory);
    beganNanos = gateway.lane().nanos();
    gateway.admission.beginTransaction();
  }

  boolean isOver() {
    return over;
  }

  /** A request in flight runs to its end first. */
  void end() {
    if (!over) {
      over = true;
      releaseIfIdle();
    }
  }

  void serve(Request request, Deadline deadline, Reply.Builder reply) {
    if (busy) {
      throw INVALID_ARGUMENT.because("a transaction takes one request at a time");
    }
    busy = true;
    try {
      Transaction open = transaction == null ? begin(request, deadline) : transaction;
      open.setDeadline(deadline);
      buffer(open, request);
      open.showEdits(request.hasEditsSeen() ? request.getEditsSeen() : edits);
      // Read afterwards: a rollback may end the transaction while the operation waits.
      over = operate(open, request, reply) || over;
      reply.setSnapshot(open.snapshot());
      reply.setSnapshotAgeMillis(Ints.saturatedCast(open.snapshotAgeMillis()));
    } catch (RuntimeException failure) {
      over = true;
      throw failure;
    } finally {
      busy = false;
      releaseIfIdle();
    }
  }

  private void releaseIfIdle() {
    if (over && !busy) {
      gateway.admission.endTransaction(bytes);
      traversals.close();
      if (transaction != null) {
        gateway.transactions().end(transaction);
      }
    }
  }

  private Transaction begin(Request request, Deadline deadline) {
    caller.require(Caller.Role.READER);
    boolean reads =
        (request.getLast() && request.getEditsCount() == 0)
            || !caller.role().includes(Caller.Role.WRITER);
    Transaction.Kind kind = reads ? Transaction.Kind.READER : Transaction.Kind.WRITER;
    transaction = gateway.transactions().begin(request.getBegin(), kind, deadline);
    return transaction;
  }

  private void buffer(Transaction open, Request request) {
    if (request.getEditsCount() == 0 && !(request.hasCommit() && edits > 0)) {
      return;
    }
    caller.requireWriterOf(gateway.views().branch(BranchRef.of(open.branch()), open.deadline()));
    long added = 0;
    List<Edit> expanded = FrameEdits.expand(request.getEditsList());
    for (Edit edit : expanded) {
      Limits.check(edit);
      added += edit.getSerializedSize();
      open.edit(edit);
    }
    edits += expanded.size();
    Limits.checkTransaction(edits, bytes + added);
    gateway.admission.buffer(bytes, added);
    bytes += added;
  }

  /** Returns whether that ended the transaction. */
  private boolean operate(Transaction open, Request request, Reply.Builder reply) {
    boolean complete = true;
    switch (request.getOperationCase()) {
      case GET -> {
        return ends(request, reader(open).get(request.getGet()), reply);
      }
      case SCAN -> {
        return ends(request, reader(open).scan(request.getScan()), reply);
      }
      case LINKS -> complete = reader(open).links(request.getLinks()).addTo(reply);
      case TRAVERSE -> {
        reply.setIds(traversals.next(reader(open), request.getTraverse(), open.deadline()));
        complete = reply.getIds().getCursor() == 0;
      }
      case FRAME -> {
        reply.setFrame(reader(open).frame(request.getFrame()));
        complete = FrameReader.isLast(reply.getFrame());
      }
      case COMMIT -> {
        reply.setCommitted(
            gateway.admission.commit(
                bytes, open.deadline(), () -> commit(open, request.getCommit())));
        return !reply.getCommitted().getUnfinished();
      }
      case ROLLBACK, RESOLVE, OPERATION_NOT_SET -> {}
    }
    return request.getLast() && complete && edits == 0;
  }

  /** The last read ends the transaction only once the rest of its props have been fetched too. */
  private boolean ends(Request request, Answer answer, Reply.Builder reply) {
    boolean last = answer.addTo(reply) && request.getLast() && edits == 0;
    endsAfterProps = request.getGet().getPropsCursor().isEmpty() ? last : endsAfterProps;
    return endsAfterProps && answer.propsCursor().isEmpty();
  }

  private Committed commit(Transaction open, Commit commit) {
    CommitId id = commit.getId();
    if (edits > 0) {
      gateway.views().requirePast(id.getSent());
      open.actFor(caller.token());
    }
    long stamp = open.commit(Attempt.withoutUnknownFields(id), commit.getResumable());
    Committed.Builder committed = Committed.newBuilder();
    return (stamp == Transaction.UNFINISHED
            ? committed.setUnfinished(true)
            : committed.setStamp(stamp))
        .build();
  }

  private GraphReader reader(Transaction open) {
    if (reader == null) {
      reader = new GraphReader(gateway, open);
    }
    return reader;
  }
}
