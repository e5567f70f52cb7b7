package org.branchgraph.sim.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.world.Host;
import org.branchgraph.sim.world.SimProcess;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** One group alone, under far more faults and changes of members than a cluster would see. */
class SimReplicationTest {
  private static final int GROUP = 7;
  private static final byte[] KEY = KeyRange.ofGroup(GROUP).from();

  @Test
  void membersApplyTheSameEntriesThroughFaultsAndChangesOfMembers() {
    Seeds.run(100, world -> new Group(world).exercise());
  }

  @Test
  void theSameSeedGivesTheSameTrace() {
    long trace = World.run(1, world -> new Group(world).exercise());
    assertThat(World.run(1, world -> new Group(world).exercise())).isEqualTo(trace);
    assertThat(World.run(2, world -> new Group(world).exercise())).isNotEqualTo(trace);
  }

  private static final class Group {
    final World world;
    final SimReplication replication;
    final List<Host> hosts = new ArrayList<>();
    final List<Member> members = new ArrayList<>();
    final Map<String, Chain> chains = new HashMap<>();
    final Map<Long, Long> hashAt = new HashMap<>();

    Group(World world) {
      this.world = world;
      replication = new SimReplication(world);
      replication.setCheckpointMillisMax(4000);
      for (int i = 0; i < 5; i++) {
        hosts.add(world.newHost("n" + i));
        members.add(Member.newBuilder().setNode("n" + i).build());
      }
      for (Host founder : hosts.subList(0, 3)) {
        save(founder.store(), Replication.FOUNDING_INDEX, 0);
        founder.store().flush();
      }
      hosts.forEach(this::boot);
    }

    void boot(Host host) {
      if (!host.isUp()) {
        chains.put(host.address(), new Chain(this, host.boot()));
      }
    }

    void exercise() {
      for (int step = 0; step < 60; step++) {
        disturb(hosts.get(world.random().nextInt(5)), members.get(world.random().nextInt(5)));
        world.sleep(world.random().nextLong(800));
      }
      world.network().heal();
      hosts.forEach(this::boot);
      long reached = hashAt.keySet().stream().max(Long::compare).orElse(0L);
      world.await("every voter to move on", 20_000, () -> votersArePast(reached + 20));
    }

    boolean votersArePast(long index) {
      Chain leader = chains.get(replication.leaderOf(GROUP));
      return leader != null
          && leader.log.members().stream()
              .allMatch(voter -> chains.get(voter.getNode()).appliedIndex() > index);
    }

    void disturb(Host host, Member member) {
      Chain leader = chains.get(replication.leaderOf(GROUP));
      switch (world.random().nextInt(12)) {
        case 0 -> host.crash();
        case 1, 2 -> hosts.forEach(this::boot);
        case 3 -> world.network().cut(host.address(), member.getNode());
        case 4 -> world.network().setLoss(0.2);
        case 5 -> world.network().setDelay(0.2, 1500);
        case 6 -> world.network().heal();
        case 7 -> replication.usurp(GROUP, host.address());
        default -> {
          if (leader != null) {
            leader.lane.execute(() -> leader.reconfigure(member));
          }
        }
      }
    }
  }

  private static void save(Store store, long index, long hash) {
    Batch batch = new Batch();
    batch.put(Column.META, KEY, ByteBuffer.allocate(16).putLong(index).putLong(hash).array());
    store.write(batch);
  }

  /** Hashes the entries that it applies, and proposes random ones while it leads. */
  private static final class Chain implements StateMachine {
    final Group group;
    final Store store;
    final Lane lane;
    final ReplicatedLog log;
    final Queue<Long> proposed = new ArrayDeque<>();
    long term;

    Chain(Group group, SimProcess process) {
      this.group = group;
      store = process.host().store();
      lane = process.newLane();
      Member self = Member.newBuilder().setNode(process.host().address()).build();
      log = group.replication.on(process, () -> {}).open(GROUP, self, lane, this);
      lane.every(40, this::propose);
    }

    void propose() {
      if (term != 0 && proposed.size() < ReplicatedLog.PROPOSALS_IN_FLIGHT_MAX) {
        long value = lane.random().nextLong();
        proposed.add(value);
        log.propose(term, Longs.toByteArray(value));
      }
    }

    void reconfigure(Member member) {
      if (!log.members().contains(member)) {
        log.add(member);
      } else if (log.members().size() > 3) {
        log.remove(member);
      } else {
        log.transferLeadership(member);
      }
    }

    long field(int offset) {
      byte[] state = store.get(Column.META, KEY);
      return state == null ? 0 : ByteBuffer.wrap(state).getLong(offset);
    }

    @Override
    public long appliedIndex() {
      return field(0);
    }

    @Override
    public List<Member> founders() {
      return group.members.subList(0, 3);
    }

    @Override
    public void apply(long index, byte[] entry) {
      assertThat(index).isGreaterThan(appliedIndex());
      if (term != 0) {
        assertThat(Longs.fromByteArray(entry)).isEqualTo(proposed.poll());
      }
      long hash = field(8) * 31 + Longs.fromByteArray(entry);
      assertThat(group.hashAt.computeIfAbsent(index, unused -> hash)).isEqualTo(hash);
      save(store, index, hash);
    }

    @Override
    public void lead(long newTerm) {
      assertThat(term).isZero();
      term = newTerm;
    }

    @Override
    public void follow(String leader) {
      term = 0;
      proposed.clear();
    }

    @Override
    public List<KeyRange> ranges() {
      return List.of(KeyRange.ofGroup(GROUP));
    }

    @Override
    public void restoring() {
      assertThat(term).isZero();
    }

    @Override
    public void restored() {
      assertThat(field(8)).isEqualTo(group.hashAt.getOrDefault(appliedIndex(), 0L));
    }
  }
}
