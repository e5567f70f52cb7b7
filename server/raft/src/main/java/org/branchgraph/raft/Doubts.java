package org.branchgraph.raft;

import java.util.Collections;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The groups whose logs may be old, since the folder's seal was found broken. Thread-safe. */
final class Doubts {
  private static final Logger LOG = LoggerFactory.getLogger(Doubts.class);

  private final Set<Integer> doubted = ConcurrentHashMap.newKeySet();

  private volatile boolean certain;

  void raise(Set<Integer> groups, boolean writesAreLost) {
    certain = writesAreLost;
    LOG.warn(
        "Each replica waits for enough peers to rule out that this folder is old. If they are gone"
            + " for good and the folder is current, delete data/log/seal-* and start again");
    doubted.addAll(groups);
  }

  void add(int group) {
    doubted.add(group);
  }

  /** Whether the folder is known to be old, and not just suspected. */
  boolean areCertain() {
    return certain;
  }

  boolean include(int group) {
    return doubted.contains(group);
  }

  boolean includeAny(Set<Integer> groups) {
    return !Collections.disjoint(doubted, groups);
  }

  boolean isEmpty() {
    return doubted.isEmpty();
  }

  void clear(int group) {
    doubted.remove(group);
  }

  void clearAllBut(Set<Integer> groups) {
    doubted.retainAll(groups);
  }
}
