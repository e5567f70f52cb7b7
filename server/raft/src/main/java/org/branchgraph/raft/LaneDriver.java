package org.branchgraph.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.raft.consensus.RaftLeader;
import org.branchgraph.raft.format.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * Runs the members of one lane. Whatever they do in one turn of the lane shares one packet to each
 * peer, and whatever they write while a sync is under way shares the next.
 */
final class LaneDriver {
  static final long TICK_MILLIS = 125;
  static final int TICKS_PER_SECOND = 8;
  private static final long HEARTBEAT_MILLIS = 2 * TICK_MILLIS;
  private static final int HEARTBEATS_PER_SECOND = TICKS_PER_SECOND / 2;

  /** A follower that no majority needs takes a packet, a sync and an answer for each. */
  private static final long CATCH_UP_MILLIS = 2 * HEARTBEAT_MILLIS;

  /** More would have a process that was paused stand for election before it reads its sockets. */
  private static final int MISSED_TICKS_MAX = 5;

  private static final long OVERDUE_NANOS = 3 * TICK_MILLIS * 1_000_000;

  /** A lane that is further behind does well to lose its leaderships. */
  private static final long BACKLOG_NANOS_MAX = 5_000_000_000L;

  private static final long LATE_MILLIS = 20;

  /** Of 32. */
  private static final int LATE_HEARTBEATS_MAX = 3;

  private static final long STORE_POLL_MILLIS = 2;

  private record Echo(String node, Envelope envelope) {}

  private final Lane lane;
  private final Queue<Echo> echoes = new ConcurrentLinkedQueue<>();
  private final MemberHost host;
  private final Post post;
  private final Wires wires;
  private final Cohorts cohorts;
  private final Lateness lateness = new Lateness();
  private final Map<String, FailureDetector> detectors = new HashMap<>();
  private final Map<Integer, GroupMember> members = new LinkedHashMap<>();

  /** Those that are not quiesced. */
  private final Set<GroupMember> ticking = new LinkedHashSet<>();

  private final Set<GroupMember> awake = new LinkedHashSet<>();
  private final Set<GroupMember> unsynced = new LinkedHashSet<>();
  private final Runnable turn;
  private final Runnable turnAfterSync = this::turnSoon;
  private final Runnable heartbeat;
  private final Runnable tickBetween;
  private boolean tickBetweenDue;
  private boolean turnDue;
  private boolean heartbeatDue;
  private @Nullable LogSync syncing;
  private boolean storePollDue;
  private long heartbeats;
  private long catchUpPeriod;
  private boolean putsOffCatchUp;

  /** A bit for each of the last heartbeats. */
  private int lateHeartbeats;

  private long heartbeatNanos;
  private long signOfLifeNanos;

  LaneDriver(Lane lane, MemberHost host, Wires wires) {
    this.lane = lane;
    this.host = host;
    this.wires = wires;
    post = new Post(wires);
    turn = host.alarm().guard(this::turn);
    cohorts = new Cohorts(lane, host.ceiling(), members::get);
    heartbeat = host.alarm().guard(this::heartbeat);
    tickBetween = host.alarm().guard(this::tickBetween);
    // On the beat of the shards' idle entries, and of the node's other lanes.
    heartbeats = Math.floorDiv(lane.nanos(), HEARTBEAT_MILLIS * 1_000_000);
    lane.onMultipleOf(HEARTBEAT_MILLIS, heartbeat);
    heartbeatNanos = lane.nanos();
    signOfLifeNanos = heartbeatNanos;
    lane.beforeEachTurn(host.alarm().guard(this::giveSignOfLife));
  }

  /** How many ticks a quiesced member has missed. */
  static int ticksSince(Lane lane, long nanos) {
    long tick = TICK_MILLIS * 1_000_000;
    return Math.clamp(
        Math.floorDiv(lane.nanos(), tick) - Math.floorDiv(nanos, tick), 0, MISSED_TICKS_MAX);
  }

  Lateness lateness() {
    return lateness;
  }

  /** False for a lane that often stalls or has a backlog, and so would make a poor leader. */
  boolean isSteady() {
    return Integer.bitCount(lateHeartbeats) <= LATE_HEARTBEATS_MAX;
  }

  FailureDetector detectorOf(String node) {
    return detectors.computeIfAbsent(node, peer -> new FailureDetector(lane, peer));
  }

  Cohorts cohorts() {
    return cohorts;
  }

  Lane lane() {
    return lane;
  }

  void add(GroupMember member) {
    members.put(member.group(), member);
    resume(member);
  }

  void quiesce(GroupMember member) {
    ticking.remove(member);
  }

  void resume(GroupMember member) {
    ticking.add(member);
    scheduleTickBetween();
    wake(member);
  }

  void remove(GroupMember member) {
    members.remove(member.group(), member);
    ticking.remove(member);
  }

  List<GroupMember> members() {
    return List.copyOf(members.values());
  }

  /** Has the member advance before the lane is next idle. */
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

  /** Answers a probe ahead of the lane's backlog, which is no silence. Any thread may call. */
  void sendFirst(String node, Envelope echo) {
    echoes.add(new Echo(node, echo));
    lane.execute(() -> {});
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
    if (syncing != null && syncing.hasEnded()) {
      syncing.finish();
      syncing = null;
    }
    List<GroupMember> due = awake.isEmpty() ? List.of() : new ArrayList<>(awake);
    awake.clear();
    boolean storeKeepsUp = !host.store().isBehind();
    for (GroupMember member : due) {
      member.replicate();
      if (member.needsSync()) {
        unsynced.add(member);
      }
    }
    // Before applying, which takes longest, so that the disk and the peers work meanwhile.
    if (storeKeepsUp) {
      sync();
    }
    post.flush(heartbeatDue);
    if (heartbeatDue) {
      heartbeatNanos = lane.nanos();
      signOfLifeNanos = heartbeatNanos;
    }
    heartbeatDue = false;
    turnDue = false;
    for (GroupMember member : due) {
      member.apply(storeKeepsUp);
    }
    if (!storeKeepsUp) {
      awaitStore(due);
    } else if (!awake.isEmpty()) {
      turnSoon();
    }
  }

  /**
   * A write would now stop the lane, with its reads and heartbeats. So the members apply nothing,
   * and acknowledge nothing, which slows their leaders as a slow disk does.
   */
  private void awaitStore(List<GroupMember> due) {
    awake.addAll(due);
    if (!storePollDue) {
      storePollDue = true;
      lane.schedule(
          STORE_POLL_MILLIS,
          () -> {
            storePollDue = false;
            turnSoon();
          });
    }
  }

  private void sync() {
    if (syncing == null && !unsynced.isEmpty()) {
      syncing = new LogSync(List.copyOf(unsynced), lane, host, turnAfterSync);
      unsynced.clear();
    }
    if (syncing != null) {
      syncing.awaitIfNeeded(!unsynced.isEmpty());
    }
  }

  private void heartbeat() {
    boolean late =
        Math.floorMod(Math.floorDiv(lane.nanos(), 1_000_000), HEARTBEAT_MILLIS) > LATE_MILLIS;
    lateHeartbeats = lateHeartbeats << 1 | (late ? 1 : 0);
    lane.onMultipleOf(HEARTBEAT_MILLIS, heartbeat);
    // On multiples, where idle entries are made too, however late some heartbeats have been.
    long period = Math.floorDiv(lane.nanos(), CATCH_UP_MILLIS * 1_000_000);
    putsOffCatchUp = period == catchUpPeriod;
    catchUpPeriod = period;
    tick(true, ++heartbeats % HEARTBEATS_PER_SECOND == 0);
    cohorts.beat();
    scheduleTickBetween();
    heartbeatDue = true;
    turnSoon();
  }

  /**
   * The heartbeat waits behind all other tasks, and an election would only add to the load. Ticks
   * must not overtake like this, or members would miss messages that are still in the queue.
   */
  private void giveSignOfLife() {
    for (Echo echo = echoes.poll(); echo != null; echo = echoes.poll()) {
      if (!host.alarm().silenced()) {
        wires.pulse().send(echo.node(), Packet.encode(List.of(echo.envelope())));
      }
    }
    long now = lane.nanos();
    if (now - signOfLifeNanos >= OVERDUE_NANOS && now - heartbeatNanos < BACKLOG_NANOS_MAX) {
      signOfLifeNanos = now;
      members.values().forEach(GroupMember::giveSignOfLife);
      post.flush(false);
    }
  }

  private void scheduleTickBetween() {
    if (!tickBetweenDue && !ticking.isEmpty()) {
      tickBetweenDue = true;
      lane.onMultipleOf(TICK_MILLIS, tickBetween);
    }
  }

  private void tickBetween() {
    tickBetweenDue = false;
    if (Math.floorMod(Math.floorDiv(lane.nanos(), 1_000_000), HEARTBEAT_MILLIS) >= TICK_MILLIS) {
      tick(false, false);
    } else {
      scheduleTickBetween();
    }
  }

  private void tick(boolean withHeartbeat, boolean news) {
    for (GroupMember member : List.copyOf(ticking)) {
      member.tick(withHeartbeat, news);
      if (withHeartbeat && putsOffCatchUp && member.raft().leading() instanceof RaftLeader leader) {
        leader.putOffCatchUp();
      }
    }
  }

  boolean reaches(String node) {
    return wires.pulse().reaches(node);
  }

  void syncInBackground(long position) {
    host.syncs().run(lane, () -> host.wal().sync(position));
  }
}
