package org.branchgraph.core.collector.prune;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongSortedSets;
import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Version;
import org.junit.jupiter.api.Test;

class LastCommitsTest {
  @Test
  void roundThatComesToAnEntityTwiceKeepsItsTrace() {
    RetainedStamps retainedStamps =
        new RetainedStamps(
            100,
            LongSortedSets.EMPTY_SET,
            LongSortedSets.EMPTY_SET,
            -1,
            new Relatives(Stream.of()),
            0,
            Long.MAX_VALUE,
            0);
    Version tombstone = Version.newBuilder().setKey(Keys.header("gauge")).setStamp(7).build();
    LastCommits round = new LastCommits();

    List<Version> traces = round.traces(1, retainedStamps, List.of(tombstone));

    assertThat(round.traces(1, retainedStamps, traces)).hasSize(1).isEqualTo(traces);
  }
}
