package org.branchgraph.torture.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.branchgraph.torture.check.Event.Level;
import org.branchgraph.torture.check.Event.Outcome;
import org.branchgraph.torture.check.Event.Read;
import org.branchgraph.torture.check.Event.Txn;

/**
 * Looks for a cycle of dependencies among one branch's committed transactions. A writer follows the
 * cell's previous writer. A strong reader follows the writer of what it read, and precedes the next
 * one. Weak transactions count with their writes only.
 */
final class Cycles {
  private record Edge(long from, String why) {}

  private final Map<Long, List<Edge>> incoming = new HashMap<>();
  private final Map<Long, List<Long>> outgoing = new HashMap<>();

  private Cycles() {}

  static void check(History history, Model model, Tally tally) {
    Map<String, List<Txn>> readers =
        history
            .all(Txn.class)
            .filter(txn -> txn.level() == Level.STRONG && txn.outcome() == Outcome.COMMITTED)
            .collect(Collectors.groupingBy(Txn::branch));
    readers.forEach(
        (branch, txns) -> {
          var graph = new Cycles();
          model.cellsOf(branch).forEach(graph::addWriteOrder);
          for (Txn txn : txns) {
            txn.snapshotReads().forEach(read -> graph.addRead(txn, read, model));
            tally.count(Promise.SERIALIZABILITY);
          }
          graph
              .findCycle()
              .ifPresent(
                  cycle -> tally.fail(Promise.SERIALIZABILITY, "on " + branch + ", " + cycle));
        });
  }

  private void addWriteOrder(Model.Versions versions) {
    List<Txn> writers = versions.writers();
    for (int i = 1; i < writers.size(); i++) {
      add(writers.get(i - 1), writers.get(i), "was overwritten by");
    }
  }

  private void addRead(Txn reader, Read read, Model model) {
    Model.Versions versions = model.versions(reader.branch(), read.cell());
    int next = versions.countUpTo(reader.snapshot());
    if (next > 0) {
      add(versions.writers().get(next - 1), reader, "wrote " + read.cell() + ", read by");
    }
    if (next < versions.writers().size() && versions.value(next) == read.value()) {
      next++; // The branch's first write removes what it never had.
    }
    if (next < versions.writers().size()) {
      add(reader, versions.writers().get(next), "read " + read.cell() + " before");
    }
  }

  private void add(Txn from, Txn to, String why) {
    if (from.id() != to.id()) {
      incoming.computeIfAbsent(to.id(), id -> new ArrayList<>()).add(new Edge(from.id(), why));
      outgoing.computeIfAbsent(from.id(), id -> new ArrayList<>()).add(to.id());
    }
  }

  /** Takes away transactions that follow no other. Any that remain lie on or after a cycle. */
  private Optional<String> findCycle() {
    Map<Long, Integer> waiting = new HashMap<>();
    incoming.forEach((txn, edges) -> waiting.put(txn, edges.size()));
    Deque<Long> free = new ArrayDeque<>();
    outgoing.keySet().stream().filter(txn -> !waiting.containsKey(txn)).forEach(free::add);
    while (!free.isEmpty()) {
      for (long next : outgoing.getOrDefault(free.pop(), List.of())) {
        if (waiting.computeIfPresent(next, (txn, count) -> count == 1 ? null : count - 1) == null) {
          free.add(next);
        }
      }
    }
    return waiting.keySet().stream().min(Long::compare).map(txn -> walkBack(txn, waiting.keySet()));
  }

  private String walkBack(long start, Set<Long> remaining) {
    Set<Long> seen = new HashSet<>();
    long onCycle = start;
    while (seen.add(onCycle)) {
      onCycle = edgeInto(onCycle, remaining).from;
    }
    Deque<String> steps = new ArrayDeque<>(List.of(Long.toString(onCycle)));
    long txn = onCycle;
    do {
      Edge edge = edgeInto(txn, remaining);
      steps.addFirst(edge.from + " " + edge.why);
      txn = edge.from;
    } while (txn != onCycle);
    return String.join(" ", steps);
  }

  private Edge edgeInto(long txn, Set<Long> remaining) {
    return incoming.getOrDefault(txn, List.of()).stream()
        .filter(edge -> remaining.contains(edge.from))
        .findFirst()
        .orElseThrow();
  }
}
