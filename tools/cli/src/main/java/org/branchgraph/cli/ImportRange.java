package org.branchgraph.cli;

import java.util.Iterator;
import java.util.stream.Stream;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.ImportMarks;
import org.branchgraph.api.LogRequest;
import org.branchgraph.client.Branch;
import org.branchgraph.client.ExpiredException;
import org.branchgraph.client.NotFoundException;

/** Keeps the revert of an import from undoing what others committed between its commits. */
final class ImportRange {
  private static final int COMMITS_SHOWN = 20;
  private static final int PAGE = 1000;

  private ImportRange() {}

  /**
   * Any other range than the very one that an import has reported is the user's own, and passes.
   */
  static void requireNoOthers(Branch branch, long after, long last) {
    if (!isOfImport(branch, after, last)) {
      return;
    }
    Branch maker = makerOf(branch, after, last);
    var shown = new StringBuilder();
    long others = 0;
    for (Iterator<CommitInfo> commits = log(maker, after, last).iterator(); commits.hasNext(); ) {
      CommitInfo commit = commits.next();
      // A revert leaves the collector's commits, which have no author.
      boolean isOther = !ImportMarks.belongs(commit, after) && !commit.getAuthor().isEmpty();
      if (isOther && ++others <= COMMITS_SHOWN) {
        shown.append("  ").append(LogEntry.of(commit).line()).append('\n');
      }
    }
    if (others > 0) {
      throw new Failure(
          ("nothing was changed, since this would undo %s along with the import:\n%s"
                  + "`branchgraph log --branch %s --since %s --until %s` lists the whole range. Pass --all to undo"
                  + " it all; `cherry-pick` can then bring the others back")
              .formatted(Words.count(others, "other commit"), shown, maker, after, last));
    }
  }

  private static boolean isOfImport(Branch branch, long after, long last) {
    try {
      return ImportMarks.belongs(branch.commit(last), after);
    } catch (NotFoundException | ExpiredException noCommitThere) {
      return false;
    }
  }

  /** A log has only the branch's own commits, and a fork may have inherited the import. */
  private static Branch makerOf(Branch branch, long after, long last) {
    Branch maker = branch;
    try {
      while (log(maker, after, last).limit(1).noneMatch(commit -> commit.getStamp() == last)) {
        maker = branch.database().branch(maker.parent().orElseThrow(ImportRange::unlisted));
      }
    } catch (NotFoundException | ExpiredException e) {
      throw unlisted();
    }
    return maker;
  }

  private static Stream<CommitInfo> log(Branch branch, long after, long last) {
    return branch.log(
        LogRequest.newBuilder().setSince(after).setUntil(last).setLimit(PAGE).build());
  }

  private static Failure unlisted() {
    return new Failure(
        "the log no longer shows whether others committed during this import; pass --all to undo the whole range, first with --dry-run");
  }
}
