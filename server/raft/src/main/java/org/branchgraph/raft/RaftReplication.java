package org.branchgraph.raft;

import com.google.common.annotations.VisibleForTesting;
import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pacer;
import org.branchgraph.core.store.Store;
import org.branchgraph.raft.wal.LocalFolder;
import org.branchgraph.raft.wal.Wal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's Raft groups. Create it before any state machine reads the store, and close it before the
 * lanes, the transport and the store.
 */
public final class RaftReplication implements Replication, Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftReplication.class);
  private static final long CHORES_MILLIS = 2 * LaneDriver.TICK_MILLIS;
  private static final long SEAL_MILLIS = 1000;

  /** What the node must act on. At most one call comes, on any thread, and must not wait there. */
  public interface Alarms {
    /** The disk is old, empty or corrupt: set the data aside, and rejoin without founding. */
    void outdated(String evidence);

    /** A disk failed or an invariant broke: halt. */
    void failed(Throwable cause);
  }

  private final Map<Integer, EntryLog> logs = new ConcurrentSkipListMap<>();
  private final Map<Integer, GroupMember> members = new ConcurrentHashMap<>();
  private final List<LaneDriver> drivers = new CopyOnWriteArrayList<>();
  private final Wires wires;
  private final Checkpoints.Policy policy;
  private final LongSupplier wallMillis;
  private final MemberHost host;
  private final TimedSyncs syncs;

  /**
   * Recovers the log in the folder, and finishes any snapshot that was being loaded.
   *
   * @throws DamagedLogException if the node must set its data aside
   */
  public RaftReplication(LocalFolder folder, Wires wires, Store store, Alarms alarms)
      throws IOException {
    this(folder, wires, store, alarms, policyFor(folder.path()));
  }

  /** Has snapshots give way to the node's clients. */
  public void paceBy(Pacer pacer) {
    host.transfers().paceBy(pacer);
  }

  private static Checkpoints.Policy policyFor(Path folder) throws IOException {
    long diskBytes = Files.createDirectories(folder).toFile().getTotalSpace();
    return Checkpoints.Policy.forNode(Runtime.getRuntime().maxMemory(), diskBytes);
  }

  RaftReplication(
      LocalFolder folder, Wires wires, Store store, Alarms alarms, Checkpoints.Policy policy)
      throws IOException {
    this(alarm -> Platform.local(folder, alarm), wires, store, new Alarm(alarms), policy);
  }

  /** On a machine other than the one that runs this process, such as a simulated one. */
  public RaftReplication(
      Platform platform, Wires wires, Store store, Alarms alarms, Checkpoints.Policy policy)
      throws IOException {
    this(unused -> platform, wires, store, new Alarm(alarms), policy);
  }

  private RaftReplication(
      Function<Alarm, Platform> machine,
      Wires wires,
      Store store,
      Alarm alarm,
      Checkpoints.Policy policy)
      throws IOException {
    this.wires = wires;
    this.policy = policy;
    Platform platform = machine.apply(alarm);
    wallMillis = platform.wallMillis();
    Wal wal =
        new Wal(
            platform.folder(), platform.segmentBytes(), 2 * policy.segments(), platform.salts());
    EntryLog own = new EntryLog(new GroupLedger(Ceiling.GROUP, wal, wallMillis), wal);
    logs.put(Ceiling.GROUP, own);
    syncs = new TimedSyncs(platform.syncs());
    host =
        new MemberHost(
            platform.folder(),
            wal,
            new SuspectMembers(),
            new Ceiling(own.ledger(), wal, syncs),
            store,
            syncs,
            platform.workers(),
            alarm,
            new Transfers(platform.transferRate()));
    try {
      recover();
    } catch (IOException e) {
      wal.close();
      throw e;
    }
    PeerInbox inbox = new PeerInbox(members, drivers, wires.pulse(), alarm);
    List.of(wires.log(), wires.pulse(), wires.bulk()).forEach(wire -> wire.listen(inbox));
  }

  private void recover() throws IOException {
    host.wal().recover((position, record) -> log(record.getInt()).replay(position, record));
    requireFirstSegment();
    for (EntryLog log : logs.values()) {
      log.finishReplay();
      new SnapshotSpool(host, log.ledger()).recover();
    }
    SnapshotSpool.discardOthers(host.store().parcels());
    if (host.wal().seal().wasOnlyAway()) {
      host.doubts().raise(true);
    } else if (host.wal().seal().isBroken()) {
      LOG.info(
          "This folder cannot be shown to be current, as after a boot or a restore. So each replica"
              + " votes only once all its peers have answered");
      host.doubts().raise(false);
    }
  }

  /** The batches' numbers show a gap anywhere but at the start. */
  private void requireFirstSegment() throws DamagedLogException {
    GroupLedger own = log(Ceiling.GROUP).ledger();
    int needed = own.state().getFirstSegment();
    int oldest = host.wal().tailSegment();
    if (needed == 0) {
      own.update(state -> state.setFirstSegment(oldest));
    } else if (needed < oldest) {
      throw new DamagedLogException("segment " + needed + " of the log is missing");
    }
  }

  @Override
  public void noteAllOpen() {
    host.doubts().noteAllOpen();
  }

  @Override
  public boolean mayBeOld() {
    return host.wal().seal().isBroken();
  }

  @Override
  public void outdateEarlierCopies(Lane lane) {
    host.syncs().start(lane, () -> host.wal().sync(log(Ceiling.GROUP).ledger().restate())).await();
  }

  @Override
  public List<Integer> doubted() {
    // Until the seal is renewed, a restart would bring back the doubt about every member.
    return mayBeOld() ? members.keySet().stream().sorted().toList() : List.of();
  }

  @Override
  public Map<Integer, List<Member>> awaitedVoters() {
    Map<Integer, List<Member>> awaited = new TreeMap<>();
    members.forEach((group, member) -> awaited.put(group, member.awaitedVoters()));
    awaited.values().removeIf(List::isEmpty);
    return awaited;
  }

  @Override
  public long syncMillis(long nowNanos) {
    return syncs.usualMillis(nowNanos);
  }

  @Override
  public boolean isKnownOld() {
    return host.wal().seal().isShort();
  }

  @Override
  public void declareLost(String node, IntPredicate groups) {
    host.doubts().declareLost(node, groups);
  }

  @Override
  public List<Integer> withoutRoom(long nowNanos) {
    return host.transfers().withoutRoom(nowNanos);
  }

  @Override
  public RaftLog open(int group, Member self, Lane lane, StateMachine machine) {
    Invariants.check(!members.containsKey(group), "one member of a group on a node");
    EntryLog entries = log(group);
    MemberStartup opening =
        host.alarm().silenced()
            ? MemberStartup.BARRED
            : MemberStartup.of(entries, self, machine, host.store(), host.alarm());
    GroupMember member = new GroupMember(self, entries, machine, host, driverOf(lane));
    if (opening == MemberStartup.BARRED) {
      member.stop();
      return new RaftLog(member, entries, () -> {});
    }
    members.put(group, member);
    host.doubts().noteOpened(group);
    member.start(opening);
    return new RaftLog(member, entries, () -> erase(group, lane));
  }

  @Override
  public void applyWholeLog(int group, StateMachine machine) {
    GroupMember member = members.get(group);
    if (member == null) {
      return;
    }
    member.stop().settle();
    machine.follow(null);
    if (machine.appliedIndex() > 0) {
      EntryLog entries = log(group);
      Applier applier = new Applier(entries, machine).forced();
      while (applier.applyUpTo(entries.lastIndex(), false)) {
        member.driver().lane().sleep(0);
      }
    }
  }

  @Override
  public void forEachUnapplied(int group, StateMachine machine, Consumer<byte[]> reader) {
    EntryLog entries = log(group);
    if (machine.appliedIndex() < entries.baseIndex()) {
      return;
    }
    Fragments fragments = new Fragments();
    for (long index = machine.appliedIndex() + 1; index <= entries.lastIndex(); index++) {
      if (fragments.add(entries.entry(index)) instanceof ByteString proposal) {
        reader.accept(proposal.toByteArray());
      }
    }
  }

  @Override
  public long lastTerm(int group) {
    return log(group).termAt(log(group).lastIndex());
  }

  @Override
  public void close() {
    silence();
    host.syncs().stop();
    host.workers().stop();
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
    return logs.computeIfAbsent(
        group, unused -> new EntryLog(new GroupLedger(group, host.wal(), wallMillis), host.wal()));
  }

  private void erase(int group, Lane lane) {
    EntryLog entries = log(group);
    entries.retire();
    host.workers().start(lane, () -> host.wal().sync(entries.ledger().restate())).await();
    members.remove(group);
    host.transfers().forget(group);
    host.doubts().clear(group);
  }

  /** The first lane to have a member also looks after the log. */
  private synchronized LaneDriver driverOf(Lane lane) {
    for (LaneDriver driver : drivers) {
      if (driver.lane().equals(lane)) {
        return driver;
      }
    }
    LaneDriver driver = new LaneDriver(lane, host, wires);
    drivers.add(driver);
    if (drivers.size() == 1) {
      startChores(lane);
    }
    return driver;
  }

  private void startChores(Lane lane) {
    Wal wal = host.wal();
    repeat(
        lane,
        CHORES_MILLIS,
        new Checkpoints(host, policy, log(Ceiling.GROUP).ledger(), logs.values(), drivers, lane)
            ::runIfDue);
    repeat(
        lane,
        CHORES_MILLIS,
        () -> {
          if (wal.lacksSpares()) {
            host.workers().start(lane, wal::prepareSpares).await();
          }
        });
    repeat(
        lane,
        SEAL_MILLIS,
        () -> {
          if (host.doubts().areOver()) {
            host.workers().start(lane, this::renewSeal).await();
          }
        });
  }

  private void renewSeal() throws IOException {
    if (host.wal().seal().isBroken()) {
      // The members and the copy of the catalog have caught up, but perhaps only in memory.
      host.store().flush();
      logs.values().forEach(log -> host.wal().sync(log.ledger().receipt().position()));
    }
    host.wal().seal().renew();
  }

  /** At moments when the lane wakes for a tick anyway. */
  private void repeat(Lane lane, long millis, Runnable chore) {
    lane.onMultipleOf(
        millis,
        () -> lane.start(host.alarm().guard(chore)).onDone(unused -> repeat(lane, millis, chore)));
  }
}
