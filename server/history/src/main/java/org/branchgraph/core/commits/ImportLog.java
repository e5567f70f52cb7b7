package org.branchgraph.core.commits;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.LogPage;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;

/** Finds what else was committed during an import: in the log, and beyond that in the tags. */
public record ImportLog(BranchLog.Factory logs, Branch branch, Deadline deadline) {
  /** A tag's {@code other_commit} if the log has shown that there is none. */
  public static final long NO_OTHER_COMMIT = 1;

  /** The last commit up to the stamp, if the log still has it. */
  public Optional<CommitInfo> newest(long until) {
    try {
      return logs.newest(branch, 0, until, 1, deadline).getCommitsList().stream().findFirst();
    } catch (Failure failure) {
      if (failure.kind() != EXPIRED) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  /** Whether the log has all commits between the stamps. */
  public boolean reaches(long since, long until) {
    try {
      logs.newest(branch, since, until, 1, deadline);
      return true;
    } catch (Failure failure) {
      if (failure.kind() != EXPIRED) {
        throw failure;
      }
      return false;
    }
  }

  /** The newest few above a stamp that are not the import's, which made the given commit. */
  public List<CommitInfo> othersDuring(CommitInfo last, long since, int limit) {
    long began = last.getImportBegan();
    return find(
        Math.max(since, began),
        last.getStamp(),
        limit,
        commit -> commit.getImportBegan() != began || !commit.getAuthor().equals(last.getAuthor()));
  }

  /** The newest few. A revert leaves the collector's commits, which have no author. */
  public List<CommitInfo> find(long since, long last, int limit, Predicate<CommitInfo> wanted) {
    List<CommitInfo> found = new ArrayList<>();
    for (long until = last; until > since && found.size() < limit; ) {
      LogPage page = logs.newest(branch, since, until, BranchLog.LIMIT_MAX, deadline);
      page.getCommitsList().stream()
          .filter(wanted.and(commit -> !commit.getAuthor().isEmpty()))
          .limit(limit - found.size())
          .forEach(found::add);
      until = page.getRest().getUntil();
    }
    return found;
  }

  /** The {@code other_commit} of a new tag. A log that cannot be read stops no tag. */
  public long otherCommitToTag(long stamp) {
    try {
      CommitInfo newest = newest(stamp).orElse(null);
      if (newest == null) {
        return otherCommitInTags(stamp);
      }
      List<CommitInfo> others =
          newest.getImportBegan() == 0 ? List.of() : othersDuring(newest, 0, 1);
      return others.isEmpty() ? NO_OTHER_COMMIT : others.getFirst().getStamp();
    } catch (Failure unknown) {
      return stamp;
    }
  }

  /** What the tags at the stamp have stored, also those of the branch's ancestors; 0 if nothing. */
  public long otherCommitInTags(long stamp) {
    CatalogView catalog = logs.catalog().view();
    return Stream.iterate(branch, Objects::nonNull, each -> catalog.branch(each.getParent()))
        .flatMap(Rebases::tagHolders)
        .flatMap(id -> Pins.tags(catalog, id).values().stream())
        .filter(tag -> tag.getStamp() == stamp)
        .mapToLong(Pin::getOtherCommit)
        .reduce(0, Math::max);
  }
}
