package org.branchgraph.sim.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Nemesis.Fault;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.model.Shapes;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

class CampaignTest {
  @Test
  void promisesHoldWithoutFaults() {
    Seeds.run(20, world -> new Campaign(world, Shapes.any(world)).play(Set.of(), 0));
  }

  @Test
  void promisesHoldUnderFaults() {
    Seeds.run(200, CampaignTest::underFaults);
  }

  @Test
  void rulesAndLabelsHoldUnderFaults() {
    Set<Fault> faults = Set.of(Fault.CRASH, Fault.PARTITION, Fault.SPLIT, Fault.MOVE);
    Seeds.run(6, world -> new Campaign(world, Shapes.any(world)).withRules().play(faults, 2000));
  }

  @Test
  void promisesHoldOnTheRealStore() {
    Seeds.run(
        12,
        world -> {
          world.useRealStores();
          new Campaign(world, Shapes.any(world).withRetention(8000))
              .play(Set.of(Fault.CRASH, Fault.POWER_CUT, Fault.SPLIT, Fault.MOVE), 1500);
        });
  }

  @Test
  void promisesHoldForShortTransactionsAtTheirLeaders() {
    Seeds.run(30, world -> underFaults(world, 4));
  }

  @Test
  void promisesHoldWhileOneClockAfterAnotherIsWild() {
    Seeds.run(
        30,
        world -> {
          Fault other =
              world.pick(List.of(Fault.SPLIT, Fault.POWER_CUT, Fault.CRASH, Fault.PARTITION));
          new Campaign(world, Shapes.any(world).withRetention(8000))
              .play(Set.of(Fault.CLOCK_JUMP, other), 700);
        });
  }

  @Test
  void promisesHoldThoughDisksLoseTheirLastWritesWithoutATrace() {
    Set<Fault> faults = Set.of(Fault.LOST_WRITES, Fault.SPLIT, Fault.MOVE);
    Seeds.run(20, world -> new Campaign(world, Shapes.any(world)).play(faults, 700));
  }

  @Test
  void promisesHoldThoughChangesOfMembersAreStruck() {
    Set<Fault> faults = Set.of(Fault.WIPE_TWICE, Fault.CRASH_IN_MOVE, Fault.POWER_CUT);
    Seeds.run(20, world -> new Campaign(world, Shapes.any(world)).play(faults, 2000));
  }

  @Test
  void promisesHoldThoughDisksGoAwayAndComeBack() {
    Set<Fault> faults =
        Set.of(Fault.UNMOUNTED_DISK, Fault.SPLIT, Fault.CRASH_IN_MOVE, Fault.POWER_CUT);
    Seeds.run(20, world -> new Campaign(world, Shapes.any(world)).play(faults, 1500));
  }

  @Test
  void promisesHoldWhileBranchesAreDividedInOnePlan() {
    Seeds.run(
        8,
        world -> {
          SimSpec spec = SimSpec.of(world.pick(List.of(3, 6, 7, 9))).withShards(1, 2);
          new Campaign(world, world.chance(0.5) ? spec.withRetention(8000) : spec)
              .withDivisions()
              .play(Nemesis.someFaults(world), world.pick(List.of(700L, 2000L)));
        });
  }

  @Test
  void theSameSeedGivesTheSameTrace() {
    Seeds.forEach(
        6,
        seed ->
            assertThat(World.run(seed, CampaignTest::underFaults))
                .as("the trace of seed %d", seed)
                .isEqualTo(World.run(seed, CampaignTest::underFaults)));
  }

  private static void underFaults(World world) {
    if (world.seed() % 4 == 0) {
      world.useRealStores();
    }
    underFaults(world, 0);
  }

  private static void underFaults(World world, int scenarios) {
    SimSpec spec = Shapes.any(world);
    if (world.seed() % 10 == 3) {
      spec = spec.withShards(18, 1); // Too many for a steady stamp.
    }
    new Campaign(
            world, world.chance(0.6) ? spec.withRetention(world.pick(List.of(3000L, 8000L))) : spec)
        .withScenarios(scenarios)
        .play(Nemesis.someFaults(world), world.pick(List.of(700L, 2000L, 6000L)));
  }
}
