package org.branchgraph.core.transaction.session;

import java.util.List;
import org.branchgraph.api.Request;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.read.Answer;
import org.branchgraph.core.transaction.read.LocalGet;
import org.branchgraph.core.transaction.read.ReplyDraft;
import org.jspecify.annotations.Nullable;

/**
 * A weak get of a few entities without their content, in a transaction that has no edits. It may be
 * the transaction's only request, or any hop of a walk.
 */
final class DirectRead extends DirectRequest {
  private static final Promise<Done> DRAFTED = Promise.of(Done.DONE);

  private @Nullable LocalGet get;

  DirectRead(
      DirectPath path,
      ClientTransaction transaction,
      Request request,
      Deadline deadline,
      ReplyDraft reply,
      DirectPath.Outcome outcome) {
    super(path, transaction, request, deadline, reply, outcome);
  }

  static boolean suits(Request request) {
    return request.hasGet()
        && request.getEditsCount() == 0
        && !request.getBegin().getStrong()
        && LocalGet.suits(request.getGet());
  }

  @Override
  @Nullable Promise<List<Page>> prepare() {
    Transaction open = transaction.readAtOnce(request, deadline);
    if (open == null) {
      return null;
    }
    LocalGet begun = LocalGet.readOwnLayer(open, request.getGet());
    get = begun;
    return begun == null
        ? null
        : path.fetchInherited(open.branch(), begun.inheritedSpans(), begun.limit(), deadline);
  }

  @Override
  @Nullable Promise<?> finish(List<Page> inherited) {
    Answer answer = Invariants.present(get, "a get").answer(inherited, transaction.reader());
    if (answer == null) {
      return null;
    }
    transaction.answerWith(request, answer, reply);
    return DRAFTED;
  }
}
