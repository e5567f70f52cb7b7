package org.branchgraph.sim.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.world.Host;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** One disk of a group goes back. The group's history fails any run that loses a commit. */
class OldDiskTest {

  /** No witness has stored a counter that would give the disk away, and it shows no trace. */
  @Test
  void aPowerCutLosesNothingThoughOneDiskLacksItsLastWrites() {
    Seeds.run(
        100,
        world -> {
          Group group = new Group(world);
          group.demandProgress(5000);
          world.sleep(world.random().nextLong(2000));
          Host old = world.pick(group.hosts.subList(0, 3));
          Runnable restore = old.backUp();
          world.sleep(world.random().nextLong(200));
          group.hosts.forEach(Host::crash);
          restoreWithoutTrace(old, restore);

          List<Host> hosts = new ArrayList<>(group.hosts);
          Collections.shuffle(hosts, world.random());
          for (Host host : hosts) {
            group.boot(host);
            world.sleep(world.random().nextLong(300));
          }
          group.demandProgress(9000);
        });
  }

  @Test
  void aPowerCutDuringChangesOfVotersLosesNothingEither() {
    Seeds.run(
        200,
        world -> {
          Group group = new Group(world);
          group.demandProgress(5000);
          group.changeVoters(2, world.random().nextLong(4000));
          Host old = world.pick(group.hosts);
          Runnable restore = old.backUp();
          group.changeVoters(2, world.random().nextLong(world.chance(0.5) ? 50 : 1500));
          group.hosts.forEach(Host::crash);
          restoreWithoutTrace(old, restore);
          group.hosts.forEach(group::boot);

          // A disk that is found out takes no further part, and two voters need both.
          long reached = group.appliedIndex;
          world.await(
              "commits, or the alarm",
              20_000,
              () -> group.appliedIndex > reached + 20 || !group.outdated.isEmpty());
          world.sleep(3000);
        });
  }

  @Test
  void aLearnerDoesNotPassForTheWitnessOfARestoredFolder() {
    Seeds.run(
        20,
        world -> {
          Group group = new Group(world);
          group.demandProgress(5000);
          Chain leading = group.leader();
          Host witness = group.hostOf(leading.self);
          Host old = group.followers().getFirst();
          Host unaware = group.followers().getLast();
          Host learner = group.hosts.get(3);
          unaware.crash();
          Runnable restore = old.backUp();
          group.demandProgress(5000);
          leading.lane.execute(() -> leading.log.add(Group.memberOn(learner)));
          world.await("the learner's state", 9000, () -> group.on(learner).appliedIndex() > 0);
          witness.crash();
          restore.run();
          group.heal(List.of(old, unaware));

          world.sleep(30_000);
          assertThat(group.leader()).isNull();
          group.boot(witness);
          group.demandProgress(20_000);
        });
  }

  /** Only their news tells followers of each other's writes. */
  @Test
  void aFollowerFindsOutTheOtherFollowersOldDiskWhileTheLeaderIsDown() {
    Seeds.run(
        20,
        world -> {
          Group group = new Group(world);
          group.demandProgress(5000);
          world.sleep(2000);
          Host old = world.pick(group.followers());
          Runnable restore = old.backUp();
          world.sleep(3000);
          group.hostOf(group.leader().self).crash();
          restoreWithoutTrace(old, restore);
          group.boot(old);

          world.await("the alarm", 5000, () -> group.outdated.contains(old));
        });
  }

  @Test
  void aWitnessThatFailsRightAfterItsAnswerDoesNotHoldTheOthersUpForGood() {
    Seeds.run(20, OldDiskTest::loseTheLongestLog);
  }

  @Test
  void aMachineThatIsRolledBackWholeWaitsForItsWitness() {
    Seeds.run(
        8,
        world -> {
          Group group = new Group(world);
          group.demandProgress(5000);
          Host witness = group.hostOf(group.leader().self);
          List<Host> followers = group.followers();
          followers.getLast().crash();
          Runnable restore = followers.getFirst().backUp();
          group.demandProgress(5000);
          witness.crash();
          restoreWithoutTrace(followers.getFirst(), restore);
          followers.getFirst().cutPower();

          group.heal(followers);
          world.sleep(30_000);

          assertThat(group.leader()).isNull();
          group.boot(witness);
          group.demandProgress(20_000);
        });
  }

  private static void loseTheLongestLog(World world) {
    Group group = new Group(world);
    group.demandProgress(5000);
    Host leader = group.hostOf(group.leader().self);
    List<Host> followers = group.followers();
    followers.forEach(Host::crash);
    world.sleep(300);
    group.hosts.forEach(Host::crash);
    leader.setDiskStuck(true);
    group.hosts.forEach(group::boot);
    world.sleep(500);
    leader.crash();
    group.demandProgress(20_000);
  }

  /** As a snapshot that includes the machine's memory. */
  private static void restoreWithoutTrace(Host host, Runnable restore) {
    restore.run();
    host.folder().renew();
  }
}
