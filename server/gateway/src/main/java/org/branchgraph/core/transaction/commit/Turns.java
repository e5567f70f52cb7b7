package org.branchgraph.core.transaction.commit;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/** A queue in which users take turns, however many places in it each has. */
final class Turns<T> {
  private final SequencedMap<String, Queue<T>> byUser = new LinkedHashMap<>();

  void add(String user, T waiter) {
    byUser.computeIfAbsent(user, unused -> new ArrayDeque<>()).add(waiter);
  }

  int size() {
    return byUser.values().stream().mapToInt(Queue::size).sum();
  }

  boolean isEmpty() {
    return byUser.isEmpty();
  }

  /** Removes the first waiter of the user whose turn it is. There must be one. */
  T next() {
    Map.Entry<String, Queue<T>> user = byUser.pollFirstEntry();
    T first = user.getValue().remove();
    if (!user.getValue().isEmpty()) {
      byUser.put(user.getKey(), user.getValue());
    }
    return first;
  }

  void remove(String user, T waiter) {
    Queue<T> own = byUser.get(user);
    if (own != null && own.remove(waiter) && own.isEmpty()) {
      byUser.remove(user);
    }
  }
}
