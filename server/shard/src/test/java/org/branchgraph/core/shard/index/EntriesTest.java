package org.branchgraph.core.shard.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.TreeMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EntriesTest {
  @Test
  void everyIntervalHasExactlyItsEntries() {
    Random random = new Random(1);
    Entries entries = new Entries();
    TreeMultimap<Integer, String> model = TreeMultimap.create();
    for (int i = 0; i < 20_000; i++) {
      int value = random.nextInt(-300, 300);
      String id = "é".repeat(random.nextInt(50) == 0 ? 500 : 1) + random.nextInt(30);
      entries.add(key(value), id);
      model.put(value, id);
    }
    for (int i = 0; i < 500; i++) {
      int low = random.nextInt(-310, 310);
      int high = low + random.nextInt(-3, 20);
      List<String> found = new ArrayList<>();
      var interval = List.of(IndexKeys.between(key(low), key(high)));
      Entries.unpack(
          Objects.requireNonNull(entries.within(interval, 1 << 20)), (_, id) -> found.add(id));
      assertThat(found)
          .isEqualTo(
              IntStream.rangeClosed(low, high)
                  .boxed()
                  .flatMap(value -> model.get(value).stream())
                  .toList());
    }
    assertThat(entries.within(List.of(IndexKeys.atLeast(key(0))), 1000)).isNull();
  }

  private static ByteString key(int value) {
    return Objects.requireNonNull(IndexKeys.of(value));
  }
}
