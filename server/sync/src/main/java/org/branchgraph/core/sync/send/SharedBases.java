package org.branchgraph.core.sync.send;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.branchgraph.api.Snapshot;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.BasePin;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.sync.lineage.KeptBases;
import org.branchgraph.core.view.Layer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the merged snapshots that can be a base on a partner. That takes two of its branches which
 * hold the snapshot's branch: both have merged it, or one has and the other descends from it. What
 * a single branch has merged stays at home.
 */
final class SharedBases {
  private final CatalogView catalog;
  private final ListMultimap<Integer, BasePin> byTarget = ArrayListMultimap.create();

  /** The branches that the partner has or gets, with their ancestors, and up to which stamps. */
  private final Map<Integer, Long> lines = new LinkedHashMap<>();

  private SharedBases(CatalogView catalog) {
    this.catalog = catalog;
    BasePin.all(catalog).forEach(pin -> byTarget.put(pin.target(), pin));
  }

  /**
   * Returns each under the ids of the goals that merged it, and of the first that holds it.
   *
   * @param mirrored the snapshots at which the partner's mirrors are
   */
  static SetMultimap<Integer, Snapshot> of(
      CatalogView catalog, List<Snapshot> goals, Collection<Snapshot> mirrored) {
    SharedBases bases = new SharedBases(catalog);
    goals.forEach(bases::addLine);
    mirrored.forEach(bases::addLine);
    return bases.heldBy(goals);
  }

  private void addLine(Snapshot snapshot) {
    for (Layer layer = Snapshots.top(catalog, snapshot);
        layer != null && layer.stamp() > lines.getOrDefault(layer.id(), 0L);
        layer = origin(layer.id())) {
      lines.put(layer.id(), layer.stamp());
    }
  }

  private SetMultimap<Integer, Snapshot> heldBy(List<Snapshot> goals) {
    SetMultimap<Integer, Snapshot> merged = LinkedHashMultimap.create();
    SetMultimap<Integer, Integer> takers = HashMultimap.create();
    ListMultimap<Integer, Snapshot> taken = ArrayListMultimap.create();
    lines.forEach(
        (id, stamp) -> {
          for (Snapshot each : mergedInto(id, stamp)) {
            merged.put(each.getBranch(), each);
            takers.put(each.getBranch(), id);
            taken.put(id, each);
          }
        });
    SetMultimap<Integer, Snapshot> bases = LinkedHashMultimap.create();
    Map<Integer, Long> reached = new HashMap<>();
    goals.forEach(goal -> reached.put(goal.getBranch(), goal.getStamp()));
    for (Snapshot goal : goals) {
      for (Snapshot held : Iterables.concat(List.of(goal), walk(goal, Map.of(), reached))) {
        int id = held.getBranch();
        if (lines.containsKey(id) || takers.get(id).size() > 1) {
          for (var rest = merged.get(id).iterator(); rest.hasNext(); ) {
            Snapshot base = rest.next();
            if (base.getStamp() <= held.getStamp()) {
              bases.put(goal.getBranch(), base);
              rest.remove();
            }
          }
        }
      }
    }
    Set<Snapshot> shared = Set.copyOf(bases.values());
    for (Snapshot goal : goals) {
      int id = goal.getBranch();
      taken.get(id).stream().filter(shared::contains).forEach(base -> bases.put(id, base));
    }
    return bases;
  }

  /** Also through branches that the partner lacks, but not what the line descends from. */
  private List<Snapshot> mergedInto(int id, long stamp) {
    if (!byTarget.containsKey(id) && !Snapshots.branch(catalog, id).getMirror()) {
      return List.of();
    }
    Map<Integer, Long> inherited = new HashMap<>();
    Snapshot line = Snapshots.of(id, stamp);
    Snapshots.view(catalog, line).layers().forEach(each -> inherited.put(each.id(), each.stamp()));
    return walk(line, lines, new HashMap<>()).stream()
        .filter(each -> each.getStamp() > inherited.getOrDefault(each.getBranch(), 0L))
        .toList();
  }

  /**
   * What the snapshot was made from, directly or not. It goes no further from a snapshot that
   * either map has reached, and adds to the second.
   */
  private Set<Snapshot> walk(Snapshot start, Map<Integer, Long> known, Map<Integer, Long> reached) {
    Set<Snapshot> found = new LinkedHashSet<>();
    Queue<Snapshot> newestFirst =
        new PriorityQueue<>(Comparator.comparingLong(Snapshot::getStamp).reversed());
    newestFirst.addAll(sources(start, 0));
    while (!newestFirst.isEmpty()) {
      Snapshot next = newestFirst.remove();
      int id = next.getBranch();
      long after = Math.max(known.getOrDefault(id, 0L), reached.getOrDefault(id, 0L));
      if (found.add(next) && next.getStamp() > after) {
        reached.put(id, next.getStamp());
        newestFirst.addAll(sources(next, after));
      }
    }
    return found;
  }

  /** Its fork point, and what was merged into it after a stamp. */
  private List<Snapshot> sources(Snapshot snapshot, long after) {
    List<Snapshot> sources = new ArrayList<>();
    Layer origin = origin(snapshot.getBranch());
    if (origin != null && after == 0) {
      sources.add(Snapshots.of(origin.id(), origin.stamp()));
    }
    for (BasePin pin : byTarget.get(snapshot.getBranch())) {
      // A merge may be committed before its pin says so.
      long mergedAt = pin.mergedAt() == 0 ? pin.stamp() : pin.mergedAt();
      if (after < mergedAt
          && mergedAt <= snapshot.getStamp()
          && catalog.branch(pin.source()) instanceof Branch source
          && pin.stamp() > source.getForkedAt()) {
        sources.add(Snapshots.of(pin.source(), pin.stamp()));
      }
    }
    // Other bases of a mirror may be copies of the partner's own, and would go to and fro for ever.
    KeptBases.of(catalog, snapshot.getBranch()).stream()
        .filter(base -> base.getBranch() != snapshot.getBranch())
        .filter(base -> lines.containsKey(base.getBranch()))
        .filter(base -> base.getStamp() <= snapshot.getStamp())
        .forEach(sources::add);
    return sources;
  }

  private @Nullable Layer origin(int id) {
    return Snapshots.origin(catalog, Snapshots.branch(catalog, id));
  }
}
