package org.branchgraph.core.view;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.stream.IntStream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.junit.jupiter.api.Test;

class InheritedCacheTest {
  private static final int BYTES = 1 << 20;

  private final InheritedCache cache = new InheritedCache(BYTES);

  @Test
  void aPageIsFoundOnlyForItsLayerItsSpanAndItsStamps() {
    Page older = page("a", 1).resumingAt(Keys.content("a"));
    cache.put(layer(1, 15), span("a"), older, 10, 20);
    cache.put(layer(1, 25), span("a"), page("a", 2), 21, 30);

    assertThat(cache.get(layer(1, 10), span("a"))).isEqualTo(older);
    assertThat(cache.get(layer(1, 20), span("a"))).isEqualTo(older);
    assertThat(cache.get(layer(1, 21), span("a"))).isEqualTo(page("a", 2));
    assertThat(cache.get(layer(1, 9), span("a"))).isNull();
    assertThat(cache.get(layer(1, 31), span("a"))).isNull();
    assertThat(cache.get(layer(2, 15), span("a"))).isNull();
    assertThat(cache.get(layer(1, 15), Spans.entity("a", Part.HEADER, Part.PROP))).isNull();
  }

  @Test
  void itStaysWithinItsBytesAndKeepsWhatIsInUse() {
    Layer layer = layer(1, 1);
    cache.put(layer, span("hot"), page("hot", 1000), 0, 1);
    for (int i = 0; i < 20_000; i++) {
      cache.put(layer, span("e" + i), page("e" + i, 1000), 0, 1);
      assertThat(cache.get(layer, span("hot"))).isNotNull();
    }
    long kept =
        IntStream.range(0, 20_000).filter(i -> cache.get(layer, span("e" + i)) != null).count();
    assertThat(kept * 1000).isBetween(BYTES / 2L, (long) BYTES);
  }

  @Test
  void aPartOfAPageHoldsBetweenTheSameStamps() {
    Page both = Pages.overlay(page("a", 10), page("b", 5000));
    cache.put(layer(1, 15), Spans.all(), both, 10, 20);

    assertThat(cache.getWithin(layer(1, 21), Spans.all(), span("a"))).isNull();
    assertThat(cache.getWithin(layer(1, 15), Spans.all(), span("a"))).isEqualTo(page("a", 10));
    assertThat(cache.get(layer(1, 20), span("a"))).isEqualTo(page("a", 10));
    assertThat(cache.get(layer(1, 9), span("a"))).isNull();
  }

  @Test
  void aPageThatIsOverwrittenWhileItIsReadIsAMiss() {
    InheritedCache small = new InheritedCache(16 << 10);
    Layer layer = layer(1, 1);
    List<Page> pages = IntStream.range(0, 60).mapToObj(i -> page("e" + i, 15 * i)).toList();
    IntStream.range(0, 300_000)
        .parallel()
        .forEach(
            step -> {
              int i = Math.floorMod(HashCommon.mix(step), pages.size());
              Page found = small.get(layer, span("e" + i));
              if (found == null) {
                small.put(layer, span("e" + i), pages.get(i), 0, 1);
              } else {
                assertThat(found).isEqualTo(pages.get(i));
              }
            });
  }

  private static Layer layer(int id, long stamp) {
    return new Layer(id, stamp, 0, true);
  }

  private static Span span(String id) {
    return Spans.entity(id, Part.HEADER, Part.OUT);
  }

  private static Page page(String id, int valueBytes) {
    ByteString value = ByteString.copyFrom(new byte[valueBytes]);
    return Pages.of(List.of(Records.of(Keys.header(id), value)), ByteString.EMPTY);
  }
}
