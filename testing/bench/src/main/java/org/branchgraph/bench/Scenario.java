package org.branchgraph.bench;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.branchgraph.client.Branch;

/** A branch under load, and what this process has done to it. May be shared between threads. */
final class Scenario {
  record CrossLink(int source, int key) {}

  private final List<Branch> handles;
  private final int pieces;
  private final Collection<CrossLink> removals = new ConcurrentLinkedQueue<>();
  private final Acknowledged acknowledged = new Acknowledged();
  private final AddedLinks addedLinks = new AddedLinks();
  private final Map<Integer, Long> moved = new ConcurrentHashMap<>();
  private final Set<Long> removedLinks = ConcurrentHashMap.newKeySet();

  private long lastCommitAt = Long.MIN_VALUE;
  private long firstRefusedDue = Long.MAX_VALUE;

  /** With a handle for each client that works on the branch. */
  Scenario(List<Branch> handles) {
    this(handles, 1);
  }

  /** For a branch whose one client is split among so many generators. */
  Scenario(List<Branch> handles, int pieces) {
    this.handles = handles;
    this.pieces = pieces;
  }

  /** This process's part of a limit that is meant for the branch's client. */
  int partOf(int limit) {
    return Math.ceilDiv(limit, pieces);
  }

  Branch branch() {
    return handles.get(ThreadLocalRandom.current().nextInt(handles.size()));
  }

  Acknowledged acknowledged() {
    return acknowledged;
  }

  AddedLinks addedLinks() {
    return addedLinks;
  }

  void move(int entity, long amount) {
    moved.merge(entity, amount, Long::sum);
  }

  /** By entity, the sum of what committed transactions have added to its amount. */
  Map<Integer, Long> moved() {
    return moved;
  }

  /** Whether the basin's link is still there; if so, the caller is the one to remove it. */
  boolean claimLink(int entity, int key) {
    return removedLinks.add((long) entity << Integer.SIZE | key);
  }

  void removed(CrossLink link) {
    acknowledged.add(Acknowledged.Kind.REMOVED_LINKS, 1);
    removals.add(link);
  }

  /** The basin's links whose removal was acknowledged. */
  Collection<CrossLink> removals() {
    return removals;
  }

  /** Returns the gap so far, which no commit may ever end. */
  synchronized long refused(long due, long now) {
    firstRefusedDue = Math.min(firstRefusedDue, due);
    return now - Math.max(lastCommitAt, firstRefusedDue);
  }

  /** Returns for how long a commit was wanted here and none was acknowledged. */
  synchronized long committed(long due, long now) {
    long gap = now - Math.max(lastCommitAt, Math.min(due, firstRefusedDue));
    lastCommitAt = now;
    firstRefusedDue = Long.MAX_VALUE;
    return gap;
  }
}
