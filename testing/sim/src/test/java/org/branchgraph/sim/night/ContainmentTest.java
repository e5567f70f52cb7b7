package org.branchgraph.sim.night;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.night.Operation.Kind;
import org.branchgraph.sim.world.Machine;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** Trouble stays where it began: what one fault costs the rest of the {@link Night}. */
class ContainmentTest {
  private static final long LIMIT_MILLIS = 50;
  private static final long BRANCH_WAIT_MILLIS_MAX = 1500;

  private String title = "";

  @BeforeEach
  void noteTitle(TestInfo test) {
    title = test.getDisplayName();
  }

  @Test
  void aFrozenCopysetIsLeftAloneAndHoldsUpNoOtherFork() {
    Night.play(
        title,
        night -> {
          List<SimNode> set = night.copysetOfMain();
          Set<Integer> stuck = night.shardsOn(set);
          long before = packetsTo(set);
          Period steady = night.run(5);
          long usual = (packetsTo(set) - before) / 5;

          set.forEach(SimNode::pause);
          before = packetsTo(set);
          Period frozen = night.run(30);
          long sent = (packetsTo(set) - before) / 30;
          set.forEach(SimNode::resume);
          night.run(10);
          Period after = night.run(5);
          night.run(1);

          assertThat(sent).as("packets a second to it").isLessThan(usual / 4);
          requireUndisturbed(frozen.only(each -> !each.needs(stuck) && !each.onMain), steady);
          requireUndisturbed(after, steady);
        });
  }

  @Test
  void aFrozenCopysetHoldsBackNoOtherShardOfMain() {
    Night.play(
        title,
        night -> {
          List<SimNode> set = night.copysetOfMain();
          Set<Integer> stuck = night.shardsOn(set);
          Period steady = night.run(5);
          set.forEach(SimNode::pause);
          Period frozen = night.run(10);
          SimNode asked = night.scenarios.gateways().getFirst();
          List<ShardStatus> shards = night.cluster.statusFrom(asked).getShardsList();

          assertThat(shards)
              .filteredOn(shard -> shard.getLagMillis() > 5000 && !stuck.contains(shard.getId()))
              .extracting(ShardStatus::getId)
              .as("other shards that lag")
              .isEmpty();
          requireUndisturbed(frozen.only(each -> !each.needs(stuck)), steady);
        });
  }

  @Test
  void aMachineWithAThirdOfItsProcessorTime() {
    slowMachine(machine -> machine.setProcessorShare(1 / 3.0));
  }

  @Test
  void aMachineWhoseTimeIsStolenLeadsNothing() {
    Night.play(
        title,
        night -> {
          night.scenarios.offer(night.commitsPerSecond / 4);
          Machine robbed = night.busiestMachine();
          robbed.countStolenTime();
          robbed.setProcessorShare(0.4);
          night.run(20);
          assertThat(night.scenarios.map().shards())
              .map(shard -> night.cluster.replication().leaderOf(shard.getId()))
              .doesNotContainAnyElementsOf(
                  night.nodesOn(robbed).stream().map(SimNode::address).toList());
        });
  }

  @Test
  void aMachineWithAThirdOfItsPackets() {
    slowMachine(machine -> machine.setPacketsPerSecond(Night.PACKETS_PER_SECOND / 3));
  }

  @Test
  void aMachineThatLosesPackets() {
    slowMachine(machine -> machine.setLoss(0.05));
  }

  @Test
  void aMachineThatSendsLate() {
    slowMachine(4, machine -> machine.setLateMillis(60));
  }

  @Test
  void aMachineWithASlowDisk() {
    slowMachine(machine -> machine.setDiskOperationsPerSecond(100));
  }

  @Test
  void aMachineWithPackedLeadersFreezes() {
    absentMachine(4, SimNode::pause, SimNode::resume);
  }

  @Test
  void aMachineWithPackedLeadersLosesPower() {
    absentMachine(1, SimNode::cutPower, SimNode::start);
  }

  @Test
  void afterABurstThatFillsTheCoresACommitCostsWhatItDid() {
    burst(3);
  }

  /** With more cores each is slower, so the lanes are nearly full before the burst. */
  @Test
  void afterABurstThatFillsTheLanesACommitCostsWhatItDid() {
    burst(6);
  }

  private void burst(int cores) {
    Night.play(
        title,
        new Night.Shape(24, 24, cores),
        1,
        night -> {
          night.fitCoresTo(0.7);
          Period steady = night.run(5);
          night.scenarios.offer(2 * night.commitsPerSecond);
          night.run(10);
          night.scenarios.offer(night.commitsPerSecond);
          night.run(10);
          Period after = night.run(5);
          night.run(1);

          requireUndisturbed(after, steady);
          assertThat(after.microsPerCommit())
              .as("the cost of a commit")
              .isLessThan(steady.microsPerCommit() * 11 / 10);
        });
  }

  @Test
  void thriceTheCapacityIsOfferedToColdNodes() {
    Night.play(
        title,
        new Night.Shape(9, 3, 1),
        1,
        night -> {
          night.scenarios.offer(night.commitsPerSecond / 2);
          night.fitCoresTo(0.5);
          double capacity = night.commitsPerSecond;
          Period steady = night.run(10);
          List<Integer> lost = night.watchForLostLeaders();

          night.machines.forEach(machine -> machine.slowDown(2));
          night.scenarios.offer(3 * capacity);
          Period cold = night.run(20);
          night.machines.forEach(machine -> machine.slowDown(0.5));
          Period warm = night.run(100);
          night.scenarios.offer(capacity / 2);
          night.run(5);
          Period after = night.run(10);
          night.run(1);

          assertThat(cold.commits() + warm.commits())
              .as("commits during the overload")
              .isGreaterThan((long) (0.8 * 120 * capacity));
          assertThat(lost).as("shards that lost their leaders").isEmpty();
          requireUndisturbed(after, steady);
        });
  }

  /** Full batches make a commit cheaper, so thrice the capacity at half load overloads nothing. */
  @Test
  @KnownIssue(
      cause = "a commit gets dearer in a deep overload; the reason is not traced",
      failsWith = "the p99 afterwards|a second during the overload")
  void warmNodesAreOfferedThriceWhatTheyCanCommit() {
    Night.play(
        title,
        new Night.Shape(9, 3, 1),
        5,
        night -> {
          night.scenarios.offer(night.commitsPerSecond / 2);
          night.fitCoresTo(0.5);
          Period steady = night.run(5);
          night.scenarios.offer(3 * night.commitsPerSecond);
          night.run(10);
          long capacity = night.run(5).commitsPerSecond();

          night.scenarios.offer(3.0 * capacity);
          Period overloaded = night.run(20);
          night.scenarios.offer(night.commitsPerSecond / 2);
          night.run(5);
          Period after = night.run(10);
          night.run(1);

          assertThat(overloaded.commitsPerSecond())
              .as("commits a second during the overload")
              .isBetween(capacity * 8 / 10, 2 * capacity);
          assertThat(after.p99Millis(Kind.EDIT))
              .as("the p99 afterwards")
              .isLessThanOrEqualTo(Math.max(LIMIT_MILLIS, 2 * steady.p99Millis(Kind.EDIT)));
        });
  }

  private void slowMachine(Consumer<Machine> fault) {
    slowMachine(1, fault);
  }

  private void slowMachine(int seeds, Consumer<Machine> fault) {
    Night.play(
        title,
        Night.Shape.USUAL,
        seeds,
        night -> {
          Period steady = night.run(5);
          fault.accept(night.busiestMachine());
          night.run(3);
          night.run(7);
          Period slowed = night.run(10);
          night.run(1);
          requireUndisturbed(slowed, steady);
        });
  }

  private void absentMachine(int seeds, Consumer<SimNode> leave, Consumer<SimNode> comeBack) {
    Night.play(
        title,
        Night.Shape.USUAL,
        seeds,
        night -> {
          Period steady = night.run(5);
          List<SimNode> nodes = night.nodesOn(night.busiestMachine());
          nodes.forEach(leave);
          Period absent = night.run(30);
          nodes.forEach(comeBack);
          Period returning = night.run(10);
          Period after = night.run(5);
          night.run(1);

          requireShortWaits(returning, "on its return");
          requireShortWaits(absent, "while absent");
          long settled = absent.fromMillis() + 10_000;
          requireUndisturbed(absent.only(each -> each.beganMillis > settled), steady);
          requireUndisturbed(after, steady);
        });
  }

  private static void requireShortWaits(Period period, String when) {
    assertThat(period.refusals()).isEmpty();
    assertThat(period.only(each -> each.kind == Kind.EDIT).longestMillis())
        .as("the slowest edit %s", when)
        .isLessThan(BRANCH_WAIT_MILLIS_MAX);
  }

  /** Nothing is refused, and every p99 is within its limit or twice its steady value. */
  private static void requireUndisturbed(Period period, Period steady) {
    assertThat(period.refusals().stream().distinct().limit(5)).as("%s", period).isEmpty();
    for (Kind kind : Period.KINDS_WITH_LIMITS) {
      assertThat(period.p99Millis(kind))
          .as("the p99 of %s in %s", kind, period)
          .isLessThanOrEqualTo(Math.max(LIMIT_MILLIS, 2 * steady.p99Millis(kind)));
    }
  }

  private static long packetsTo(List<SimNode> nodes) {
    return nodes.stream().mapToLong(node -> node.host().packetsFromPeers()).sum();
  }
}
