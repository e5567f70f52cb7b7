package org.branchgraph.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.raft.consensus.OldDiskModel.Bounds;
import org.branchgraph.raft.consensus.OldDiskModel.Rule;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Bounds are the numbers of members, founders, elections, proposals, changes and replacements.
 * {@code -DoldDisk='4 3 3 0 2 1'} searches with those instead.
 */
class OldDiskModelTest {

  static Stream<String> bounds() {
    String chosen = System.getProperty("oldDisk");
    return chosen != null
        ? Stream.of(chosen.split(","))
        : Stream.of(
            "3 3 3 0 0 0",
            "3 3 2 0 1 0",
            "3 2 2 0 2 0",
            "4 3 1 0 1 0",
            "3 2 2 0 1 1",
            "4 3 1 0 0 1");
  }

  @ParameterizedTest
  @MethodSource("bounds")
  void noCommitIsLostAndAMajorityGoesOn(String bounds) {
    int states = search(bounds, EnumSet.allOf(Rule.class));
    System.out.printf("%s: %,d states%n", bounds, states);
    assertThat(states).isGreaterThan(100);
  }

  @ParameterizedTest
  @CsvSource({
    "FLOOR, 3 3 2 0 0 0, leader completeness",
    "SPENT_VOTE, 3 3 2 0 0 0, one leader for a term",
    "ASK_EVERY_WITNESS, 3 3 2 0 0 0, one leader for a term",
    "WAIT_FOR_STRANGERS, 3 2 2 0 1 0, leader completeness",
    "NEWEST_VOTERS, 4 3 1 0 2 0, a majority goes on",
    "LEARNERS_SET_NO_FLOOR, 4 3 1 1 0 0, a majority goes on",
    "COMMIT_FROM_THE_CHANGE_ON, 3 2 2 1 1 0, leader completeness",
    "MAJORITY_BEFORE_REPLACEMENT, 4 3 2 0 0 1, leader completeness",
    "TESTIMONY_NAMES_REPLACEMENT, 4 3 1 0 0 1, a majority goes on"
  })
  void everyRuleIsNeeded(Rule omitted, String bounds, String broken) {
    assertThatThrownBy(() -> search(bounds, EnumSet.complementOf(EnumSet.of(omitted))))
        .hasMessageContaining(broken);
  }

  private static int search(String text, Set<Rule> rules) {
    int[] values = Stream.of(text.split(" ")).mapToInt(Integer::parseInt).toArray();
    Bounds bounds = new Bounds(values[0], values[1], values[2], values[3], values[4], values[5]);
    return new OldDiskModel(bounds, rules).run();
  }
}
