package org.branchgraph.core.compare;

import com.google.protobuf.UInt32Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.branchgraph.api.Revision;
import org.branchgraph.core.access.Tokens;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Rebases;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.shard.ActivityService;
import org.branchgraph.core.shard.Authorships;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;

/** Adds to revisions who made them, from the journals of the shards that stamped them. */
public final class Attribution {
  /** The authors of commits that no shard has stamped, keyed by {@code stamp/layer}. */
  private static final CatalogTable<UInt32Value> UNJOURNALED =
      new CatalogTable<>("author", UInt32Value.parser());

  private static final int SHARDS_AT_ONCE = 16;
  private static final long PATIENCE_MILLIS = 3000;

  private final Router router;
  private final CatalogView catalogView;
  private final Map<Long, Integer> authors = new HashMap<>();

  Attribution(Catalog catalog, Router router) {
    this.router = router;
    catalogView = catalog.view();
  }

  /** Notes who makes a commit that the catalog decides, and forgets those past retention. */
  public static void record(Catalog.Update update, int layer, long stamp, int author) {
    for (String key : List.copyOf(update.unguarded().rows(UNJOURNALED, "").keySet())) {
      int slash = key.indexOf('/');
      long horizon =
          Retention.horizon(update.unguarded(), Integer.parseInt(key.substring(slash + 1)));
      if (Long.parseLong(key, 0, slash, 10) < horizon) {
        update.remove(UNJOURNALED, key);
      }
    }
    update.put(UNJOURNALED, stamp + "/" + layer, UInt32Value.of(author));
  }

  List<Revision> of(List<Revision> revisions, View view, Deadline deadline) {
    Branch branch = Snapshots.branch(catalogView, view.top().id());
    Map<Integer, List<Long>> byIssuer =
        revisions.stream()
            .map(revision -> storedAt(branch, revision.getStamp()))
            .collect(Collectors.groupingBy(stamp -> Stamps.issuerOf(stamp.intValue())));
    Deadline patience = deadline.within(Math.min(PATIENCE_MILLIS, deadline.millisLeft() / 2));
    List<Integer> shards =
        catalogView.shards().stream()
            .map(Shard::getId)
            .filter(id -> byIssuer.containsKey(Stamps.issuerOf(id)))
            .toList();
    Parallel.forEach(
        router.lane(),
        shards,
        SHARDS_AT_ONCE,
        id -> ask(id, byIssuer.getOrDefault(Stamps.issuerOf(id), List.of()), patience));

    Map<Integer, String> users = Tokens.usersByAuthor(catalogView);
    List<Revision> named = new ArrayList<>();
    for (Revision revision : revisions) {
      boolean folded = isFolded(branch, revision.getStamp());
      // A folded one may show values that others wrote before the commit whose stamp it bears.
      String author =
          folded
              ? ""
              : users.getOrDefault(authorOf(storedAt(branch, revision.getStamp()), view), "");
      named.add(revision.toBuilder().setFolded(folded).setAuthor(author).build());
    }
    return named;
  }

  /** Once the branch that it replaced is gone, a rebase stands for all commits of that. */
  private boolean isFolded(Branch branch, long stamp) {
    Branch maker = Retention.makerOf(catalogView, branch, stamp);
    return stamp < Retention.horizon(catalogView, maker.getId())
        || (stamp == maker.getRebasedAt() && Rebases.replacedIfKept(catalogView, maker) == null);
  }

  private long storedAt(Branch branch, long stamp) {
    Branch maker = Retention.makerOf(catalogView, branch, stamp);
    return stamp == maker.getRebasedAt() ? maker.getRebaseMergedAt() : stamp;
  }

  private int authorOf(long stamp, View view) {
    for (Layer layer : view.layers()) {
      UInt32Value recorded = catalogView.get(UNJOURNALED, stamp + "/" + layer.id());
      if (recorded != null) {
        return recorded.getValue();
      }
    }
    return authors.getOrDefault(stamp, 0);
  }

  private void ask(int shard, List<Long> stamps, Deadline deadline) {
    Authorships request = Authorships.newBuilder().addAllStamps(stamps).build();
    try {
      Authorships known = router.leaderCall(shard, ActivityService.AUTHORS, request, deadline);
      for (int i = 0; i < known.getStampsCount(); i++) {
        authors.put(known.getStamps(i), known.getAuthors(i));
      }
    } catch (Failure unreachable) {
      // The changes are worth having without their authors.
    }
  }
}
