package org.branchgraph.raft;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.raft.format.Envelope;

/**
 * Runs the members of one lane. Whatever they do in one turn of the lane shares one packet to each
 * peer, and whatever they write while a sync is under way shares the next.
 */
final class Driver {
  static final long TICK_MILLIS = 125;
  static final int TICKS_PER_SECOND = 8;
  private static final int TICKS_PER_HEARTBEAT = 2;

  private final Lane lane;
  private final Host host;
  private final Post post;
  private final Set<GroupMember> members = new LinkedHashSet<>();
  private final Set<GroupMember> awake = new LinkedHashSet<>();
  private final Set<GroupMember> unsynced = new LinkedHashSet<>();
  private final Runnable turn;
  private final Runnable tick;
  private boolean turnDue;
  private boolean syncing;
  private long ticks;

  Driver(Lane lane, Host host, Wires wires) {
    this.lane = lane;
    this.host = host;
    post = new Post(wires);
    turn = host.alarm().guard(this::turn);
    tick = host.alarm().guard(this::tick);
    // On the beat of the shards' idle entries, and of the node's other lanes.
    ticks = Math.floorDiv(lane.nanos(), TICK_MILLIS * 1_000_000);
    lane.onMultipleOf(TICK_MILLIS, tick);
  }

  Lane lane() {
    return lane;
  }

  void add(GroupMember member) {
    members.add(member);
    wake(member);
  }

  void remove(GroupMember member) {
    members.remove(member);
  }

  List<GroupMember> members() {
    return List.copyOf(members);
  }

  /** Has the member advance before the lane next rests. */
  void wake(GroupMember member) {
    awake.add(member);
    turnSoon();
  }

  void send(String node, Envelope envelope, boolean urgent) {
    if (!host.alarm().silenced()) {
      post.add(node, envelope, urgent);
      turnSoon();
    }
  }

  /** Any thread may call. */
  void execute(Runnable task) {
    lane.execute(host.alarm().guard(task));
  }

  private void turnSoon() {
    if (!turnDue) {
      turnDue = true;
      lane.execute(turn);
    }
  }

  private void turn() {
    List<GroupMember> due = List.copyOf(awake);
    awake.clear();
    for (GroupMember member : due) {
      member.replicate();
      if (member.needsSync()) {
        unsynced.add(member);
      }
    }
    // Before applying, which takes longest, so that the disk and the peers work meanwhile.
    sync();
    post.flush(false);
    turnDue = false;
    due.forEach(GroupMember::apply);
    if (!awake.isEmpty()) {
      turnSoon();
    }
  }

  private void sync() {
    if (syncing || unsynced.isEmpty()) {
      return;
    }
    List<GroupMember> batch = List.copyOf(unsynced);
    unsynced.clear();
    long last = batch.stream().mapToLong(GroupMember::beginSync).reduce(0, Math::max);
    syncing = true;
    Runnable synced =
        () -> {
          syncing = false;
          batch.forEach(GroupMember::endSync);
          turnSoon();
        };
    host.syncs()
        .start(lane, () -> host.wal().sync(last))
        .onDone(done -> host.alarm().guard(synced).run());
  }

  private void tick() {
    lane.onMultipleOf(TICK_MILLIS, tick);
    boolean heartbeat = ++ticks % TICKS_PER_HEARTBEAT == 0;
    for (GroupMember member : members()) {
      member.tick(heartbeat, ticks % TICKS_PER_SECOND == 0);
    }
    post.flush(heartbeat);
  }
}
