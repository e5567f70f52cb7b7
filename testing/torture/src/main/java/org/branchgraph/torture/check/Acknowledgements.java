package org.branchgraph.torture.check;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.branchgraph.torture.check.Event.Txn;

/** The highest stamp that had been acknowledged by a given time, within groups of commits. */
final class Acknowledgements {
  private final Map<String, NavigableMap<Long, Long>> highestByTime = new HashMap<>();
  private final Function<Txn, List<String>> groupsOf;

  private Acknowledgements(History history, Function<Txn, List<String>> groupsOf) {
    this.groupsOf = groupsOf;
    history
        .all(Txn.class)
        .filter(Txn::wrote)
        .sorted(Comparator.comparingLong(Txn::ended))
        .forEach(
            txn -> {
              for (String group : groupsOf.apply(txn)) {
                if (txn.stamp() > highestBefore(group, Long.MAX_VALUE)) {
                  highestByTime
                      .computeIfAbsent(group, first -> new TreeMap<>())
                      .put(txn.ended(), txn.stamp());
                }
              }
            });
  }

  static Acknowledgements ofEachBranch(History history) {
    return new Acknowledgements(history, txn -> List.of(txn.branch()));
  }

  static Acknowledgements ofEachClient(History history) {
    return new Acknowledgements(history, txn -> List.of(txn.client() + "\n" + txn.branch()));
  }

  static Acknowledgements ofEachCell(History history) {
    return new Acknowledgements(
        history,
        txn -> txn.writes().stream().map(write -> write.cell() + "\n" + txn.branch()).toList());
  }

  /** In the transaction's own groups, when it began. */
  long highestBefore(Txn txn) {
    return groupsOf.apply(txn).stream()
        .mapToLong(group -> highestBefore(group, txn.began()))
        .reduce(0, Math::max);
  }

  long highestBefore(String group, long time) {
    var entry = highestByTime.getOrDefault(group, Collections.emptyNavigableMap()).lowerEntry(time);
    return entry == null ? 0 : entry.getValue();
  }
}
