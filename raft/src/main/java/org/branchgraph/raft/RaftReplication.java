package org.branchgraph.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.ReplicatedLog;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.store.Store;
import org.branchgraph.raft.wal.Wal;
import org.branchgraph.transport.Transport;

/**
 * A node's Raft groups. Create it before any state machine reads the store, and close it before the
 * lanes, the transport and the store.
 */
public final class RaftReplication implements Replication, Closeable {
  /** How long followers wait for news of a commit, and spare ones for entries. */
  private static final long FLUSH_DELAY_MILLIS = 4;

  private static final long WORKER_IDLE_SECONDS = 10;

  static {
    Library.configure();
  }

  /** What the node must act on. At most one call comes, on any thread, and must not wait there. */
  public interface Alarms {
    /** The disk is old, empty or corrupt: set the data aside, and rejoin without founding. */
    void outdated(String evidence);

    /** A disk failed or an invariant broke: halt. */
    void failed(Throwable cause);
  }

  private final Map<Integer, EntryLog> logs = new ConcurrentHashMap<>();
  private final Map<Integer, GroupMember> members = new ConcurrentHashMap<>();
  private final AtomicBoolean flushDue = new AtomicBoolean();
  private final AtomicBoolean preparing = new AtomicBoolean();
  private final ExecutorService workers;
  private final Host host;
  private final Post post;
  private final Checkpoints checkpoints;
  private volatile boolean closed;

  /**
   * Recovers the log in the folder, and finishes any snapshot that was being loaded.
   *
   * @throws DamagedLogException if the node must set its data aside
   */
  public RaftReplication(Path folder, Transport transport, Store store, Alarms alarms)
      throws IOException {
    this(folder, transport, store, alarms, policyFor(folder));
  }

  private static Checkpoints.Policy policyFor(Path folder) throws IOException {
    long diskBytes = Files.createDirectories(folder).toFile().getTotalSpace();
    return Checkpoints.Policy.forNode(Runtime.getRuntime().maxMemory(), diskBytes);
  }

  RaftReplication(
      Path folder, Transport transport, Store store, Alarms alarms, Checkpoints.Policy policy)
      throws IOException {
    Alarm alarm = new Alarm(alarms);
    // Each member bounds the work that it hands to these threads.
    workers =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            WORKER_IDLE_SECONDS,
            SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("raft-worker-", 1).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    host =
        new Host(
            folder,
            new Wal(folder, 2 * policy.segments()),
            new Doubts(),
            store,
            transport.loop(),
            task -> workers.execute(alarm.guard(task)),
            alarm,
            new Transfers(members.values()));
    try {
      recover();
    } catch (IOException e) {
      host.wal().close();
      throw e;
    }
    post = new Post(transport, alarm, members);
    post.listen();
    checkpoints = new Checkpoints(host, policy, logs.values(), members);
    tick();
  }

  private void recover() throws IOException {
    host.wal().recover((position, record) -> log(record.getInt()).replay(position, record));
    for (EntryLog log : logs.values()) {
      log.finishReplay();
      new Spool(host, log.ledger()).recover();
    }
    if (host.wal().seal().isBroken()) {
      host.doubts()
          .raise(Maps.filterValues(logs, log -> log.ledger().state().hasIncarnation()).keySet());
    }
  }

  @Override
  public ReplicatedLog open(int group, Member self, Lane lane, StateMachine machine) {
    Invariants.check(!members.containsKey(group), "one member of a group on a node");
    EntryLog entries = log(group);
    Opening opening = closed ? Opening.BARRED : Opening.of(entries, self, machine, host.alarm());
    GroupMember member = new GroupMember(host, post, self, entries, lane, machine, this::flushSoon);
    if (opening == Opening.BARRED) {
      return new RaftLog(member, lane, () -> {});
    }
    members.put(group, member);
    member.start(opening == Opening.FOUNDED && machine.founders().getFirst().equals(self));
    return new RaftLog(member, lane, () -> erase(member));
  }

  @Override
  public void close() {
    closed = true;
    host.transfers().close();
    members.values().forEach(GroupMember::release);
    checkpoints.stop();
    // A leader that stops asks a follower to take over, so the members fall silent only afterwards.
    members.values().forEach(GroupMember::stop);
    host.alarm().silence();
    post.abandonCalls();
    workers.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(workers);
    try {
      host.wal().close();
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  /** Stops all messages, as a crash would. */
  @VisibleForTesting
  void silence() {
    host.alarm().silence();
  }

  EntryLog log(int group) {
    return logs.computeIfAbsent(group, unused -> new EntryLog(group, host.wal(), host.alarm()));
  }

  private void erase(GroupMember member) {
    member.stop();
    member.silence();
    member.entries().retire();
    host.wal().sync(member.entries().ledger().restate());
    members.remove(member.group());
    host.doubts().clear(member.group());
  }

  private void flushSoon() {
    if (!flushDue.get() && flushDue.compareAndSet(false, true)) {
      later(
          FLUSH_DELAY_MILLIS,
          () -> {
            flushDue.set(false);
            members.values().forEach(member -> member.followers().flush());
          });
    }
  }

  private void tick() {
    if (!host.alarm().silenced()) {
      post.expireCalls();
      host.doubts().renewIfCleared(host.wal().seal(), members.keySet(), host.workers());
      members.values().forEach(GroupMember::tick);
      if (host.wal().lacksSpares() && preparing.compareAndSet(false, true)) {
        host.workers().execute(this::prepareSpares);
      }
      later(TimerPlugin.onBeat(Library.BEAT_MILLIS), this::tick);
    }
  }

  private void prepareSpares() {
    try {
      host.wal().prepareSpares();
      preparing.set(false);
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  private void later(long millis, Runnable task) {
    host.loop().schedule(host.alarm().guard(task), millis, MILLISECONDS);
  }
}
