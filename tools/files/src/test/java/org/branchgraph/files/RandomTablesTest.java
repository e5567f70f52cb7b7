package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.branchgraph.client.Link;
import org.branchgraph.files.ImportOptions.Existing;
import org.branchgraph.files.plan.Edits;
import org.branchgraph.files.values.JsonValues;
import org.jspecify.annotations.Nullable;

/**
 * A table is edited at random, and some or all of its rows are imported again, in any order,
 * spelling and format, and with crashes. The branch must then say what the table says, and keep
 * what was added to it by hand.
 */
class RandomTablesTest {
  private static final int REACHES = 8;
  private static final int ROUNDS = 6;

  enum Shape {
    /** Each row names the reach that it flows to. */
    DOWNSTREAM,
    /** Each row names the reach that feeds it. */
    UPSTREAM,
    /** The links have a file of their own, and may be parallel. */
    TWO_FILES
  }

  private record Channel(int far, @Nullable Double share) {}

  private record Reach(Map<String, Object> props, List<Channel> channels) {}

  private final Map<Integer, Reach> table = new TreeMap<>();

  /** The links that were given a prop by hand, and have been in the table ever since. */
  private final Set<String> marked = new HashSet<>();

  private final MemoryGraph graph = new MemoryGraph();
  private Random random = new Random(0);
  private Shape shape = Shape.DOWNSTREAM;

  @Property(tries = 150)
  void theBranchFollowsItsTable(@ForAll long seed, @ForAll Shape shape) throws IOException {
    var history = new RandomTablesTest();
    history.random = new Random(seed);
    history.shape = shape;
    Path dir = Files.createTempDirectory("tables");
    try {
      history.run(dir);
    } finally {
      MoreFiles.deleteRecursively(dir);
    }
  }

  private void run(Path dir) throws IOException {
    // This row is never edited, so the branch always shows the columns' types.
    Map<String, Object> types = Map.of("km", 0.5, "n", 1L, "code", "007");
    table.put(REACHES, new Reach(types, List.of(new Channel(REACHES, 0.5))));
    IntStream.range(0, REACHES).forEach(id -> table.put(id, reach()));
    load(files(dir, table.keySet(), Existing.ASK, false));
    graph.put("" + REACHES, "", Map.of("own", true));
    for (int round = 0; round < ROUNDS; round++) {
      markOneLink();
      Set<Integer> edited = new TreeSet<>();
      boolean all = random.nextInt(3) == 0;
      for (int edits = random.nextInt(4); edits >= 0; edits--) {
        int id = random.nextInt(REACHES);
        table.put(id, reach());
        edited.add(id);
      }
      if (all) {
        table.remove(random.nextInt(REACHES));
      }
      table.values().forEach(reach -> dropChannelsToNothing(reach.channels));
      load(
          files(
              dir,
              all ? table.keySet() : edited,
              all ? Existing.REPLACE_ALL : Existing.REPLACE,
              random.nextBoolean()));
      check();
    }
  }

  private void dropChannelsToNothing(List<Channel> channels) {
    if (channels.stream().anyMatch(channel -> !table.containsKey(channel.far))) {
      channels.removeIf(channel -> !table.containsKey(channel.far));
    }
  }

  private void load(ImportOptions options) throws IOException {
    if (options.existing != Existing.ASK && random.nextBoolean()) {
      graph.load(options, random.nextInt(8));
    }
    graph.load(options, Long.MAX_VALUE);
    assertThat(graph.load(options, Long.MAX_VALUE)).as("edits of a repeated import").isZero();
  }

  private void markOneLink() {
    List<Link> links = List.copyOf(graph.links.values());
    Link link = links.get(random.nextInt(links.size()));
    if (links.stream().filter(other -> ends(other).equals(ends(link))).count() == 1) {
      Map<String, Object> props = new HashMap<>(link.props());
      props.put("loss", 0.25);
      graph.link(Edits.with(link, link.key(), props));
      marked.add(ends(link));
    }
  }

  private void check() {
    List<String> expected = new ArrayList<>();
    Map<String, Integer> parallels = new HashMap<>();
    table.forEach(
        (id, reach) -> {
          assertThat(Maps.filterKeys(graph.props("" + id), name -> !name.matches("far|own")))
              .isEqualTo(reach.props);
          for (Channel channel : reach.channels) {
            String ends = shape == Shape.UPSTREAM ? channel.far + ">" + id : id + ">" + channel.far;
            expected.add(ends + " " + channel.share);
            parallels.merge(ends, 1, Integer::sum);
          }
        });
    assertThat(graph.entities).hasSameSizeAs(table);
    assertThat(graph.props("" + REACHES)).containsKey("own");
    assertThat(graph.links.values())
        .allMatch(link -> Set.of("share", "loss").containsAll(link.props().keySet()))
        .extracting(link -> ends(link) + " " + link.props().get("share"))
        .containsExactlyInAnyOrderElementsOf(expected);
    marked.removeIf(ends -> parallels.getOrDefault(ends, 0) != 1);
    assertThat(graph.links.values())
        .filteredOn(link -> marked.contains(ends(link)))
        .allMatch(link -> link.props().containsKey("loss"));
  }

  private Reach reach() {
    Map<String, Object> props = new HashMap<>();
    props.put("km", random.nextInt(8) / 2.0);
    props.put("n", (long) random.nextInt(4));
    props.put("code", List.of("01", "12", "300").get(random.nextInt(3)));
    props.remove(List.of("km", "n", "code", "", "").get(random.nextInt(5)));
    List<Channel> channels = new ArrayList<>();
    for (int count = random.nextInt(4); count > 0; count--) {
      var channel =
          new Channel(
              random.nextInt(REACHES), random.nextInt(4) == 0 ? null : random.nextInt(4) / 2.0);
      if (shape == Shape.TWO_FILES || !channels.contains(channel)) {
        channels.add(channel);
      }
    }
    return new Reach(props, channels);
  }

  private ImportOptions files(Path dir, Set<Integer> ids, Existing existing, boolean json)
      throws IOException {
    List<Map<String, Object>> reaches = new ArrayList<>();
    List<Map<String, Object>> channels = new ArrayList<>();
    for (int id : ids) {
      Reach reach = table.get(id);
      Map<String, Object> row = new HashMap<>(reach.props);
      row.put("id", (long) id);
      if (shape == Shape.TWO_FILES || reach.channels.isEmpty()) {
        reaches.add(row);
      }
      for (Channel channel : reach.channels) {
        Map<String, Object> link = new HashMap<>(row);
        link.put("far", (long) channel.far);
        link.put("share", channel.share);
        (shape == Shape.TWO_FILES ? channels : reaches).add(link);
      }
    }
    var options = new ImportOptions();
    options.existing = existing;
    options.type = "Reach";
    options.sourceColumn = shape == Shape.UPSTREAM ? "far" : "id";
    options.targetColumn = shape == Shape.UPSTREAM ? "id" : "far";
    if (shape == Shape.TWO_FILES) {
      options.entities = write(dir.resolve("reaches"), reaches, json, "id", "km", "n", "code");
      options.links = write(dir.resolve("channels"), channels, false, "id", "far", "share");
    } else {
      reaches.add(reaches.get(random.nextInt(reaches.size())));
      options.entities =
          write(dir.resolve("river"), reaches, json, "id", "far", "km", "n", "code", "share");
      options.links = options.entities;
      options.linkColumns = List.of("share");
    }
    return options;
  }

  private List<Path> write(Path file, List<Map<String, Object>> rows, boolean json, String... names)
      throws IOException {
    List<String> columns = Arrays.asList(names);
    Collections.shuffle(columns, random);
    Collections.shuffle(rows, random);
    // The first import sets the types, so it spells all plainly.
    Set<String> respelled =
        columns.stream()
            .filter(_ -> !graph.entities.isEmpty() && random.nextBoolean())
            .collect(Collectors.toSet());
    List<String> lines = new ArrayList<>(json ? List.of() : List.of(String.join(",", columns)));
    for (Map<String, Object> row : rows) {
      Map<String, Object> cells = new LinkedHashMap<>();
      columns.forEach(
          name ->
              cells.put(name, respelled.contains(name) ? respelled(row.get(name)) : row.get(name)));
      lines.add(
          json
              ? JsonValues.format(cells)
              : cells.values().stream()
                  .map(cell -> Objects.toString(cell, ""))
                  .collect(Collectors.joining(",")));
    }
    return List.of(Files.write(file, lines));
  }

  /** As data frames write integers, and spreadsheets whole doubles. */
  private static @Nullable Object respelled(@Nullable Object value) {
    return switch (value) {
      case Long integer -> integer.doubleValue();
      case Double real when real % 1 == 0 -> real.longValue();
      case null, default -> value;
    };
  }

  private static String ends(Link link) {
    return link.source() + ">" + link.target();
  }
}
