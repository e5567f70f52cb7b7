package org.branchgraph.core.shard.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.shard.StoredValues;
import org.junit.jupiter.api.Test;

class VersionsTest {
  @Test
  void itAnswersAsASortedMapDoesThoughVersionsComeLateOrTwice() {
    Random random = new Random(1);
    TreeMap<Long, byte[]> model = new TreeMap<>(Map.of(5L, new byte[0]));
    Versions versions = new Versions(5, new byte[0]);
    for (long now = 0; now < 20_000; now++) {
      long stamp = now + random.nextInt(12);
      byte[] value = {PageWriter.STORED_LIVE, (byte) random.nextInt()};
      versions.add(stamp, value);
      if (stamp >= model.firstKey()) {
        model.put(stamp, value);
      }
      for (int kept = 1 + random.nextInt(200); model.size() > kept; model.pollFirstEntry()) {
        versions.dropFirst();
      }

      long asked = now + random.nextInt(-30, 15);
      Map.Entry<Long, byte[]> then = model.floorEntry(asked);
      assertThat(versions.size()).isEqualTo(model.size());
      assertThat(versions.at(asked))
          .isEqualTo(then == null ? null : StoredValues.version(then.getKey(), then.getValue()));
    }
  }
}
