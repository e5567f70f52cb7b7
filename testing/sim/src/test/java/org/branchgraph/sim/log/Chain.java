package org.branchgraph.sim.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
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
import org.branchgraph.raft.RaftLog;
import org.branchgraph.raft.consensus.Raft;
import org.branchgraph.sim.world.SimProcess;
import org.branchgraph.sim.world.SimStore;

/** Hashes the entries that it applies. While it leads, it proposes random ones, and reads. */
final class Chain implements StateMachine {
  private static final byte[] KEY = KeyRange.ofGroup(Group.ID).from();

  /** Enough for two fragments. */
  private static final int LARGE_BYTES = 300 << 10;

  final Member self;
  final Lane lane;
  final ReplicatedLog log;
  private final Group group;
  private final Store store;
  private final Queue<Long> proposed = new ArrayDeque<>();
  long term;
  boolean restoring;
  int restores;

  Chain(Group group, Member self, SimProcess process, Runnable outdated) {
    this.group = group;
    this.self = self;
    store = process.host().store();
    lane = process.newLane();
    Replication replication = group.replication.on(process, outdated);
    log = replication.open(Group.ID, self, lane, this);
    replication.noteAllOpen();
    lane.every(40, this::propose);
    lane.every(70, this::read);
  }

  static void save(Store store, long index, long hash) {
    Batch batch = new Batch();
    batch.put(Column.META, KEY, ByteBuffer.allocate(16).putLong(index).putLong(hash).array());
    store.write(batch);
  }

  static long flushedIndex(SimStore store) {
    return ByteBuffer.wrap(store.getFlushed(Column.META, KEY)).getLong();
  }

  void reconfigure(Member member) {
    if (!log.members().contains(member)) {
      admit(member);
    } else if (log.members().size() > 3) {
      log.remove(member);
    } else {
      log.transferLeadership(member);
    }
  }

  /** Half of the time, in place of any voter. */
  void admit(Member member) {
    if (group.world.chance(0.5)) {
      log.add(member);
    } else {
      log.beginReplacing(group.world.pick(log.members()), member);
    }
  }

  Raft raft() {
    return ((RaftLog) log).consensus();
  }

  private void propose() {
    if (term != 0 && !group.quiet && proposed.size() < ReplicatedLog.PROPOSALS_IN_FLIGHT_MAX) {
      long value = lane.random().nextLong();
      propose(value, value % 300 == 0 ? LARGE_BYTES : Long.BYTES);
    }
  }

  void propose(long value, int bytes) {
    proposed.add(value);
    log.propose(term, Arrays.copyOf(Longs.toByteArray(value), bytes));
  }

  private void read() {
    long acknowledged = group.appliedIndex;
    if (term != 0 && !group.quiet) {
      log.confirmLead()
          .onDone(
              proof -> {
                if (proof.failure() == null) {
                  assertThat(appliedIndex()).as("a read").isGreaterThanOrEqualTo(acknowledged);
                }
              });
    }
  }

  private long field(int offset) {
    byte[] state = store.get(Column.META, KEY);
    return state == null ? 0 : ByteBuffer.wrap(state).getLong(offset);
  }

  @Override
  public long appliedIndex() {
    return field(0);
  }

  @Override
  public List<Member> founders() {
    return group.founders;
  }

  @Override
  public void apply(long index, ByteString bytes) {
    byte[] entry = bytes.toByteArray();
    assertThat(restoring).isFalse();
    assertThat(index).isGreaterThan(appliedIndex());
    if (term != 0) {
      assertThat(Longs.fromByteArray(entry)).isEqualTo(proposed.poll());
      group.appliedIndex = Math.max(group.appliedIndex, index);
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
    return List.of(KeyRange.ofGroup(Group.ID));
  }

  @Override
  public void restoring() {
    assertThat(term).isZero();
    restoring = true;
  }

  @Override
  public void restored() {
    restoring = false;
    restores++;
    assertThat(field(8)).isEqualTo(group.hashAt.getOrDefault(appliedIndex(), 0L));
  }
}
