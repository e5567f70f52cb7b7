package org.branchgraph.core.commits;

import com.google.common.collect.Iterables;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.CommitService;
import org.branchgraph.core.shard.CommitsQuery;
import org.branchgraph.core.shard.IndexedCommit;
import org.branchgraph.core.shard.IndexedCommits;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.shard.state.CommitIndex;

/**
 * Reads the commits of one layer from all shards that may have any. Those include shards that hold
 * none of its records now, so for the past it does without their majorities.
 */
public record LayerLog(Router router) {
  private static final int SHARDS_AT_ONCE = 32;

  /** Beyond twice its share, so that one shard's luck seldom ends a page early. */
  private static final int SPARE_COMMITS = 8;

  /** The query's limits are for all shards together. */
  public IndexedCommits read(CommitsQuery query, Deadline deadline) {
    return read(query, map -> map.shardsOf(query.getLayer()), deadline);
  }

  /** Only of the commits that wrote at this position, and perhaps near it. */
  IndexedCommits readAt(long position, CommitsQuery query, Deadline deadline) {
    return read(query, map -> List.of(map.shardAt(position)), deadline);
  }

  private IndexedCommits read(
      CommitsQuery query, Function<CatalogView, List<Shard>> holders, Deadline deadline) {
    return router.routed(
        deadline,
        map -> {
          List<Shard> present = holders.apply(map);
          CommitsQuery share =
              query.toBuilder()
                  .setLimit(
                      Math.min(
                          query.getLimit(), 2 * query.getLimit() / present.size() + SPARE_COMMITS))
                  .setBytes(query.getBytes() / present.size())
                  .build();
          return join(
              query,
              Parallel.map(
                  router.lane(),
                  withParents(map, present, query.getSince()),
                  SHARDS_AT_ONCE,
                  shard -> ask(shard, share, deadline)));
        });
  }

  /** What was committed before a split is in the parent's journal. */
  private static List<Shard> withParents(CatalogView map, List<Shard> shards, long since) {
    Set<Shard> all = new LinkedHashSet<>();
    for (Shard start : shards) {
      Shard shard = start;
      while (shard != null
          && all.add(shard)
          && shard.getBornAt() > since
          && shard.getParent() != 0) {
        shard = map.shard(shard.getParent());
      }
    }
    return List.copyOf(all);
  }

  private IndexedCommits ask(Shard shard, CommitsQuery query, Deadline deadline) {
    IndexedCommits answer =
        router.replicaCall(
            shard.getId(), CommitService.COMMITS, query, deadline, Router.Patience.PATIENT);
    router.requireUnsplit(query.getLayer(), shard, answer.getStatus());
    return answer;
  }

  private static IndexedCommits join(CommitsQuery query, List<IndexedCommits> answers) {
    boolean forward = query.getOldestFirst();
    long reached = forward ? query.getUntil() : query.getSince();
    IndexedCommits.Builder all = IndexedCommits.newBuilder();
    NavigableMap<Long, IndexedCommit> byStamp = new TreeMap<>();
    for (IndexedCommits answer : answers) {
      reached =
          forward ? Math.min(reached, answer.getReached()) : Math.max(reached, answer.getReached());
      all.setForgottenUntil(Math.max(all.getForgottenUntil(), answer.getForgottenUntil()));
      answer
          .getCommitsList()
          .forEach(part -> byStamp.merge(part.getStamp(), part, CommitIndex::joined));
    }
    var whole =
        forward ? byStamp.headMap(reached, true) : byStamp.tailMap(reached, false).descendingMap();
    all.addAllCommits(Iterables.limit(whole.values(), query.getLimit()));
    if (whole.size() > query.getLimit()) {
      reached = all.getCommitsList().getLast().getStamp() - (forward ? 0 : 1);
    }
    return all.setReached(reached).build();
  }
}
