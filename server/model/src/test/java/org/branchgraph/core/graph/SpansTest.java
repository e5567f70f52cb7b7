package org.branchgraph.core.graph;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpansTest {
  @Test
  void widensOnlyASpanThatStartsWithItsEntity() {
    assertThat(Spans.widenedToOwned(Spans.of(Keys.header("a"))))
        .isEqualTo(Spans.entity("a", Part.HEADER, Part.OUT));

    Span pastHeader = Spans.between(Keys.of("a", Part.HEADER, "z"), Keys.content("a"));
    assertThat(Spans.widenedToOwned(pastHeader)).isEqualTo(pastHeader);
  }
}
