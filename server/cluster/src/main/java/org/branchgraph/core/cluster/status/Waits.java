package org.branchgraph.core.cluster.status;

import com.google.common.base.Suppliers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.Change;
import org.branchgraph.core.cluster.GroupChanges;
import org.branchgraph.core.cluster.NodeRoster;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;

/** How long this node has seen each move, split and retirement stay at the same step. */
public final class Waits {
  private static final long PERIOD_MILLIS = 5000;
  private static final long PATIENCE_MILLIS = 60_000;

  /** A copy that is slower than 10 MB a second is worth a look. */
  private static final long BYTES_PER_MILLISECOND = 10_000;

  private record Retirement(String node, int replicas) {}

  private final Lane lane;
  private final CatalogService catalog;
  private final Map<Change, Long> changesSince = new HashMap<>();
  private final Map<Retirement, Long> retirementsSince = new HashMap<>();
  private long version = -1;

  public Waits(Lane lane, CatalogService catalog) {
    this.lane = lane;
    this.catalog = catalog;
  }

  public void start() {
    lane.every(PERIOD_MILLIS, () -> observe(catalog.view()));
  }

  /** For how many minutes the group's change has lasted, if that is too long; else 0. */
  long minutesIfOverdue(Census.Group group) {
    return minutesIfOverdue(changesSince.get(group.change), group.bytes());
  }

  /** The same, for the time since a replica last left a retiring node. */
  long minutesIfOverdue(Census census, NodeRow node) {
    List<Census.Group> left = census.groupsOn(node);
    return minutesIfOverdue(
        retirementsSince.get(new Retirement(node.getAddress(), left.size())),
        left.stream().mapToLong(Census.Group::bytes).max().orElse(0));
  }

  private long minutesIfOverdue(@Nullable Long sinceNanos, long bytes) {
    long millis = sinceNanos == null ? 0 : (lane.nanos() - sinceNanos) / 1_000_000;
    return millis > PATIENCE_MILLIS + bytes / BYTES_PER_MILLISECOND ? millis / 60_000 : 0;
  }

  private void observe(CatalogView view) {
    if (view.version() != version) {
      version = view.version();
      note(changesSince, Set.copyOf(view.rows(GroupChanges.TABLE, "").values()));
      note(retirementsSince, retirements(view));
    }
  }

  private static Set<Retirement> retirements(CatalogView view) {
    Supplier<Census> census = Suppliers.memoize(() -> new Census(view, List.of()));
    return NodeRoster.all(view).stream()
        .filter(node -> node.getRetiring() && !census.get().isRetired(node))
        .map(node -> new Retirement(node.getAddress(), census.get().groupsOn(node).size()))
        .collect(Collectors.toSet());
  }

  private <T> void note(Map<T, Long> since, Set<T> steps) {
    since.keySet().retainAll(steps);
    steps.forEach(step -> since.putIfAbsent(step, lane.nanos()));
  }
}
