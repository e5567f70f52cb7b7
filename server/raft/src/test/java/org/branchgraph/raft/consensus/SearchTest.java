package org.branchgraph.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.raft.consensus.Search.Event;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A member that is no founder gets its state only through a compaction. {@code -Dsearch='abc
 * ELECTION=4 PROPOSAL=1'} searches with those founders and bounds instead.
 */
class SearchTest {

  static Stream<String> bounds() {
    String chosen = System.getProperty("search");
    return chosen != null
        ? Stream.of(chosen.split(","))
        : Stream.of(
            "abc ELECTION=3",
            "abc ELECTION=2 PROPOSAL=1",
            "abc ELECTION=2 CRASH=1",
            "abc ELECTION=2 READ=2",
            "abc ELECTION=2 COMPACTION=1",
            "abc ELECTION=2 CHANGE=1",
            "ab ELECTION=3 CHANGE=2",
            "a ELECTION=2 CHANGE=1 CRASH=1",
            "a ELECTION=3 COMPACTION=1 REPLACEMENT=1 CHANGE=1",
            "ab ELECTION=2 COMPACTION=1 REPLACEMENT=1");
  }

  @ParameterizedTest
  @MethodSource("bounds")
  void everyStateWithinTheBoundsIsSafe(String text) {
    String[] words = text.split("[ =]");
    Map<Event, Integer> bounds = new EnumMap<>(Event.class);
    for (int i = 1; i < words.length; i += 2) {
      bounds.put(Event.valueOf(words[i]), Integer.parseInt(words[i + 1]));
    }
    int states = new Search(words[0], bounds).run();
    System.out.printf("%s: %,d states%n", text, states);
    assertThat(states).isGreaterThan(100);
  }
}
