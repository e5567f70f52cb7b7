package org.branchgraph.sim.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Replication;
import org.branchgraph.sim.world.Host;
import org.branchgraph.sim.world.World;

/** One group of {@link Chain}s on five hosts, of which the first three found it. */
final class Group {
  static final int ID = 7;

  final World world;
  final SimReplication replication;
  final List<Host> hosts = new ArrayList<>();
  final List<Member> founders;
  final Map<Long, Long> hashAt = new HashMap<>();

  /** The hosts whose disks have proved old. They are down. */
  final List<Host> outdated = new ArrayList<>();

  /** The highest that a leader has applied of its own entries. */
  long appliedIndex;

  /** While it is, the chains neither propose nor read unasked. */
  boolean quiet;

  private final Map<String, Chain> chains = new HashMap<>();

  Group(World world) {
    this.world = world;
    replication = new SimReplication(world);
    replication.setCheckpointMillisMax(4000);
    for (int i = 0; i < 5; i++) {
      hosts.add(world.newHost("n" + i));
    }
    founders = hosts.subList(0, 3).stream().map(Group::memberOn).toList();
    for (Host founder : hosts.subList(0, 3)) {
      Chain.save(founder.store(), Replication.FOUNDING_INDEX, 0);
      founder.store().flush();
    }
    hosts.forEach(this::boot);
  }

  static Member memberOn(Host host) {
    return Member.newBuilder().setNode(host.address()).build();
  }

  void boot(Host host) {
    if (!host.isUp()) {
      Runnable setAside =
          () -> {
            host.crash();
            outdated.add(host);
          };
      chains.put(host.address(), new Chain(this, memberOn(host), host.boot(), setAside));
    }
  }

  Chain on(Host host) {
    return chains.get(host.address());
  }

  /** Null if there is none. */
  Chain leader() {
    return chains.get(replication.leaderOf(ID));
  }

  /** The founders that do not lead. */
  List<Host> followers() {
    Host leader = hostOf(leader().self);
    return hosts.subList(0, 3).stream().filter(host -> host != leader).toList();
  }

  /** Brings one fault or change of members after another, and leaves the last ones in force. */
  void storm() {
    for (int step = 0; step < 60; step++) {
      disturb(world.pick(hosts), world.pick(hosts));
      world.sleep(world.random().nextLong(world.chance(0.7) ? 800 : 5));
    }
  }

  /** For so long, asks the leader to add and remove voters, but to keep at least so many. */
  void changeVoters(int fewest, long millis) {
    for (long end = world.millis() + millis; world.millis() < end; ) {
      Chain leader = leader();
      Member member = memberOn(world.pick(hosts));
      if (leader != null) {
        leader.lane.execute(
            () -> {
              if (!leader.log.members().contains(member)) {
                leader.admit(member);
              } else if (leader.log.members().size() > fewest) {
                leader.log.remove(member);
              }
            });
      }
      world.sleep(Math.min(end - world.millis(), world.random().nextLong(300)));
    }
  }

  /** Ends the faults of these hosts, and of the wires between them. */
  void heal(List<Host> healed) {
    world.network().setLoss(0);
    world.network().setDelay(0, 0);
    for (Host host : healed) {
      host.setDiskMillis(0);
      host.setDiskStuck(false);
      boot(host);
      healed.forEach(other -> world.network().mend(host.address(), other.address()));
    }
  }

  /** Waits for 20 more entries. */
  void demandProgress(long millis) {
    long reached = appliedIndex;
    world.await("commits", millis, () -> appliedIndex > reached + 20);
  }

  private void disturb(Host any, Host other) {
    Chain leader = leader();
    Host host = leader == null || world.chance(0.7) ? any : hostOf(leader.self);
    switch (world.random().nextInt(16)) {
      case 0 -> host.crash();
      case 1, 2 -> hosts.forEach(this::boot);
      case 3 -> world.network().cut(host.address(), other.address());
      case 4 -> world.network().setLoss(0.2);
      case 5 -> world.network().setDelay(0.2, 1500);
      case 6 -> world.network().heal();
      case 7 -> replication.usurp(ID, any.address());
      case 8 -> host.setDiskMillis(world.pick(List.of(5L, 100L, 600L)));
      case 9 -> host.setDiskStuck(true);
      case 10 -> heal(hosts);
      case 11 -> {
        List<Host> struck = hosts.stream().filter(unused -> world.chance(0.7)).toList();
        struck.forEach(Host::crash);
        struck.forEach(this::boot);
      }
      default -> {
        if (leader != null) {
          leader.lane.execute(() -> leader.reconfigure(memberOn(other)));
        }
      }
    }
  }

  Host hostOf(Member member) {
    return hosts.stream().filter(host -> memberOn(host).equals(member)).findFirst().orElseThrow();
  }
}
