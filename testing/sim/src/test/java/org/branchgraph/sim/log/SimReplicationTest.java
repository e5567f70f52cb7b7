package org.branchgraph.sim.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.Voters;
import org.branchgraph.raft.RaftLog;
import org.branchgraph.raft.consensus.Log;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.world.Host;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** One group alone, under far more faults and changes of members than a cluster would see. */
class SimReplicationTest {

  @Test
  void membersApplyTheSameEntriesThroughFaultsAndChangesOfMembers() {
    Seeds.run(100, SimReplicationTest::exercise);
  }

  @Test
  void aSnapshotIsSoonAskedForAgainIfAChunkIsLostWithoutAWord() {
    Seeds.run(
        20,
        world -> {
          Group group = new Group(world);
          Host laggard = group.hosts.get(2);
          group.demandProgress(5000);
          laggard.crash();
          world.sleep(15_000);
          long end = ((RaftLog) group.on(laggard).log).consensus().log().lastIndex();
          Log leading = ((RaftLog) group.leader().log).consensus().log();
          world.await("its entries to be dropped", 120_000, () -> leading.baseIndex() > end);
          group.boot(laggard);
          laggard.setDiskMillis(100);
          world.await(
              "the first chunk", 8000, () -> laggard.folder().mount().contains("group-7.snapshot"));
          world.network().cut(laggard.address(), group.leader().self.getNode());
          world.sleep(300);
          group.heal(group.hosts);

          long reached = group.appliedIndex;
          world.await("every voter to move on", 8000, () -> votersArePast(group, reached));
        });
  }

  @Test
  void theSameSeedGivesTheSameTrace() {
    Seeds.forEach(
        1,
        seed -> {
          long trace = World.run(seed, SimReplicationTest::exercise);
          assertThat(World.run(seed, SimReplicationTest::exercise)).isEqualTo(trace);
          assertThat(World.run(seed + 1, SimReplicationTest::exercise)).isNotEqualTo(trace);
        });
  }

  @Test
  void aHealthyMajorityGoesOnThoughAllOtherFaultsStay() {
    Seeds.run(
        100,
        world -> {
          Group group = new Group(world);
          group.storm();
          // Changes of members must end, or no majority is one for good.
          group.heal(group.hosts);
          world.sleep(6000);
          group.demandProgress(20_000);
          Voters voters = group.leader().log.voters();
          for (int i = 0; i < 12; i++) {
            harm(world, world.pick(group.hosts), world.pick(group.hosts));
            world.sleep(world.random().nextLong(500));
          }

          List<Member> healed = new ArrayList<>(voters.all());
          Collections.shuffle(healed, world.random());
          for (Member spared : List.copyOf(healed).reversed()) {
            if (voters.isQuorum(each -> healed.contains(each) && !each.equals(spared))) {
              healed.remove(spared);
            }
          }
          group.heal(healed.stream().map(group::hostOf).toList());

          for (int i = 0; i < 3; i++) {
            group.demandProgress(20_000);
            world.sleep(2000);
          }
        });
  }

  @Test
  void aGroupElectsAndCommitsThoughEveryDiskIsVerySlow() {
    Seeds.run(
        20,
        world -> {
          Group group = new Group(world);
          group.demandProgress(5000);
          long millis = world.pick(List.of(600L, 1000L, 2000L));
          group.hosts.forEach(host -> host.setDiskMillis(millis));
          group.demandProgress(30_000);

          Host leader = group.hostOf(group.leader().self);
          leader.crash();
          if (world.chance(0.5)) {
            group.boot(leader);
          }

          group.demandProgress(90_000);
        });
  }

  /** The restore leaves no trace, as that of a virtual machine's whole disk does. */
  @Test
  void aFormerLeaderWhoseStoreIsAheadOfItsLogJoinsNoMajorityThatLacksThoseEntries() {
    Seeds.run(
        20,
        world -> {
          Group group = new Group(world);
          group.demandProgress(5000);
          Host leader = group.hostOf(group.leader().self);
          List<Host> followers = new ArrayList<>(group.hosts.subList(0, 3));
          followers.remove(leader);
          Host old = followers.getFirst();
          leader.setDiskStuck(true);
          Runnable restore = old.backUp();
          world.sleep(500);
          leader.store().flush();
          group.hosts.forEach(Host::crash);
          restore.run();
          old.folder().renew();

          group.heal(List.of(leader, old));
          world.sleep(10_000);

          assertThat(group.leader()).isNull();
          group.heal(List.of(followers.getLast()));
          group.demandProgress(20_000);
        });
  }

  private static void exercise(World world) {
    Group group = new Group(world);
    group.storm();
    group.heal(group.hosts);
    long reached = group.hashAt.keySet().stream().max(Long::compare).orElse(0L);
    world.await("every voter to move on", 20_000, () -> votersArePast(group, reached + 20));
  }

  private static boolean votersArePast(Group group, long index) {
    Chain leader = group.leader();
    List<Member> voters = leader == null ? List.of() : leader.log.members();
    return leader != null
        && voters.stream().allMatch(voter -> group.on(group.hostOf(voter)).appliedIndex() > index);
  }

  private static void harm(World world, Host host, Host other) {
    switch (world.random().nextInt(8)) {
      case 0 -> host.crash();
      case 1, 2 -> host.setDiskStuck(true);
      case 3 -> host.setDiskMillis(world.pick(List.of(100L, 600L, 1500L)));
      case 4 -> world.network().partition(List.of(host.address()), List.of(other.address()));
      default -> world.network().cut(host.address(), other.address());
    }
  }
}
