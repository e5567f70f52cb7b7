package org.branchgraph.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;

/** A state machine that stores every entry, and checks the order in which the log calls it. */
final class RecordingMachine implements StateMachine {
  private final int group;
  private final Store store;
  private final List<Member> founders;
  private final Queue<byte[]> proposed = new ArrayDeque<>();
  private boolean restoring;
  ReplicatedLog log;
  volatile long applied;
  volatile long count;
  volatile long term;
  volatile int restores;

  /** The positions that its rows lie in. */
  volatile KeyRange rows;

  RecordingMachine(int group, Store store, List<Member> founders) {
    this.group = group;
    this.store = store;
    this.founders = founders;
    rows = KeyRange.ofPositions(Column.GRAPH, (long) group << 32, (group + 1L) << 32);
    load();
  }

  void found() {
    applied = Replication.FOUNDING_INDEX;
    save(new Batch());
    store.flush();
  }

  /** On the lane. Returns false if it does not lead, or has too many proposals in flight. */
  boolean propose(byte[] entry) {
    if (term == 0 || proposed.size() >= ReplicatedLog.PROPOSALS_IN_FLIGHT_MAX) {
      return false;
    }
    proposed.add(entry);
    log.propose(term, entry);
    return true;
  }

  /** The hash of each stored entry, in order. */
  List<Integer> contents() {
    List<Integer> hashes = new ArrayList<>();
    try (Cursor cursor = store.scan(rows)) {
      for (; cursor.valid(); cursor.next()) {
        hashes.add(Arrays.hashCode(cursor.value()));
      }
    }
    return hashes;
  }

  @Override
  public long appliedIndex() {
    return applied;
  }

  @Override
  public List<Member> founders() {
    return founders;
  }

  @Override
  public void apply(long index, ByteString bytes) {
    byte[] entry = bytes.toByteArray();
    assertThat(restoring).isFalse();
    assertThat(index).isGreaterThan(applied);
    if (term != 0) {
      assertThat(Arrays.equals(entry, proposed.poll())).as("applied what it proposed").isTrue();
    }
    Batch batch = new Batch();
    batch.put(Column.GRAPH, Longs.toByteArray(((long) group << 32) + count), entry);
    applied = index;
    save(batch, count + 1);
  }

  @Override
  public void lead(long newTerm) {
    assertThat(term).as("follows between terms").isZero();
    term = newTerm;
  }

  @Override
  public void follow(String leader) {
    term = 0;
    proposed.clear();
  }

  @Override
  public List<KeyRange> ranges() {
    return List.of(KeyRange.ofGroup(group), rows);
  }

  @Override
  public void restoring() {
    restoring = true;
  }

  @Override
  public void restored() {
    restoring = false;
    load();
    restores++;
  }

  private void save(Batch batch) {
    save(batch, count);
  }

  private void save(Batch batch, long newCount) {
    byte[] state = ByteBuffer.allocate(16).putLong(applied).putLong(newCount).array();
    batch.put(Column.META, KeyRange.ofGroup(group).from(), state);
    store.write(batch);
    count = newCount;
  }

  private void load() {
    byte[] state = store.get(Column.META, KeyRange.ofGroup(group).from());
    ByteBuffer in = ByteBuffer.wrap(state == null ? new byte[16] : state);
    applied = in.getLong();
    count = in.getLong();
  }
}
