package org.branchgraph.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.shard.cache.CachedRow;
import org.branchgraph.core.shard.cache.ChunkedRow;
import org.junit.jupiter.api.Test;

class ChunkedRowTest {
  private static final int LAYER = 7;
  private static final int STEPS = 6000;

  private final Random random = new Random(1);
  private final NavigableMap<ByteString, Version> model = new TreeMap<>(Spans.ORDER);

  @Test
  void readsAsASortedMapDoesWhileItGrowsEmptiesAndGrowsAgain() {
    for (int i = 0; i < 500; i++) {
      Version version = version(1);
      model.put(version.getKey(), version);
    }
    ChunkedRow row = new ChunkedRow(CachedRow.of(Pages.of(model.values(), ByteString.EMPTY)));
    for (int step = 1; step <= 2 * STEPS; step++) {
      if (step == STEPS) {
        List.copyOf(model.values()).forEach(version -> remove(row, version));
        assertThat(row.bytes()).isZero();
      } else if (random.nextInt(5) == 0 && !model.isEmpty()) {
        var entry = model.ceilingEntry(key());
        remove(row, (entry == null ? model.firstEntry() : entry).getValue());
      } else {
        // Commits are not applied quite in the order of their stamps.
        put(row, version(step + random.nextInt(500)));
      }
      requireSameRead(row, random.nextBoolean() ? 0 : random.nextInt(step + 500));
    }
  }

  private void put(ChunkedRow row, Version version) {
    ByteString live = ByteString.copyFrom(new byte[] {1}).concat(version.getValue());
    row.put(stored(version), version.hasValue() ? live.toByteArray() : new byte[0]);
    model.merge(
        version.getKey(), version, (old, next) -> old.getStamp() > next.getStamp() ? old : next);
  }

  private void remove(ChunkedRow row, Version version) {
    assertThat(row.remove(Keys.stored(LAYER, version.getKey(), version.getStamp() + 1))).isFalse();
    assertThat(row.remove(stored(version))).isTrue();
    model.remove(version.getKey());
  }

  private void requireSameRead(ChunkedRow row, long since) {
    List<ByteString> ends = Stream.of(key(), key()).sorted(Spans.ORDER).toList();
    Span span =
        random.nextBoolean()
            ? Spans.links("hub", false, null)
            : Spans.between(ends.getFirst(), ends.getLast());
    int limit = random.nextInt(random.nextBoolean() ? 100 : 3000);
    List<Version> all =
        model.subMap(span.getFrom(), span.getTo()).values().stream()
            .filter(version -> version.getStamp() > since)
            .toList();

    Page page = row.page(span, since, limit, Integer.MAX_VALUE);

    assertThat(Pages.versions(page)).isEqualTo(all.subList(0, Math.min(limit, all.size())));
    assertThat(page.getResume())
        .isEqualTo(all.size() > limit ? all.get(limit).getKey() : ByteString.EMPTY);
    assertThat(row.count()).isEqualTo(model.size());
    assertThat(row.newest()).isGreaterThanOrEqualTo(Pages.newest(page));
  }

  private Version version(long stamp) {
    Version.Builder version = Version.newBuilder().setKey(key()).setStamp(stamp);
    byte[] value = new byte[random.nextInt(100) == 0 ? 9000 : random.nextInt(20)];
    random.nextBytes(value);
    return (random.nextInt(5) == 0 ? version : version.setValue(ByteString.copyFrom(value)))
        .build();
  }

  private ByteString key() {
    return Keys.of("hub", Part.OUT, "has", "gauge/" + random.nextInt(2000), "k");
  }

  private static byte[] stored(Version version) {
    return Keys.stored(LAYER, version.getKey(), version.getStamp());
  }
}
