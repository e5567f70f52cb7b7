package org.branchgraph.core.merge;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.CommitRange;
import org.branchgraph.api.LogPage;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.commits.BranchLog;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;

/**
 * Keeps the revert of an import from undoing what others committed between its commits.
 *
 * @param before the stamp above which the range begins
 */
record ImportRange(
    CatalogView catalog,
    BranchLog.Factory logs,
    Branch branch,
    CommitRange range,
    long before,
    Deadline deadline) {
  private static final int COMMITS_SHOWN = 20;
  private static final int PAGE = 1000;

  /** Refuses a range that is an import's, or may be, and has other commits in it. */
  void requireNoOthers() {
    try {
      logs.newest(branch, 0, range.getLast(), 1, deadline).getCommitsList().stream()
          .findFirst()
          .ifPresent(this::checkUpTo);
    } catch (Failure failure) {
      if (failure.kind() != EXPIRED) {
        throw failure;
      }
      // Only tags reach beyond the log, and whoever set them means all that lies between.
    }
  }

  private List<CommitInfo> othersDuring(CommitInfo last) {
    long began = last.getImportBegan();
    try {
      return find(
          Math.max(before, began),
          commit ->
              commit.getImportBegan() != began || !commit.getAuthor().equals(last.getAuthor()));
    } catch (Failure failure) {
      throw failure.kind() != EXPIRED
          ? failure
          : INVALID_ARGUMENT.because(
              "nothing was changed, since the log no longer shows whether others committed during"
                  + " this import; to undo the whole range, pass --all, or `all` in a client");
    }
  }

  private void checkUpTo(CommitInfo newest) {
    long began = newest.getImportBegan();
    if (began != 0) {
      refuseAny("other commits along with the import", othersDuring(newest));
    } else if (!((newest.getStamp() == range.getLast() || isTagged(range.getLast()))
        && beginsAtTagOrCommit())) {
      // Release 0.4.0 marked no commits, and reported the bare moments around an import.
      requireOneAuthor();
    }
  }

  private void requireOneAuthor() {
    List<CommitInfo> latest = find(before, _ -> true);
    if (!latest.isEmpty()) {
      String author = latest.getFirst().getAuthor();
      refuseAny(
          "other users' commits along with those of '" + author + "'",
          find(before, commit -> !commit.getAuthor().equals(author)));
    }
  }

  private boolean beginsAtTagOrCommit() {
    return range.hasFirst()
        || isTagged(before)
        || logs.newest(branch, 0, before, 1, deadline).getCommitsList().stream()
            .anyMatch(commit -> commit.getStamp() == before);
  }

  private boolean isTagged(long stamp) {
    return Rebases.tagHolders(branch).anyMatch(id -> Pins.named(catalog, id).contains(stamp));
  }

  /** The newest few. A revert leaves the collector's commits, which have no author. */
  private List<CommitInfo> find(long since, Predicate<CommitInfo> wanted) {
    List<CommitInfo> found = new ArrayList<>();
    for (long until = range.getLast(); until > since && found.size() < COMMITS_SHOWN; ) {
      LogPage page = logs.newest(branch, since, until, PAGE, deadline);
      page.getCommitsList().stream()
          .filter(wanted.and(commit -> !commit.getAuthor().isEmpty()))
          .limit(COMMITS_SHOWN - found.size())
          .forEach(found::add);
      until = page.getRest().getUntil();
    }
    return found;
  }

  private void refuseAny(String what, List<CommitInfo> others) {
    if (!others.isEmpty()) {
      String shown =
          others.stream()
              .map(commit -> commit.getStamp() + " by " + commit.getAuthor())
              .collect(Collectors.joining(", ", "", others.size() == COMMITS_SHOWN ? ", ..." : ""));
      throw INVALID_ARGUMENT.because(
          ("nothing was changed, since this would undo %s: %s. The log since %s and until %s has the whole"
                  + " range. To undo all in it, pass --all, or `all` in a client; a cherry-pick can then"
                  + " bring the others back")
              .formatted(what, shown, before, range.getLast()));
    }
  }
}
