package org.branchgraph.sim.log;

import static org.branchgraph.core.runtime.Invariants.check;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.branchgraph.sim.world.SimProcess;
import org.jspecify.annotations.Nullable;

/**
 * All the replicated logs of one cluster. It is Raft with one short cut: an election happens in an
 * instant, among the members that can reach each other. It also checks that its callers keep their
 * side of the contract.
 */
public final class SimReplication {
  private record Seat(int group, String node) {}

  private record Identity(int group, Member member) {}

  /** A log lasts as long as the store that it was made beside. */
  private record Disk(Store store, Entries entries) {}

  private final Map<Seat, SimLog> open = new LinkedHashMap<>();
  private final Map<Seat, Disk> disks = new HashMap<>();
  private final Set<Identity> everHadState = new HashSet<>();
  private final Set<Identity> destroyed = new HashSet<>();
  private final Set<Seat> held = new HashSet<>();
  private final Map<String, Long> syncMillis = new HashMap<>();
  private double compactionChance = 0.01;

  /** What one process uses. */
  public Replication on(SimProcess process) {
    return (group, self, lane, machine) -> open(process, group, self, lane, machine);
  }

  /** The node that leads the group in the newest term, if any does. */
  public @Nullable String leaderOf(int group) {
    SimLog newest = null;
    for (SimLog log : open.values()) {
      if (log.group == group && log.isAlive() && log.leads()) {
        newest = newest == null || log.entries.term > newest.entries.term ? log : newest;
      }
    }
    return newest == null ? null : newest.self.getNode();
  }

  /** The groups that have a member running, each once. */
  public List<Integer> groups() {
    return open.values().stream().filter(SimLog::isAlive).map(log -> log.group).distinct().toList();
  }

  /** Makes that node's member stand for election at once. The old leader is not told. */
  public void usurp(int group, String node) {
    SimLog log = open.get(new Seat(group, node));
    if (log != null && log.isAlive()) {
      log.lane.execute(() -> log.campaign(true));
    }
  }

  /** Keeps all log traffic from one member, while its node's other traffic goes on. */
  public void hold(int group, String node) {
    held.add(new Seat(group, node));
  }

  public void releaseAll() {
    held.clear();
  }

  /** Makes all that a node's members send wait so long for its disk. */
  public void setSyncMillis(String node, long millis) {
    syncMillis.put(node, millis);
  }

  long syncMillis(String node) {
    return syncMillis.getOrDefault(node, 0L);
  }

  /** How often, per tick, a member drops its applied entries, so that laggards need snapshots. */
  public void setCompactionChance(double chance) {
    compactionChance = chance;
  }

  double compactionChance() {
    return compactionChance;
  }

  @Nullable SimLog find(int group, Member member) {
    Seat seat = new Seat(group, member.getNode());
    SimLog log = open.get(seat);
    return log != null && log.isAlive() && log.self.equals(member) && !held.contains(seat)
        ? log
        : null;
  }

  void gainedState(SimLog log) {
    check(
        everHadState.add(new Identity(log.group, log.self)),
        "a member of group " + log.group + " that lost its log returns under a new incarnation");
  }

  void erase(SimLog log) {
    disks.remove(new Seat(log.group, log.self.getNode()));
    destroyed.add(new Identity(log.group, log.self));
  }

  /** Whether another member on the log's node still has state in any of the ranges. */
  boolean isTaken(SimLog log, List<KeyRange> ranges) {
    return open.values().stream()
        .filter(other -> other != log && other.isAlive())
        .filter(other -> other.self.getNode().equals(log.self.getNode()))
        .flatMap(other -> other.ranges().stream())
        .anyMatch(taken -> ranges.stream().anyMatch(range -> overlap(range, taken)));
  }

  private static boolean overlap(KeyRange one, KeyRange other) {
    return one.column() == other.column()
        && Arrays.compareUnsigned(one.from(), other.to()) < 0
        && Arrays.compareUnsigned(other.from(), one.to()) < 0;
  }

  private SimLog open(SimProcess process, int group, Member self, Lane lane, StateMachine machine) {
    Seat seat = new Seat(group, process.self());
    check(self.getNode().equals(process.self()), "a node opens only its own members");
    SimLog earlier = open.get(seat);
    check(earlier == null || !earlier.isAlive(), "group " + group + " is opened once on a node");
    Store store = process.host().store();
    Disk disk = disks.get(seat);
    if (disk == null || disk.store() != store || disk.entries().base() == 0) {
      disk = new Disk(store, new Entries(self));
      disks.put(seat, disk);
    }
    check(disk.entries().owner.equals(self), "a log is reopened under its own incarnation");
    SimLog log = new SimLog(this, process, group, disk.entries(), lane, machine);
    open.put(seat, log);
    if (destroyed.contains(new Identity(group, self))) {
      log.silence();
    } else {
      log.start();
    }
    return log;
  }
}
