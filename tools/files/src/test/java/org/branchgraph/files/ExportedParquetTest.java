package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.export.JsonLinesWriter;
import org.branchgraph.files.values.JsonValues;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An export in Parquet is read back as the same export in JSON Lines is, whatever the props. */
class ExportedParquetTest {
  private static final List<String> NAMES =
      List.of(
          "km",
          "Km",
          "a.b",
          "id",
          "type",
          "key",
          "props",
          "kept",
          "~props",
          "~kept",
          "$bytes",
          "x:int",
          " é",
          ":LABEL",
          "~cells",
          "ID",
          "__index_level_0__");

  private static final List<Object> SCALARS =
      List.of(
          true,
          false,
          0L,
          -7L,
          Long.MAX_VALUE,
          2.0,
          -0.0,
          0.1,
          Double.NaN,
          Double.longBitsToDouble(0x7ff8000000000001L),
          Double.NEGATIVE_INFINITY,
          "",
          "007",
          "NaN",
          "\uFFFD=\"\n",
          ByteString.EMPTY,
          ByteString.copyFrom(new byte[] {-1, 0}));

  @TempDir private Path dir;

  @Test
  void randomGraphsComeBackExactly() throws IOException {
    for (int seed = 0; seed < Integer.getInteger("sim.seeds", 40); seed++) {
      assertThat(readBack(seed, 0, ".parquet"))
          .as("seed %s", seed)
          .isEqualTo(readBack(seed, 0, ".jsonl"));
    }
  }

  @Test
  void soDoWideOnes() throws IOException {
    for (int seed = 0; seed < 2; seed++) {
      assertThat(readBack(seed, 1100, ".parquet")).isEqualTo(readBack(seed, 1100, ".jsonl"));
    }
  }

  /**
   * @param days how many further props each entity has
   */
  private List<String> readBack(int seed, int days, String extension) throws IOException {
    var options = new ImportOptions();
    options.entities = List.of(dir.resolve("entities" + extension));
    options.links = List.of(dir.resolve("links" + extension));
    var random = new Random(seed);
    int count = random.nextInt(30);
    List<Object> pool =
        Stream.generate(() -> pick(SCALARS, random)).limit(1 + random.nextInt(8)).toList();
    try (var entities = new JsonLinesWriter(options.entities.getFirst());
        var links = new JsonLinesWriter(options.links.getFirst(), true)) {
      for (int i = 0; i < count; i++) {
        ByteString content = ByteString.copyFromUtf8(pick(List.of("", "", "text"), random));
        Map<String, Object> props = props(pool, random);
        for (int day = 0; day < days; day++) {
          props.put("day" + day, day % 7 == 0 ? List.of(pick(pool, random)) : pick(pool, random));
        }
        entities.write(
            new Entity(
                "0" + i, pick(List.of("", "Reach"), random), props, content, random.nextBoolean()));
        List<Link.Origin> origins =
            random.nextBoolean() ? List.of() : List.of(new Link.Origin("t", "r"));
        links.write(
            new Link(
                "0" + i,
                "to",
                "0" + random.nextInt(count),
                pick(List.of("1", "k"), random),
                props(pool, random),
                origins));
      }
      entities.publish();
      links.publish();
    }
    var graph = new MemoryGraph();
    graph.load(options, Long.MAX_VALUE);
    assertThat(graph.entities.size()).isGreaterThanOrEqualTo(count);
    return Stream.concat(
            graph.entities.values().stream()
                .map(it -> List.of(it.id(), it.type(), it.props(), it.content(), it.kept())),
            graph.links.values().stream()
                .map(
                    it ->
                        List.of(
                            it.source(),
                            it.target(),
                            it.key(),
                            it.props(),
                            it.origins().toString())))
        .map(JsonValues::format)
        .sorted()
        .toList();
  }

  private static Map<String, Object> props(List<Object> pool, Random random) {
    Map<String, Object> props = new HashMap<>();
    for (int left = random.nextInt(6); left > 0; left--) {
      String name = pick(NAMES, random);
      boolean isList = random.nextInt(10) < (name.length() % 2 == 0 ? 1 : 8);
      props.put(
          name,
          isList
              ? Stream.generate(() -> pick(pool, random)).limit(random.nextInt(3)).toList()
              : pick(pool, random));
    }
    return props;
  }

  private static <T> T pick(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
