package org.branchgraph.core.commits;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.ChunkSummaries;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.IndexedCommit;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/** Looks up what small commits changed, by the keys that the log has of them. */
record CommitChanges(
    Catalog catalog,
    Router router,
    Views views,
    ViewReader reader,
    HeapBudget heap,
    Branch branch,
    Deadline deadline) {
  private static final int COMMITS_AT_FIRST = 4;
  private static final int COMMITS_AT_ONCE = 16;
  private static final int COMMIT_BYTES_MAX = 512 << 10;

  /** Stored records take more than the changes that they make. */
  private static final int READ_BYTES_MAX = 2 * COMMIT_BYTES_MAX;

  private static final int PAGE_BYTES = 2 << 20;
  private static final long PAGE_MILLIS = 500;

  /** The first of the commits, as many as fit in a page. The two lists lie side by side. */
  List<CommitInfo> addTo(List<CommitInfo> commits, List<IndexedCommit> indexed) {
    if (commits.isEmpty()) {
      return commits;
    }
    Snapshot oldest = Snapshots.of(branch.getId(), commits.getFirst().getStampBefore());
    return new Snapshots(catalog, views)
        .onlyToRead(router)
        .reading(List.of(oldest), deadline, catalog -> page(catalog, commits, indexed));
  }

  private List<CommitInfo> page(
      CatalogView catalog, List<CommitInfo> commits, List<IndexedCommit> indexed) {
    Deadline enough = deadline.halfWithin(PAGE_MILLIS);
    List<CommitInfo> page = new ArrayList<>();
    long bytes = 0;
    int atOnce = COMMITS_AT_FIRST;
    do {
      List<Integer> some =
          IntStream.range(page.size(), commits.size()).limit(atOnce).boxed().toList();
      List<CommitInfo> compared =
          Parallel.map(
              router.lane(),
              some,
              atOnce,
              i -> withChanges(catalog, commits.get(i), indexed.get(i)));
      for (CommitInfo commit : compared) {
        page.add(commit);
        bytes += commit.getSerializedSize();
        if (bytes > PAGE_BYTES) {
          return page;
        }
      }
      // A record must be fetched to learn that it is too large, and such commits come in series.
      boolean metLarge =
          some.stream().anyMatch(i -> mayBeSmall(indexed.get(i)) && !page.get(i).hasChanges());
      atOnce = metLarge ? 1 : Math.min(2 * atOnce, COMMITS_AT_ONCE);
    } while (page.size() < commits.size() && !enough.passed());
    return page;
  }

  private static boolean mayBeSmall(IndexedCommit indexed) {
    return !indexed.getMoreKeys() && indexed.getSerializedSize() <= COMMIT_BYTES_MAX;
  }

  private CommitInfo withChanges(CatalogView catalog, CommitInfo commit, IndexedCommit indexed) {
    if (!mayBeSmall(indexed)) {
      return commit;
    }
    try (Account account = heap.open()) {
      View before = Snapshots.view(catalog, branch, commit.getStampBefore());
      View after = Snapshots.view(catalog, branch, commit.getStamp());
      Difference.Slice slice =
          new Difference(router, reader, before, after)
              .ifSmallAt(indexed.getKeysList(), READ_BYTES_MAX, deadline.chargedTo(account));
      DiffPage changes =
          slice == null
              ? null
              : new ChunkSummaries(router, reader, before, after, deadline)
                  .of(slice)
                  .toPage()
                  .build();
      return changes != null && changes.getSerializedSize() <= COMMIT_BYTES_MAX
          ? commit.toBuilder().setChanges(changes).build()
          : commit;
    }
  }
}
