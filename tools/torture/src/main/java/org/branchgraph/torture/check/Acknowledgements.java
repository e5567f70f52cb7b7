package org.branchgraph.torture.check;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.branchgraph.torture.check.Event.Txn;

/** The highest stamp that had been acknowledged by a given time, within groups of commits. */
final class Acknowledgements {
  private final Map<String, NavigableMap<Long, Long>> highestByTime = new HashMap<>();
  private final Function<Txn, String> groupOf;

  private Acknowledgements(History history, Function<Txn, String> groupOf) {
    this.groupOf = groupOf;
    history
        .all(Txn.class)
        .filter(Txn::wrote)
        .sorted(Comparator.comparingLong(Txn::ended))
        .forEach(
            txn -> {
              String group = groupOf.apply(txn);
              if (txn.stamp() > highestBefore(group, Long.MAX_VALUE)) {
                highestByTime
                    .computeIfAbsent(group, first -> new TreeMap<>())
                    .put(txn.ended(), txn.stamp());
              }
            });
  }

  static Acknowledgements ofEachBranch(History history) {
    return new Acknowledgements(history, Txn::branch);
  }

  static Acknowledgements ofEachClient(History history) {
    return new Acknowledgements(history, txn -> txn.client() + "\n" + txn.branch());
  }

  /** In the transaction's own group, when it began. */
  long highestBefore(Txn txn) {
    return highestBefore(groupOf.apply(txn), txn.began());
  }

  long highestBefore(String group, long time) {
    var entry = highestByTime.getOrDefault(group, Collections.emptyNavigableMap()).lowerEntry(time);
    return entry == null ? 0 : entry.getValue();
  }
}
