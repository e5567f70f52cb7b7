package org.branchgraph.core.merge.base;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.CommitRange;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.commits.BranchLog;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.merge.decide.BranchReset;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.jspecify.annotations.Nullable;

/**
 * A merge whose snapshots the user has named. It makes no base for later merges, to which it is a
 * commit like any other.
 *
 * <pre>
 *               base                   source
 * cherry-pick   before the commits     after them
 * revert        after the commits      before them
 * reset         none: see {@link BranchReset}      the state to return to
 * </pre>
 *
 * @param message for a request that has none
 */
public record Replay(Snapshot source, @Nullable Snapshot base, String message) {
  /** Null for an ordinary merge. */
  public static @Nullable Replay of(
      Snapshots snapshots,
      BranchLog.Factory logs,
      MergeRequest request,
      Branch branch,
      Deadline deadline) {
    if (request.hasResetTo()) {
      return new Replay(
          snapshots.at(branch, request.getResetTo(), deadline),
          null,
          "Reset to " + request.getResetTo());
    } else if (!request.hasRevert() && !request.hasPick()) {
      return null;
    }
    CommitRange range = request.hasRevert() ? request.getRevert() : request.getPick();
    long before = range.getAfter();
    String name = before + ".." + range.getLast();
    String message = "";
    Branch shownBy = branch;
    if (range.hasFirst()) {
      BranchLog.Found found = logs.commit(branch, range.getFirst(), deadline);
      CommitInfo first = found.commit();
      shownBy = found.shownBy();
      before = first.getStampBefore();
      boolean alone = range.getFirst() == range.getLast();
      name = (alone ? "" : before + "..") + range.getLast();
      message = alone ? first.getMessage() : "";
    }
    if (range.getLast() < Math.max(before, range.getFirst())) {
      throw INVALID_ARGUMENT.because(
          "the commits end before they begin; give the earlier stamp first");
    }
    if (range.getLast() != range.getFirst()
        && showsEnd(logs, branch, range.getLast(), deadline).getId() != shownBy.getId()) {
      throw INVALID_ARGUMENT.because(
          "one end of the range is a commit that a rebase has brought, but not the other;"
              + " give the first and the last commit of the branch, or of its parent");
    }
    Snapshot start = snapshots.at(shownBy, before, deadline);
    Snapshot end = snapshots.at(shownBy, range.getLast(), deadline);
    if (request.hasRevert() && !request.getRevertAll() && range.getFirst() != range.getLast()) {
      new ImportRange(logs.catalog().view(), logs, shownBy, range, before, deadline)
          .requireNoOthers();
    }
    return request.hasRevert()
        ? new Replay(start, end, "Revert " + name)
        : new Replay(
            end, start, message.isEmpty() ? "Pick " + branch.getName() + "@" + name : message);
  }

  /** The parent, if the stamp is that of a commit which a rebase has brought, and is no tag. */
  private static Branch showsEnd(
      BranchLog.Factory logs, Branch branch, long stamp, Deadline deadline) {
    CatalogView catalog = logs.catalog().view();
    if (Rebases.broughtFrom(catalog, branch, stamp).isEmpty()
        || Rebases.tagHolders(branch).anyMatch(id -> Pins.named(catalog, id).contains(stamp))) {
      return branch;
    }
    try {
      return logs.commit(branch, stamp, deadline).shownBy();
    } catch (Failure noCommit) {
      if (noCommit.kind() != Failure.Kind.NOT_FOUND && noCommit.kind() != Failure.Kind.EXPIRED) {
        throw noCommit;
      }
      return branch;
    }
  }
}
