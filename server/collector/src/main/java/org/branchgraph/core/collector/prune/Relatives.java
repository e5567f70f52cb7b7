package org.branchgraph.core.collector.prune;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The branches that may have an entity of one layer without having forked it from there, since
 * merges and syncs carry entities in any direction. Immutable.
 */
final class Relatives {
  /**
   * A branch that has exchanged entities with others.
   *
   * @param bornAt when its line left a branch that is no fork; 0 if it is such a one
   * @param until the last time that it did
   */
  record Relative(int layer, long bornAt, long until) {}

  /** For each birth, the last exchange of any branch that is as old or older. */
  private final NavigableMap<Long, Long> lastExchange = new TreeMap<>();

  Relatives(Stream<Relative> relatives) {
    relatives.forEach(each -> lastExchange.merge(each.bornAt(), each.until(), Math::max));
    long last = 0;
    for (Map.Entry<Long, Long> entry : lastExchange.entrySet()) {
      last = Math.max(last, entry.getValue());
      entry.setValue(last);
    }
  }

  /** Whether any may have an entity that the layer had from one stamp until another. */
  boolean mayShare(long since, long sweptAt) {
    Map.Entry<Long, Long> older = lastExchange.lowerEntry(sweptAt);
    return older != null && older.getValue() >= since;
  }

  /** Changes when the oldest one goes. */
  long oldest() {
    return lastExchange.isEmpty() ? Long.MAX_VALUE : lastExchange.firstKey();
  }
}
