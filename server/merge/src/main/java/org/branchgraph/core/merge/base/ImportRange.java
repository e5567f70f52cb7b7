package org.branchgraph.core.merge.base;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.CommitRange;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.commits.BranchLog;
import org.branchgraph.core.commits.ImportLog;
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

  /** Refuses a range that is an import's, or may be, and has other commits in it. */
  void requireNoOthers() {
    try {
      log().newest(range.getLast()).ifPresentOrElse(this::checkUpTo, this::checkTags);
    } catch (Failure failure) {
      if (failure.kind() != EXPIRED) {
        throw failure;
      }
      // Only tags reach beyond the log, and whoever set them means all that lies between.
    }
  }

  private void checkTags() {
    long other = log().otherCommitInTags(range.getLast());
    if (other == range.getLast() || (other == 0 && !log().reaches(before, range.getLast()))) {
      throw unlogged(
          "the log no longer shows whether others committed during an import in this range");
    } else if (other > Math.max(before, ImportLog.NO_OTHER_COMMIT)) {
      throw unlogged("this would undo other commits along with the import, the last at " + other);
    }
  }

  private static Failure unlogged(String cause) {
    return INVALID_ARGUMENT.because(
        "nothing was changed, since %s; to undo the whole range, pass --all, or `all` in a client"
            .formatted(cause));
  }

  private ImportLog log() {
    return new ImportLog(logs, branch, deadline);
  }

  private List<CommitInfo> othersDuring(CommitInfo last) {
    try {
      return log().othersDuring(last, before, COMMITS_SHOWN);
    } catch (Failure failure) {
      throw failure.kind() != EXPIRED
          ? failure
          : unlogged("the log no longer shows whether others committed during this import");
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

  private List<CommitInfo> find(long since, Predicate<CommitInfo> wanted) {
    return log().find(since, range.getLast(), COMMITS_SHOWN, wanted);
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
