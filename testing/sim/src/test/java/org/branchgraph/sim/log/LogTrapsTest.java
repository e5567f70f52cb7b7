package org.branchgraph.sim.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.world.Host;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Races between the consensus, the disk and the state machine, which random faults seldom meet. */
class LogTrapsTest {
  private static final int SEEDS = 8;
  private static final int LARGE_STATE_CHUNKS = 20;

  @Test
  void aFollowerAcknowledgesNothingWhileItsSyncIsUnderWay() {
    Seeds.run(
        SEEDS,
        world -> {
          Group group = quietGroup(world);
          Chain leader = group.leader();
          long before = leader.raft().commit();
          followers(group).forEach(host -> host.setDiskStuck(true));
          leader.lane.execute(() -> leader.propose(1, Long.BYTES));
          // Long enough for the leader to ask again.
          world.sleep(3000);
          assertThat(leader.raft().commit()).isEqualTo(before);
        });
  }

  @Test
  void aLeaderStaysWhileItWorksThroughABacklogUnlessThatIsVast() {
    Seeds.run(
        8,
        world -> {
          Group group = new Group(world);
          group.demandProgress(5000);
          group.quiet = true;
          world.sleep(1000);
          Chain leader = group.leader();
          group.hostOf(leader.self).setMessageMicros(20_000);

          queueMessages(leader, 150);
          for (int i = 0; i < 100; i++) {
            world.sleep(50);
            assertThat(group.leader()).isSameAs(leader);
          }

          queueMessages(leader, 3000);
          world.await("a successor", 7000, () -> !leader.equals(group.leader()));
        });
  }

  private static void queueMessages(Chain chain, int count) {
    for (int i = 0; i < count; i++) {
      chain.lane.execute(() -> chain.lane.start(() -> {}));
    }
  }

  @Test
  void aReadIsNotProvedByARoundThatBeganBeforeIt() {
    Seeds.run(
        SEEDS,
        world -> {
          Group group = quietGroup(world);
          Chain deposed = group.leader();
          Host host = group.hostOf(deposed.self);
          List<Host> followers = followers(group);
          List<Promise<Done>> proofs = new ArrayList<>();
          Runnable read = () -> proofs.add(deposed.log.confirmLead());
          followers.forEach(follower -> follower.process().pause());
          deposed.lane.execute(read);
          world.sleep(20);
          host.process().pause();
          deposed.lane.execute(read);
          followers.forEach(follower -> follower.process().resume());
          world.sleep(20);

          // The round's answers now wait behind the second read.
          world
              .network()
              .partition(List.of(host.address()), followers.stream().map(Host::address).toList());
          world.await("a successor", 5000, () -> group.leader() != deposed);
          host.process().resume();
          world.sleep(5000);
          assertThat(proofs.getFirst().failure()).isNull();
          assertThat(proofs.getLast().failure()).isNotNull();
        });
  }

  @Test
  void aReadWaitsUntilWhatIsCommittedIsApplied() {
    Seeds.run(
        SEEDS,
        world -> {
          Group group = quietGroup(world);
          Chain leader = group.leader();
          Host host = group.hostOf(leader.self);
          List<Promise<Done>> proofs = new ArrayList<>();
          List<Long> appliedAtProof = new ArrayList<>();
          // The followers' disks return with a backlog that takes the leader many turns to apply.
          followers(group).forEach(follower -> follower.setDiskStuck(true));
          leader.lane.execute(
              () -> LongStream.range(0, 5000).forEach(i -> leader.propose(i, Long.BYTES)));
          world.sleep(100);
          host.setSlowness(200);
          host.process()
              .afterEachTask(
                  leader.lane,
                  () -> {
                    if (leader.raft().commit() == leader.raft().log().lastIndex()) {
                      proofs.add(leader.log.confirmLead());
                      proofs.getFirst().onDone(unused -> appliedAtProof.add(leader.appliedIndex()));
                    }
                    return proofs.isEmpty();
                  });
          followers(group).forEach(follower -> follower.setDiskStuck(false));
          world.await("the proof", 5000, () -> !appliedAtProof.isEmpty());
          assertThat(appliedAtProof).containsExactly(leader.raft().log().lastIndex());
        });
  }

  @Test
  void aCheckpointDropsNoEntryThatTheStoreHasNotFlushed() {
    Seeds.run(
        SEEDS,
        world -> {
          Group group = new Group(world);
          group.demandProgress(5000);
          Chain leader = group.leader();
          Host host = group.hostOf(leader.self);
          host.setDiskMillis(300);
          world.sleep(10_000);
          for (int round = 0; round < 5; round++) {
            long base = leader.raft().log().baseIndex();
            watch(world, "a checkpoint", () -> leader.raft().log().baseIndex() > base);
            assertThat(Chain.flushedIndex(host.store()))
                .isGreaterThanOrEqualTo(leader.raft().log().baseIndex());
          }
        });
  }

  @Test
  void aCheckpointNeverFallsInsideAProposal() {
    Seeds.run(
        SEEDS,
        world -> {
          Group group = quietGroup(world);
          Chain leader = group.leader();
          List<Host> followers = followers(group);
          long whole = leader.raft().commit();
          // The leader holds the fragments past 4 MiB back until its own disk has the first.
          group.hostOf(leader.self).setDiskStuck(true);
          leader.lane.execute(() -> leader.propose(1, 8 << 20));
          world.sleep(500);
          group.hostOf(leader.self).crash();
          world
              .network()
              .partition(
                  List.of(followers.getFirst().address()), List.of(followers.getLast().address()));
          world.sleep(30_000);
          for (Host host : followers) {
            assertThat(group.on(host).raft().commit()).isGreaterThan(whole);
            assertThat(group.on(host).raft().log().baseIndex()).isEqualTo(whole);
          }
        });
  }

  /** A split's parent, say, must not come back from before the split and overwrite its child. */
  @Test
  void whatTheStoreHeldIsDurableBeforeASnapshotReplacesTheLog() {
    Seeds.run(
        SEEDS,
        world -> {
          Group group = new Group(world);
          Host laggard = leaveBehind(group);
          group.replication.setCheckpointMillisMax(Long.MAX_VALUE / 1_000_000);
          group.boot(laggard);
          byte[] key = KeyRange.ofGroup(Group.ID + 1).from();
          Batch row = new Batch();
          row.put(Column.META, key, new byte[1]);
          laggard.store().write(row);
          laggard.setDiskMillis(20);
          long base = group.on(laggard).raft().log().baseIndex();
          watch(world, "the snapshot", () -> group.on(laggard).raft().log().baseIndex() > base);
          assertThat(laggard.store().getFlushed(Column.META, key)).isNotNull();
        });
  }

  @Test
  void aSnapshotThatHasReplacedTheLogOutlastsAPowerCut() {
    Seeds.run(
        SEEDS,
        world -> {
          Group group = new Group(world);
          Host laggard = leaveBehind(group);
          group.replication.setCheckpointMillisMax(Long.MAX_VALUE / 1_000_000);
          group.boot(laggard);
          laggard.setDiskMillis(20);
          long base = group.on(laggard).raft().log().baseIndex();
          watch(world, "the snapshot", () -> group.on(laggard).raft().log().baseIndex() > base);

          assertThat(laggard.folder().durableNames()).anyMatch(name -> name.endsWith(".snapshot"));
          world.sleep(world.random().nextLong(60));
          laggard.crash();
          group.boot(laggard);
          group.demandProgress(10_000);
        });
  }

  @Test
  void aSnapshotIsNotFetchedAgainIfItsAcknowledgementIsLost() {
    Seeds.run(
        SEEDS,
        world -> {
          Group group = new Group(world);
          Host laggard = leaveBehind(group);
          group.boot(laggard);
          Chain chain = group.on(laggard);
          laggard.setDiskMillis(20);
          watch(world, "the load", () -> chain.restoring);
          world.network().cut(laggard.address(), group.leader().self.getNode());
          watch(world, "its end", () -> chain.restores > 0);
          world.sleep(200);
          group.heal(group.hosts);
          world.sleep(10_000);
          assertThat(chain.appliedIndex()).isGreaterThan(group.appliedIndex - 20);
          assertThat(chain.restores).isOne();
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000, 400_000})
  void oneSnapshotIsEnoughHoweverLongItTakesToLoad(long loadMillis) {
    Seeds.run(
        4,
        world -> {
          Group group = new Group(world);
          group.demandProgress(5000);
          group.hosts.subList(0, 3).forEach(founder -> enlargeState(group, founder));
          Host laggard = leaveBehind(group);
          group.boot(laggard);
          Chain chain = group.on(laggard);
          watch(world, "the load", () -> chain.restoring);
          laggard.setDiskMillis(loadMillis / LARGE_STATE_CHUNKS);
          world.await("its end", 2 * loadMillis, () -> chain.restores > 0);
          laggard.setDiskMillis(0);
          world.await(
              "the entries since",
              2 * loadMillis,
              () -> chain.appliedIndex() > group.appliedIndex - 20);
          assertThat(chain.restores).isOne();
        });
  }

  private static void enlargeState(Group group, Host host) {
    host.crash();
    Batch rows = new Batch();
    for (byte chunk = 0; chunk < LARGE_STATE_CHUNKS; chunk++) {
      rows.put(Column.META, KeyRange.metaKey(Group.ID, (byte) 'x', chunk), new byte[1 << 20]);
    }
    host.store().write(rows);
    host.store().flush();
    group.boot(host);
  }

  /** Crashes a follower, and waits until the others have dropped the entries that it lacks. */
  private static Host leaveBehind(Group group) {
    group.demandProgress(20_000);
    Host laggard = followers(group).getFirst();
    long last = group.on(laggard).raft().log().lastIndex();
    laggard.crash();
    group.world.await(
        "shorter logs",
        300_000,
        () ->
            group.hosts.subList(0, 3).stream()
                .filter(Host::isUp)
                .allMatch(host -> group.on(host).raft().log().baseIndex() > last));
    return laggard;
  }

  private static Group quietGroup(World world) {
    Group group = new Group(world);
    group.demandProgress(5000);
    group.quiet = true;
    world.sleep(1000);
    return group;
  }

  private static List<Host> followers(Group group) {
    List<Host> followers = new ArrayList<>(group.hosts.subList(0, 3));
    followers.remove(group.hostOf(group.leader().self));
    return followers;
  }

  /** Looks every millisecond, so as to act before the next job of a slow disk. */
  private static void watch(World world, String what, BooleanSupplier condition) {
    for (long limit = world.millis() + 30_000; !condition.getAsBoolean(); world.sleep(1)) {
      assertThat(world.millis()).as("the time, waiting for %s", what).isLessThan(limit);
    }
  }
}
