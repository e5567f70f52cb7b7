package org.branchgraph.core.sync.send;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.SentMarks;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.Histories;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.ShardMarks;
import org.branchgraph.core.view.View;

/**
 * Sets and checks the {@link ShardMarks} of what a sync sends or receives.
 *
 * @param stamp the plan's, or that at which mirrors are published; 0 only checks
 */
public record ShardMarker(Gateway gateway, long stamp, Deadline deadline) {
  /** Records any loss in the branches of this cluster that a copy has come back with. */
  public static void checkAncestors(Gateway gateway, View view, Deadline deadline) {
    CatalogView catalog = gateway.catalog().view();
    Descents descents = new Descents(catalog);
    Set<Integer> layers =
        new Histories(catalog)
            .ancestorsOf(view).stream()
                .filter(ancestor -> !ancestor.original())
                .map(ancestor -> descents.localId(ancestor.name()))
                .filter(layer -> catalog.branch(layer) != null)
                .collect(Collectors.toCollection(TreeSet::new));
    new ShardMarker(gateway, 0, deadline).mark(layers);
  }

  /** False if a shard had gone back. That is then on record, and the caller starts again. */
  public boolean mark(Set<Integer> layers) {
    return layers.isEmpty()
        || mark(catalog -> layers.stream().flatMap(layer -> catalog.shardsOf(layer).stream()));
  }

  /** Records the loss on any shard that has been marked. */
  public static void checkAll(Gateway gateway, Deadline deadline) {
    SentMarks marks = new SentMarks(gateway.catalog().refresh(deadline));
    new ShardMarker(gateway, 0, deadline)
        .mark(catalog -> catalog.shards().stream().filter(shard -> marks.expectedOf(shard) != 0));
  }

  /** As {@link #mark(Set)}, for some shards. */
  public boolean mark(Function<CatalogView, Stream<Shard>> shards) {
    return new ShardMarks(gateway.router(), gateway.catalog(), gateway.clock())
        .mark(shards, stamp, deadline);
  }
}
