package org.branchgraph.sim.log;

import static org.branchgraph.core.runtime.Invariants.check;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Replication;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.raft.Checkpoints;
import org.branchgraph.raft.Packet;
import org.branchgraph.raft.Platform;
import org.branchgraph.raft.RaftLog;
import org.branchgraph.raft.RaftReplication;
import org.branchgraph.raft.Wires;
import org.branchgraph.sim.world.Host;
import org.branchgraph.sim.world.RandomSource;
import org.branchgraph.sim.world.SimFolder;
import org.branchgraph.sim.world.SimProcess;
import org.branchgraph.sim.world.Traffic;
import org.branchgraph.sim.world.World;
import org.jspecify.annotations.Nullable;

/**
 * Runs the real replicated logs of one cluster on simulated disks and wires. It checks Raft's
 * safety after every task of every lane, and lets tests stage races.
 */
public final class SimReplication {

  private static final int SEGMENT_BYTES = 32 << 10;
  private static final int SEGMENTS_PER_CHECKPOINT = 8;
  private static final int ROUNDS_FOR_UPLOAD = 96;
  private static final long TRANSFER_RATE = 128 << 20;

  /** Time for one usurper's election, which the next one's would spoil. */
  private static final long USURPING_MILLIS = 20;

  private record Seat(int group, String node) {}

  private record Identity(int group, Member member) {}

  private final World world;
  private final Map<Integer, Map<String, WatchedMember>> members = new LinkedHashMap<>();
  private final Map<Integer, GroupHistory> histories = new HashMap<>();
  private final Map<Identity, GroupHistory> historiesJoined = new HashMap<>();
  private final Map<Identity, SimFolder> homes = new HashMap<>();
  private final Map<Integer, Long> nextUsurpation = new HashMap<>();
  private final Set<Seat> held = new HashSet<>();
  private long checkpointMillisMax = 40_000;

  public SimReplication(World world) {
    this.world = world;
  }

  /**
   * Recovers the logs of a process's host.
   *
   * @param outdated is run if its disk, which was restored, proves to be old
   */
  public Replication on(SimProcess process, Runnable outdated) {
    RaftReplication replication = recover(process, new Alarms(process, outdated));
    return new Replication() {
      @Override
      public RaftLog open(int group, Member self, Lane lane, StateMachine machine) {
        check(self.getNode().equals(process.host().address()), "a node opens only its own members");
        checkHome(group, self, process.host().folder());
        GroupHistory history =
            historiesJoined.computeIfAbsent(
                new Identity(group, self),
                unused -> histories.computeIfAbsent(group, GroupHistory::new));
        RaftLog log = replication.open(group, self, lane, new WatchedMachine(machine, history));
        WatchedMember member = new WatchedMember(group, self, process, lane, log, history);
        members.computeIfAbsent(group, unused -> new LinkedHashMap<>()).put(self.getNode(), member);
        process.afterEachTask(lane, member::check);
        return log;
      }

      @Override
      public void applyWholeLog(int group, StateMachine machine) {
        replication.applyWholeLog(group, machine);
      }

      @Override
      public void forEachUnapplied(int group, StateMachine machine, Consumer<byte[]> reader) {
        replication.forEachUnapplied(group, machine, reader);
      }

      @Override
      public long lastTerm(int group) {
        return replication.lastTerm(group);
      }

      @Override
      public void noteAllOpen() {
        replication.noteAllOpen();
      }

      @Override
      public boolean mayBeOld() {
        return replication.mayBeOld();
      }

      @Override
      public void outdateEarlierCopies(Lane lane) {
        replication.outdateEarlierCopies(lane);
      }

      @Override
      public List<Integer> doubted() {
        return replication.doubted();
      }

      @Override
      public Map<Integer, List<Member>> awaitedVoters() {
        return replication.awaitedVoters();
      }

      @Override
      public boolean isKnownOld() {
        return replication.isKnownOld();
      }

      @Override
      public long syncMillis(long nowNanos) {
        return replication.syncMillis(nowNanos);
      }

      @Override
      public void declareLost(String node, IntPredicate groups) {
        replication.declareLost(node, groups);
      }

      @Override
      public List<Integer> withoutRoom(long nowNanos) {
        return replication.withoutRoom(nowNanos);
      }
    };
  }

  private void checkHome(int group, Member self, SimFolder folder) {
    check(
        homes.computeIfAbsent(new Identity(group, self), unused -> folder) == folder,
        "a member of group " + group + " that lost its log returns under a new incarnation");
  }

  /** The node that leads the group in the newest term, if any does. */
  public @Nullable String leaderOf(int group) {
    return alive(group)
        .filter(WatchedMember::leads)
        .max(Comparator.comparingLong(member -> member.log.term()))
        .map(member -> member.self.getNode())
        .orElse(null);
  }

  /** Of the longest log among the group's running members. */
  public long lastIndexOf(int group) {
    return alive(group).mapToLong(member -> member.log.lastIndex()).max().orElse(0);
  }

  /** Up to here, every running member of the group has dropped its entries. */
  public long droppedIndexOf(int group) {
    return alive(group).mapToLong(member -> member.log.baseIndex()).min().orElse(0);
  }

  /** As the group's leader has them, if it has one. */
  public @Nullable List<Member> votersOf(int group) {
    String leader = leaderOf(group);
    return alive(group)
        .filter(member -> member.self.getNode().equals(leader))
        .map(member -> member.voters().all())
        .findAny()
        .orElse(null);
  }

  /** Whether a member on the node has been sent its state, and is not a voter yet. */
  public boolean hasLearnerOn(String node) {
    return members.values().stream()
        .map(byNode -> byNode.get(node))
        .anyMatch(member -> member != null && member.isLearner());
  }

  /** The groups that have a member running. */
  public List<Integer> groups() {
    return members.keySet().stream().filter(group -> alive(group).findAny().isPresent()).toList();
  }

  /**
   * Makes that node's member stand for election at once, without a pre-vote, if its log could win.
   * An old leader that is held hears nothing of it.
   */
  public void usurp(int group, String node) {
    if (world.millis() >= nextUsurpation.getOrDefault(group, 0L)) {
      alive(group)
          .filter(member -> member.self.getNode().equals(node) && couldWin(member))
          .forEach(
              member -> {
                nextUsurpation.put(group, world.millis() + USURPING_MILLIS);
                member.standForElection();
              });
    }
  }

  /** Keeps all log traffic from one member, while its node's other traffic goes on. */
  public void hold(int group, String node) {
    held.add(new Seat(group, node));
  }

  /** For a cluster whose disks are all put back, so that its logs rightly go another way. */
  public void forgetHistory() {
    historiesJoined.clear();
    forkHistory();
  }

  /**
   * For a revival that knows nothing of an earlier one, and so uses its terms again. Members that
   * are new from now on are checked only against each other.
   */
  public void forkHistory() {
    histories.clear();
  }

  public void releaseAll() {
    held.clear();
  }

  /**
   * Each process that starts later draws its time between checkpoints from below this. They drop
   * the applied entries, so that laggards need snapshots.
   */
  public void setCheckpointMillisMax(long millis) {
    checkpointMillisMax = millis;
  }

  private Stream<WatchedMember> alive(int group) {
    return members.getOrDefault(group, Map.of()).values().stream().filter(WatchedMember::isAlive);
  }

  private boolean couldWin(WatchedMember candidate) {
    String node = candidate.self.getNode();
    List<Member> votes =
        alive(candidate.group)
            .filter(voter -> !voter.isAheadOf(candidate))
            .map(voter -> voter.self)
            .filter(voter -> !held.contains(new Seat(candidate.group, voter.getNode())))
            .filter(voter -> world.network().connects(node, voter.getNode()))
            .toList();
    return !candidate.leads() && candidate.voters().isQuorum(votes::contains);
  }

  private RaftReplication recover(SimProcess process, Alarms alarms) {
    Host host = process.host();
    RandomSource random = process.newRandom("log");
    Platform platform =
        new Platform(
            host.folder(),
            SEGMENT_BYTES,
            process.background(),
            process.background(),
            () -> host.wallMicros() / 1000,
            random.child("salts"),
            TRANSFER_RATE);
    Checkpoints.Policy policy =
        new Checkpoints.Policy(
            SEGMENTS_PER_CHECKPOINT,
            Integer.MAX_VALUE,
            Duration.ofMillis(random.nextLong(checkpointMillisMax)),
            random.nextInt(3),
            ROUNDS_FOR_UPLOAD);
    process.filter(frame -> withoutHeld(host.address(), frame));
    Wires wires =
        new Wires(
            process.network(Traffic.LOG),
            process.network(Traffic.PULSE),
            process.network(Traffic.BULK));
    try {
      return new RaftReplication(platform, wires, host.store(), alarms, policy);
    } catch (IOException e) {
      throw new AssertionError("the log of " + host + " does not recover", e);
    }
  }

  private byte[] withoutHeld(String node, byte[] frame) {
    if (held.isEmpty()) {
      return frame;
    }
    return Packet.encode(
        Packet.decode(frame).stream()
            .filter(envelope -> !held.contains(new Seat(envelope.getGroup(), node)))
            .toList());
  }

  private record Alarms(SimProcess process, Runnable setAside) implements RaftReplication.Alarms {

    @Override
    public void outdated(String evidence) {
      if (process.host().folder().wasRestored()) {
        process.newLane().execute(setAside);
      } else {
        failed(new IllegalStateException("a sound disk is taken for old: " + evidence));
      }
    }

    @Override
    public void failed(Throwable cause) {
      Host host = process.host();
      host.world().fail(new AssertionError(host + " halts: " + cause, cause));
    }
  }
}
