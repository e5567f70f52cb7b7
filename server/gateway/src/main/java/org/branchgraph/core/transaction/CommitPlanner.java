package org.branchgraph.core.transaction;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.primitives.Longs;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.shard.Claim;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.transaction.commit.CommitSource;
import org.branchgraph.core.transaction.commit.Committer;
import org.branchgraph.core.transaction.plan.Checks;
import org.branchgraph.core.transaction.plan.LayoutGuard;
import org.branchgraph.core.transaction.plan.PropOperations;
import org.branchgraph.core.transaction.plan.RecordSource;
import org.branchgraph.core.transaction.plan.RequestBudget;
import org.branchgraph.core.transaction.plan.Weights;
import org.branchgraph.core.transaction.plan.WritePlan;
import org.branchgraph.core.transaction.plan.WriteSet;
import org.branchgraph.core.transaction.snapshot.Snapshot;
import org.branchgraph.core.transaction.snapshot.SnapshotFactory;
import org.branchgraph.core.transaction.snapshot.StrongSnapshot;
import org.branchgraph.core.view.BranchReader;
import org.jspecify.annotations.Nullable;

/**
 * Turns a transaction's edits into requests for the {@link Committer}, anew while other commits
 * change what they depend on. A delete of many links is staged first, which can take several calls.
 */
final class CommitPlanner implements AutoCloseable {
  private static final int LARGE_DELETES_MAX = 3;

  /**
   * Edits do not queue behind the readers of a busy entity until so many tries have failed. The
   * second try of a put depends on no prop, and so needs no turn.
   */
  private static final int TRIES_WITHOUT_QUEUING = 2;

  private final Transactions transactions;
  private final SnapshotFactory snapshots;
  private final BranchReader layers;
  private final Snapshot snapshot;
  private final List<WritePlan.Step> steps;
  private final RequestBudget requestBudget;
  private @Nullable LargeDelete largeDelete;
  private int largeDeletes;
  private boolean sent;

  CommitPlanner(
      Transactions transactions,
      SnapshotFactory snapshots,
      BranchReader layers,
      Snapshot snapshot,
      List<WritePlan.Step> steps,
      RequestBudget requestBudget) {
    this.transactions = transactions;
    this.snapshots = snapshots;
    this.layers = layers;
    this.snapshot = snapshot;
    this.steps = steps;
    this.requestBudget = requestBudget;
  }

  boolean hasSent() {
    return sent;
  }

  /**
   * Returns the commit's stamp, or {@link Transaction#UNFINISHED}.
   *
   * @param shell the request without what it reads, checks and writes
   */
  long run(CommitRequest shell, Caller author, Consumer<CatalogView> precondition) {
    return transactions
        .committer(requestBudget.deadline())
        .commit(new Plans(shell, precondition), author);
  }

  /** Those of one call. */
  private final class Plans implements CommitSource {
    private final CommitRequest shell;
    private final Consumer<CatalogView> precondition;
    private final Deadline deadline = requestBudget.deadline();
    private final Account account = deadline.account();
    private final long usedBefore = account.used();
    private EditReadSet editReads;
    private int retries;
    private boolean nearLimit;
    private boolean planned;

    Plans(CommitRequest shell, Consumer<CatalogView> precondition) {
      this.shell = shell;
      this.precondition = precondition;
      editReads = basisFor(shell, 0);
    }

    @Override
    public CommitRequest.@Nullable Builder nextRequest() {
      account.giveBack(drawn());
      CommitRequest.Builder request = plan(shell, editReads, retries > 0, nearLimit);
      if (request == null) {
        account.giveBack(drawn());
        account.resign();
        Deadline patience = deadline.within(deadline.millisLeft() * 3 / 4);
        Invariants.present(largeDelete, "a delete").staged().endsBy(patience);
      } else {
        // The plan's own tables are garbage by now.
        account.giveBack(Math.min(drawn(), Weights.freedAfterPlanning(request)));
        sent = true;
        planned = true;
      }
      return request;
    }

    @Override
    public void requireAllowedBy(CatalogView view) {
      precondition.accept(view);
    }

    private long drawn() {
      return account.used() - usedBefore;
    }

    @Override
    public void requireWorthAnother(Failure failure) {
      if (failure.kind() == Failure.Kind.NEAR_LIMIT) {
        nearLimit = true;
      } else if (failure.isTransient() || failure.kind() == Failure.Kind.OUTCOME_UNKNOWN) {
        boolean lostToOthers = retries > 0 && !nearLimit && !planned && deadline.passed();
        throw lostToOthers && failure.isTransient() ? contended() : failure;
      } else {
        requireOutdatedBasis(failure);
      }
      planned = false;
      editReads = basisFor(shell, ++retries);
    }

    /**
     * Returns only if the failure came from a basis that is out of date, and there is time left.
     */
    private void requireOutdatedBasis(Failure failure) {
      // Nothing holds the horizon for the basis, so a slow commit can outlast a short retention.
      boolean basisOutdated =
          failure.kind() == Failure.Kind.CONFLICT || failure.kind() == Failure.Kind.EXPIRED;
      if (basisOutdated ? editReads.isUnread() : planned) {
        throw failure;
      }
      // An edit that failed because of a stale read deserves another run, not an error.
      if (snapshot instanceof StrongSnapshot strong) {
        strong.requireUnchanged(deadline);
      }
      if (!basisOutdated) {
        throw failure;
      } else if (deadline.passed()) {
        throw contended();
      }
    }
  }

  private static Failure contended() {
    return UNAVAILABLE.because("other commits kept changing these entities; try again");
  }

  private EditReadSet basisFor(CommitRequest shell, int retries) {
    return new EditReadSet(
        layers,
        requestBudget,
        () -> {
          Claim queued = shell.getClaim().toBuilder().setRetries(retries).build();
          // A try that fails would cost strong reads their leases.
          boolean hasStrongReads = snapshot instanceof StrongSnapshot && snapshot.stamp() != 0;
          return snapshots
              .forEdits(layers, queued, shell.getAfter())
              .queuing(hasStrongReads || retries >= TRIES_WITHOUT_QUEUING);
        });
  }

  /** Null while a large delete is being staged. */
  private CommitRequest.@Nullable Builder plan(
      CommitRequest shell, EditReadSet editReads, boolean isRetry, boolean nearLimit) {
    WritePlan plan = WritePlan.binding(editReads, requestBudget);
    if (PropOperations.areAmong(steps)) {
      plan.delegateTo(new PropOperations(steps, !nearLimit, requestBudget));
    }
    boolean isGuarded = LayoutGuard.isNeededFor(steps);
    if (isRetry && !isGuarded) {
      plan.dependOnLittle(steps);
    }
    plan.add(steps);
    if (isGuarded) {
      new LayoutGuard(plan, editReads, requestBudget, shell.getMessage()).check(steps);
    }
    CommitRequest.Builder request = request(shell, plan, editReads, nearLimit);
    if (!plan.writes().hasCleared()) {
      return request;
    }
    LargeDelete delete = largeDeleteFor(plan.writes());
    return delete.staged().isDone() ? delete.joinTo(request) : null;
  }

  private CommitRequest.Builder request(
      CommitRequest shell, WritePlan plan, EditReadSet editReads, boolean nearLimit) {
    RecordSource inherited =
        spans -> layers.inherited(spans, 0, false, requestBudget.deadline()).await();
    CommitRequest.Builder request = shell.toBuilder();
    // First, since it may read and write.
    Checks.add(request, plan, layers, inherited, nearLimit, requestBudget);
    plan.addTo(
        request,
        inherited,
        ClusterVersion.isInForce(ClusterVersion.SINCE_0_6_0, layers.catalog().view()));
    request.setAfter(Longs.max(shell.getAfter(), snapshot.stamp(), editReads.stamp()));
    editReads.addTo(request);
    if (snapshot instanceof StrongSnapshot strong && strong.stamp() != 0) {
      strong.addTo(request);
    }
    return request;
  }

  private LargeDelete largeDeleteFor(WriteSet writes) {
    if (largeDelete != null && largeDelete.serves(writes)) {
      return largeDelete;
    } else if (++largeDeletes > LARGE_DELETES_MAX) {
      throw UNAVAILABLE.because("other commits kept changing what is to be deleted; try again");
    } else if (largeDelete != null) {
      largeDelete.close();
    }
    largeDelete = transactions.deleteInStage(layers.branch(), writes);
    return largeDelete;
  }

  @Override
  public void close() {
    if (largeDelete != null) {
      largeDelete.close();
    }
  }
}
