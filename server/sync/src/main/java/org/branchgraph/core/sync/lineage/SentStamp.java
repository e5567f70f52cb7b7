package org.branchgraph.core.sync.lineage;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Published;
import org.branchgraph.core.catalog.PublishedStamps;

/**
 * A snapshot's stamp, with that of the plan in which it left the cluster that made it. A tag or a
 * fork can have any stamp of a lost history, but each plan's is new.
 *
 * @param plannedAt 0 if it is not known
 */
public record SentStamp(long stamp, long plannedAt) {
  public static SentStamp ofPlan(long stamp) {
    return new SentStamp(stamp, stamp);
  }

  public static SentStamp of(long stamp, Map<Long, Long> plannedAt) {
    return new SentStamp(stamp, plannedAt.getOrDefault(stamp, 0L));
  }

  /** Earlier releases did not say, but a mirror always ends at the stamp of a plan. */
  static SentStamp in(Branch copy, long stamp) {
    Published published = PublishedStamps.find(copy, stamp);
    if (published == null) {
      return new SentStamp(stamp, 0);
    }
    boolean ends =
        copy.getMirror()
            && !copy.getName().isEmpty()
            && published.equals(copy.getPublishedList().getLast());
    return ends ? ofPlan(stamp) : new SentStamp(stamp, published.getPlannedAt());
  }

  /** Those of the copy's stamps whose plans are known, with these. */
  public static Map<Long, Long> plansIn(Branch copy, Iterable<Long> stamps) {
    Map<Long, Long> plans = new TreeMap<>();
    stamps.forEach(stamp -> plans.put(stamp, in(copy, stamp).plannedAt()));
    plans.values().removeIf(plan -> plan == 0);
    return plans;
  }

  /** Where a range starts that has the stamp, and its plan if that is known. */
  Optional<Long> rangeIn(Map<Long, Long> ranges) {
    return ranges.entrySet().stream()
        .filter(range -> range.getKey() < stamp && Math.max(stamp, plannedAt) <= range.getValue())
        .map(Map.Entry::getKey)
        .min(Long::compare);
  }

  boolean wasPlannedIn(Map<Long, Long> ranges) {
    return plannedAt != 0 && rangeIn(ranges).isPresent();
  }
}
