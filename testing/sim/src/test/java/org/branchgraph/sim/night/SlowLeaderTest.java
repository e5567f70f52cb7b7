package org.branchgraph.sim.night;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.world.Machine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One lane of forks on three machines, whose leader finds by itself that it is slow. */
class SlowLeaderTest {
  private static final Night.Shape ONE_COPYSET = new Night.Shape(3, 1, 2);

  // Consumers of this enum hold no state.
  @SuppressWarnings("ImmutableEnumChecker")
  enum Fault {
    PROCESSOR(machine -> machine.setProcessorShare(0.3), machine -> machine.setProcessorShare(1)),
    DISK(
        machine -> machine.setDiskOperationsPerSecond(8),
        machine -> machine.setDiskOperationsPerSecond(1e9)),
    NETWORK(machine -> machine.setLoss(0.05), machine -> machine.setLoss(0));

    final Consumer<Machine> strike;
    final Consumer<Machine> mend;

    Fault(Consumer<Machine> strike, Consumer<Machine> mend) {
      this.strike = strike;
      this.mend = mend;
    }
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void itHandsOverWithinTwoSecondsAndItsSuccessorStays(Fault fault) {
    play(
        night -> {
          SimNode slow = leader(night);
          Machine machine = night.busiestMachine();
          fault.strike.accept(machine);
          night.run(2);
          assertThat(leader(night)).isNotEqualTo(slow);

          List<SimNode> leaders = watchLeaders(night);
          Period struck = night.run(14);
          assertThat(night.scenarios.map().shards())
              .as("the shards, while it is still slow")
              .noneMatch(
                  shard ->
                      slow.address().equals(night.cluster.replication().leaderOf(shard.getId())));
          fault.mend.accept(machine);
          night.scenarios.offer(night.commitsPerSecond / 2);
          night.run(20);

          assertThat(struck.refusals()).isEmpty();
          assertThat(struck.only(each -> !each.onMain).p99Millis(Operation.Kind.EDIT))
              .isLessThan(50);
          assertThat(leaders).hasSize(1);
        });
  }

  /** With three slow machines, a change would only add a cold leader. */
  @ParameterizedTest
  @EnumSource(Fault.class)
  void leadershipDoesNotGoRoundWhenAllAreSlow(Fault fault) {
    play(
        night -> {
          List<SimNode> leaders = watchLeaders(night);
          night.machines.forEach(fault.strike);
          night.run(8);

          // A follower sends too little to know of its own loss, so each may be tried once.
          assertThat(leaders).doesNotHaveDuplicates();
          assertThat(leaders).hasSizeLessThanOrEqualTo(fault == Fault.NETWORK ? 3 : 1);
        });
  }

  private static void play(Consumer<Night> script) {
    Night.play(
        "a slow leader",
        ONE_COPYSET,
        1,
        night -> {
          night.scenarios.offer(1.5 * night.commitsPerSecond);
          night.run(9);
          script.accept(night);
        });
  }

  private static SimNode leader(Night night) {
    return night.scenarios.gateways().getFirst();
  }

  /** The forks' leaders from now on, in turn. */
  private static List<SimNode> watchLeaders(Night night) {
    List<SimNode> leaders = new ArrayList<>(List.of(leader(night)));
    int shard = night.scenarios.shardsOfForks().getFirst().getFirst().getId();
    night
        .world
        .lane()
        .every(
            50,
            () ->
                night.cluster.nodes().stream()
                    .filter(
                        node -> node.address().equals(night.cluster.replication().leaderOf(shard)))
                    .filter(node -> !node.equals(leaders.getLast()))
                    .forEach(leaders::add));
    return leaders;
  }
}
