package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Fact.Tag;
import org.branchgraph.files.scratch.Scratch;
import org.branchgraph.files.scratch.Sorter;
import org.junit.jupiter.api.Test;

class SorterTest {
  @Test
  void factsComeBackByNameAndInFileOrderFromManyRuns() throws IOException {
    int names = 1_000;
    int lines = 300;
    try (var scratch = new Scratch()) {
      var sorter = new Sorter(scratch);
      IntStream.range(0, names * lines)
          .parallel()
          .forEach(i -> sorter.add(Fact.about("é" + i % names, Tag.ROW, 0, i / names, i)));
      var seen = new LongAdder();
      sorter.forEachRange(
          facts -> {
            while (facts.hasNext()) {
              long name = facts.peek().number();
              for (long line = 0; line < lines; line++) {
                Fact fact = facts.next();
                assertThat(fact.name() + " " + fact.line()).isEqualTo("é" + name + " " + line);
                seen.increment();
              }
            }
          });
      assertThat(seen.sum()).isEqualTo(sorter.size()).isEqualTo((long) names * lines);
    }
  }
}
