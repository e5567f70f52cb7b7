package org.branchgraph.raft;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;

/**
 * Which of a node's members wait for every voter, since the folder's seal was broken at the start,
 * and which voters an operator has given up. Thread-safe.
 *
 * <p>The operator's word is not stored. It gives up what the lost node held at that time. Stored,
 * it could come back with a snapshot after that node had returned and taken further commits.
 */
final class SuspectMembers {
  private final Set<Integer> groups = ConcurrentHashMap.newKeySet();

  /** By node, the groups that go on without it. */
  private final Map<String, IntPredicate> lostNodes = new ConcurrentHashMap<>();

  /** An old folder may have forgotten even that it had a member, so each that opens is doubted. */
  private volatile boolean coversNewMembers;

  private volatile boolean logsAreWhole;

  /**
   * @param wholeLogs if so, only the node's copy of the catalog has to catch up
   */
  void raise(boolean wholeLogs) {
    logsAreWhole = wholeLogs;
    coversNewMembers = true;
  }

  void noteOpened(int group) {
    if (coversNewMembers && !logsAreWhole) {
      groups.add(group);
    }
  }

  /** A current catalog expects no other member here, so any later one has no past. */
  void noteAllOpen() {
    coversNewMembers = false;
  }

  boolean include(int group) {
    return groups.contains(group);
  }

  void clear(int group) {
    groups.remove(group);
  }

  boolean areOver() {
    return !coversNewMembers && groups.isEmpty();
  }

  void declareLost(String node, IntPredicate forGroups) {
    lostNodes.merge(node, forGroups, IntPredicate::or);
  }

  boolean isLost(String node, int group) {
    return lostNodes.getOrDefault(node, any -> false).test(group);
  }
}
