package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.branchgraph.files.plan.Outline;
import org.branchgraph.files.scratch.Scratch;

class OutlineTest {
  private static final int ENTITIES = 12;

  /** Each number stands for a link: its source times the entity count, plus its target. */
  @Property
  void theHeadsReachEverythingAndNoneIsSpare(
      @ForAll @Size(max = 25) List<@IntRange(max = ENTITIES * ENTITIES - 1) Integer> links)
      throws IOException {
    List<Integer> heads;
    try (var scratch = new Scratch()) {
      var outline = new Outline(scratch, ENTITIES, links.size());
      for (int i = 1; i < ENTITIES; i++) {
        assertThat(outline.number("" + i)).isEqualTo(i);
      }
      for (int i = 0; i < links.size(); i++) {
        outline.setEnd(i, true, links.get(i) / ENTITIES);
        outline.setEnd(i, false, links.get(i) % ENTITIES);
      }
      outline.findHeads();
      heads = IntStream.range(0, ENTITIES).filter(outline::isHead).boxed().toList();
    }
    assertThat(reached(heads, links)).hasSize(ENTITIES);
    for (Integer head : heads) {
      List<Integer> others = new ArrayList<>(heads);
      others.remove(head);
      assertThat(reached(others, links)).doesNotContain(head);
    }
  }

  private static Set<Integer> reached(List<Integer> heads, List<Integer> links) {
    Set<Integer> reached = new HashSet<>(heads);
    reached.add(0);
    for (int round = 0; round < ENTITIES; round++) {
      links.stream()
          .filter(link -> reached.contains(link / ENTITIES))
          .forEach(link -> reached.add(link % ENTITIES));
    }
    return reached;
  }
}
