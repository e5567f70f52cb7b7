package org.branchgraph.core.merge.base;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.access.Tokens;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.commits.LayerLog;
import org.branchgraph.core.commits.MergeNote;
import org.branchgraph.core.commits.MergeNotes;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.CommitsQuery;
import org.branchgraph.core.shard.IndexedCommit;
import org.branchgraph.core.shard.IndexedCommits;
import org.branchgraph.core.sync.lineage.GlobalBranch;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/**
 * Finds who made the commits that one snapshot holds and another lacks, in the logs of the branches
 * that they were made on. Where a log is gone, the note of the merge that passed them on will do.
 */
public final class BroughtAuthors {
  private static final int LOGS_AT_ONCE = 16;
  private static final int PAGE_COMMITS = 100;
  private static final int PAGE_BYTES = 256 << 10;

  /** A day of a busy branch's log could take longer to read than a call may last. */
  private static final long PATIENCE_MILLIS = 10_000;

  private final Ancestry ancestry;
  private final Deadline deadline;
  private final Deadline patience;
  private final Set<Integer> authors = new TreeSet<>(List.of(0));
  private final List<MergeNote> notes = new ArrayList<>();

  /** By branch, the stamps for which its log may lack commits. */
  private final Map<GlobalBranch, Range<Long>> gaps = new HashMap<>();

  public BroughtAuthors(Ancestry ancestry, Deadline deadline) {
    this.ancestry = ancestry;
    this.deadline = deadline;
    patience = deadline.halfWithin(PATIENCE_MILLIS);
  }

  /** Has the source, its authors, and the stamp that they begin at filled in. */
  public MergeNote.Builder of(View source, View other) {
    MergeBase search = MergeBase.between(ancestry, source, other, deadline);
    Map<GlobalBranch, Long> held = search.held();
    Parallel.forEach(
        ancestry.router().lane(),
        List.copyOf(search.offered().entrySet()),
        LOGS_AT_ONCE,
        end -> read(end.getKey(), held.getOrDefault(end.getKey(), 0L), end.getValue()));
    Map<Integer, String> users = Tokens.usersByAuthor(ancestry.catalog().view());
    Set<String> names = new TreeSet<>();
    authors.forEach(author -> names.add(users.getOrDefault(author, "")));
    names.remove("");
    Map<GlobalBranch, RangeSet<Long>> covered =
        Maps.toMap(gaps.keySet(), _ -> TreeRangeSet.create());
    boolean partial = false;
    // A pick leaves no marker, so the search has not asked about its source.
    List<GlobalBranch> sources =
        notes.stream().map(note -> GlobalBranch.of(note.getSource())).distinct().toList();
    Map<GlobalBranch, Long> ofSources = notes.isEmpty() ? held : ancestry.held(other, sources);
    for (MergeNote note : notes) {
      GlobalBranch from = GlobalBranch.of(note.getSource());
      if (note.getSource().getStamp() > ofSources.getOrDefault(from, 0L)
          && (note.getPartial() || gaps.containsKey(from))) {
        names.addAll(note.getCommit().getMergedAuthorsList());
        partial |= note.getCommit().getMergedAuthorsPartial();
        long until = note.getSource().getStamp();
        if (!note.getPartial()
            && note.hasSince()
            && note.getSince() < until
            && covered.get(from) instanceof RangeSet<Long> stamps) {
          stamps.add(Range.openClosed(note.getSince(), until));
        }
      }
    }
    partial |=
        covered.entrySet().stream()
            .anyMatch(each -> !each.getValue().encloses(requireNonNull(gaps.get(each.getKey()))));
    GlobalSnapshot name = ancestry.descents().name(source.top().id(), source.stamp());
    return MergeNote.newBuilder()
        .setSource(name)
        .setSince(held.getOrDefault(GlobalBranch.of(name), 0L))
        .setCommit(
            CommitInfo.newBuilder().addAllMergedAuthors(names).setMergedAuthorsPartial(partial));
  }

  private void read(GlobalBranch global, long held, long until) {
    CatalogView catalog = ancestry.catalog().view();
    Branch branch = catalog.branch(ancestry.descents().localId(global.at(until)));
    if (until <= held) {
      return;
    } else if (branch == null
        || Rebases.mayBeErased(branch, catalog)
        || ancestry.isOfEarlierBranch(global.at(until))) {
      gaps.put(global, Range.openClosed(held, until));
      return;
    }
    // A rebase's own commits only repeat those of the branch that it replaced.
    long since =
        Longs.max(
            held,
            branch.getForkedAt(),
            branch.getIdFreeSince(),
            branch.getRestoredAt(),
            branch.getRebaseMergedAt());
    long reached = until;
    long forgotten = Retention.horizon(catalog, branch.getId());
    while (reached > Math.max(since, forgotten) && (reached == until || !patience.passed())) {
      IndexedCommits page = page(branch, Math.max(since, forgotten), reached);
      if (page == null) {
        break;
      }
      for (IndexedCommit commit : page.getCommitsList()) {
        MergeNotes.in(commit.getMessage())
            .ifPresentOrElse(notes::add, () -> authors.add(commit.getAuthor()));
      }
      forgotten = Math.max(forgotten, page.getForgottenUntil());
      reached = page.getReached();
    }
    long unread = Math.min(until, Math.max(reached, forgotten));
    if (since < unread) {
      gaps.put(global, Range.openClosed(since, unread));
    }
  }

  /** Null if it is out of reach. It may lie on shards that the merge does not otherwise need. */
  private @Nullable IndexedCommits page(Branch branch, long since, long until) {
    CommitsQuery.Builder query =
        CommitsQuery.newBuilder()
            .setLayer(branch.getId())
            .setSince(since)
            .setUntil(until)
            .setLimit(PAGE_COMMITS)
            .setBytes(PAGE_BYTES)
            .addAllKnownAuthors(authors);
    try {
      return new LayerLog(ancestry.router())
          .read(query.build(), deadline.halfWithin(PATIENCE_MILLIS));
    } catch (Failure failure) {
      if (!failure.isTransient()) {
        throw failure;
      }
      return null;
    }
  }
}
