package org.branchgraph.core.sync.send;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.branchgraph.api.Glob;
import org.branchgraph.api.HeldBranch;
import org.branchgraph.api.MatchRequest;
import org.branchgraph.api.Matches;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.LostCommits;
import org.branchgraph.core.compare.NameSearch;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.sync.lineage.HeardHistories;
import org.branchgraph.core.sync.lineage.InheritedSyncs;
import org.branchgraph.core.sync.lineage.Runs;
import org.branchgraph.core.sync.lineage.SentLog;
import org.branchgraph.core.sync.lineage.SyncedGoals;
import org.branchgraph.core.sync.lineage.TimelineStamp;

/**
 * Finds the globs of a sync that match nothing, and the mirrors whose branches have been deleted.
 *
 * <p>A branch that is merely absent does not count as deleted. This cluster may have lost it in a
 * restore, and the mirror is then its only copy. So the record of syncs must show that this history
 * had the branch, as the mirror has it, and has lost none of that since.
 */
public record GlobMatching(CatalogView catalog, Deadline deadline) {
  private static final int GLOBS_MAX = 1000;

  public Matches of(MatchRequest request) {
    List<String> globs = request.getBranchesList().stream().filter(this::isGlob).toList();
    if (globs.size() > GLOBS_MAX) {
      throw INVALID_ARGUMENT.because("with --prune or --allow-empty, give at most 1,000 globs");
    }
    Set<String> names = Set.copyOf(request.getBranchesList());
    NameSearch search = new NameSearch(catalog, deadline);
    Matches.Builder matches = Matches.newBuilder().addAllEmptyGlobs(search.unmatched(globs));
    SentLog log = new SentLog(catalog);
    Set<Snapshot> synced = SyncedGoals.of(catalog, request.getHoldings());
    Predicate<TimelineStamp> lostElsewhere = HeardHistories.losses(catalog);
    for (HeldBranch mirror : request.getHoldings().getBranchesList()) {
      deadline.giveWay("looking for deleted branches");
      String name = mirror.getName();
      boolean absent = !name.isEmpty() && catalog.branchNamed(name) == null;
      if (!absent || !(names.contains(name) || search.anyMatches(globs, name))) {
        continue;
      } else if (wasSentFromHere(mirror, log, synced) && !mayBeLost(mirror, lostElsewhere)) {
        matches.addDeleted(mirror);
      } else {
        matches.addUnknown(name);
      }
    }
    return matches.build();
  }

  private boolean isGlob(String pattern) {
    return !new Glob(pattern).start().equals(pattern) && catalog.branchNamed(pattern) == null;
  }

  private boolean wasSentFromHere(HeldBranch mirror, SentLog log, Set<Snapshot> synced) {
    if (mirror.getPublishedCount() == 0) {
      return false;
    }
    int branch = mirror.getBranch().getId();
    long stamp = mirror.getPublishedList().getLast();
    long cluster = mirror.getBranch().getCluster();
    return cluster == Runs.cluster(catalog)
        ? log.lists(branch, stamp) || synced.contains(Snapshots.of(branch, stamp))
        : InheritedSyncs.include(catalog, cluster, stamp);
  }

  private boolean mayBeLost(HeldBranch mirror, Predicate<TimelineStamp> lostElsewhere) {
    long stamp = mirror.getPublishedList().getLast();
    return LostCommits.mayBeIn(catalog, mirror.getBranch().getId(), stamp)
        || lostElsewhere.test(
            new TimelineStamp(stamp, mirror.getTimelineOfOrDefault(stamp, 0), stamp));
  }
}
