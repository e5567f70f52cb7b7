package org.branchgraph.core.sync.send;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.SentMarks;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.Histories;
import org.branchgraph.core.view.ShardMarks;
import org.branchgraph.core.view.View;

/**
 * Sets and checks the {@link ShardMarks} of what a sync sends or receives.
 *
 * @param stamp the plan's, or that at which mirrors are published; 0 only checks
 */
public record ShardMarker(
    Catalog catalog, Clock clock, Router router, long stamp, Deadline deadline) {
  /** Records any loss in the branches of this cluster that a copy has come back with. */
  public static void checkAncestors(
      Catalog catalog, Clock clock, Router router, View view, Deadline deadline) {
    CatalogView catalogView = catalog.view();
    Descents descents = new Descents(catalogView);
    Set<Integer> layers =
        new Histories(catalogView)
            .ancestorsOf(view).stream()
                .filter(ancestor -> !ancestor.original())
                .map(ancestor -> descents.localId(ancestor.name()))
                .filter(layer -> catalogView.branch(layer) != null)
                .collect(Collectors.toCollection(TreeSet::new));
    new ShardMarker(catalog, clock, router, 0, deadline).mark(layers);
  }

  /** False if a shard had gone back. That is then on record, and the caller starts again. */
  public boolean mark(Set<Integer> layers) {
    return layers.isEmpty()
        || mark(catalog -> layers.stream().flatMap(layer -> catalog.shardsOf(layer).stream()));
  }

  /** Records the loss on any shard that has been marked. */
  public static void checkAll(Catalog catalog, Clock clock, Router router, Deadline deadline) {
    SentMarks marks = new SentMarks(catalog.refresh(deadline));
    new ShardMarker(catalog, clock, router, 0, deadline)
        .mark(view -> view.shards().stream().filter(shard -> marks.expectedOf(shard) != 0));
  }

  /** As {@link #mark(Set)}, for some shards. */
  private boolean mark(Function<CatalogView, Stream<Shard>> shards) {
    return new ShardMarks(router, catalog, clock).mark(shards, stamp, deadline);
  }
}
