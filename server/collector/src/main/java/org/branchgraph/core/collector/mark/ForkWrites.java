package org.branchgraph.core.collector.mark;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.route.Router;

/**
 * Follows the journals of a branch's live forks from the start of a mark, which knows nothing of
 * what they link or keep later. Each stretch is read once, and only writes to the branch's suspects
 * are remembered.
 */
public final class ForkWrites {
  /** A shard's stamps may trail the coordinator's clock. */
  private static final long MARGIN = 5 * Stamps.SECOND;

  /** The forks at any depth that take commits, and their shards. */
  private record Family(IntSet layers, List<Integer> shards) {}

  private final Router router;
  private final Lane lane;
  private final Catalog catalog;
  private final Suspects suspects;
  private final long since;
  private final Map<Integer, Long> readUntil = new HashMap<>();
  private final SetMultimap<Long, Integer> forksByHash = TreeMultimap.create();
  private int[] suspectHashes = {};

  public ForkWrites(Router router, Catalog catalog, Suspects suspects, long markBegan) {
    this.router = router;
    this.catalog = catalog;
    this.suspects = suspects;
    lane = router.lane();
    since = markBegan - MARGIN;
  }

  /** By fork, those of the ids that it may have written by now, be it only to flag them. */
  public ListMultimap<Integer, String> among(Stream<String> ids) {
    catchUp();
    if (forksByHash.isEmpty()) {
      return ImmutableListMultimap.of();
    }
    return lane.offload(
            () -> {
              ImmutableListMultimap.Builder<Integer, String> hits = ImmutableListMultimap.builder();
              ids.forEach(
                  id ->
                      forksByHash
                          .get(hashOf(Fingerprints.of(id)))
                          .forEach(fork -> hits.put(fork, id)));
              return hits.build();
            })
        .await();
  }

  private void catchUp() {
    CatalogView view = catalog.refresh(lane.deadline(MarkCalls.TIMEOUT_MILLIS));
    if (!ClusterVersion.isInForce(ClusterVersion.SINCE_0_7_0, view)) {
      return;
    }
    Family forks = lane.offload(() -> liveForks(view)).await();
    if (!forks.shards().isEmpty() && suspectHashes.length == 0) {
      suspectHashes = lane.offload(this::sortedSuspectHashes).await();
    }
    Parallel.forEach(
        lane, forks.shards(), MarkCalls.AT_ONCE, shard -> follow(shard, forks.layers(), view));
  }

  private int[] sortedSuspectHashes() {
    return suspects.unmarked().longStream().mapToInt(each -> (int) hashOf(each)).sorted().toArray();
  }

  private Family liveForks(CatalogView view) {
    ListMultimap<Integer, Branch> children =
        Multimaps.index(view.branches().iterator(), Branch::getParent);
    IntSet layers = new IntOpenHashSet();
    Deque<Branch> open = new ArrayDeque<>(children.get(suspects.layer()));
    for (Branch fork; (fork = open.poll()) != null; open.addAll(children.get(fork.getId()))) {
      if (BranchStatus.of(fork).isWritable()) {
        layers.add(fork.getId());
      }
    }
    return new Family(
        layers,
        layers
            .intStream()
            .mapToObj(view::shardsOf)
            .flatMap(List::stream)
            .map(Shard::getId)
            .distinct()
            .sorted()
            .toList());
  }

  private void follow(int shard, IntSet forks, CatalogView view) {
    for (boolean more = true; more; ) {
      JournalRequest request =
          JournalRequest.newBuilder().setAfter(readUntil.getOrDefault(shard, since)).build();
      Deadline deadline = lane.deadline(MarkCalls.TIMEOUT_MILLIS);
      JournalPage page = router.slowLeaderCall(shard, MarkCalls.JOURNAL, request, deadline);
      long[] hits = lane.offload(() -> onSuspects(page)).await();
      for (long position : hits) {
        int layer = Keys.layerAt(position);
        // A fork that was made after the list may have written already.
        if (forks.contains(layer) || view.branch(layer) == null) {
          forksByHash.put(Keys.hashAt(position), layer);
        }
      }
      readUntil.put(shard, page.getUntil());
      more = page.getMore();
    }
  }

  private long[] onSuspects(JournalPage page) {
    return page.getPositionsList().stream()
        .mapToLong(Long::longValue)
        .filter(position -> Arrays.binarySearch(suspectHashes, (int) Keys.hashAt(position)) >= 0)
        .toArray();
  }

  private static long hashOf(long fingerprint) {
    return fingerprint >>> 32;
  }
}
