package org.branchgraph.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.branchgraph.client.Link;
import org.branchgraph.files.ImportOptions.Existing;
import org.branchgraph.files.plan.Edits;
import org.branchgraph.files.rows.LinkKeys;
import org.branchgraph.files.values.Numerals;

/**
 * Several tables link the same few places with one type, and are corrected at random, in part or
 * whole and with crashes. A refusal is answered with --add. No table may lose a link, and no link
 * may stay that no table has, unless --add kept it. A table with a name is refused only if it could
 * be another one renamed: it has no link at its rows' reaches, and repeats one.
 */
class SeveralTablesTest {
  private static final int ROUNDS = 14;
  private static final List<List<String>> PLACES =
      List.of(
          List.of("a", "b", "c", "d"),
          List.of("1", "2", "3", "4"),
          List.of("2.1", "2.10", "2.20", "2.9"));
  private static final List<String> REACHES = List.of("101", "102", "103");

  enum Table {
    DOWN("id", "down"),
    DIVERSION("id", "diversion"),
    FEEDER("up", "id"),
    JUNCTIONS("from", "to");

    final String source;
    final String target;

    Table(String source, String target) {
      this.source = source;
      this.target = target;
    }
  }

  /** How the table of reaches between junctions begins. */
  enum Start {
    PLAIN,
    WITH_KEYS,
    /** All tables have names, and the canals are one of them. */
    NAMED,
    BY_AN_EARLIER_RELEASE
  }

  private record Ends(String source, String target) {
    static Ends of(Link link) {
      return new Ends(link.source(), link.target());
    }

    boolean areLinked() {
      return !source.isEmpty() && !target.isEmpty();
    }
  }

  private final MemoryGraph graph = new MemoryGraph();
  private final Map<Table, Map<String, Ends>> tables = new TreeMap<>();
  private final Set<Link> canals = new HashSet<>();
  private final Set<Link> keptByAdd = new HashSet<>();
  private final List<String> history = new ArrayList<>();
  private Random random = new Random(0);
  private List<String> places = List.of();
  private Start start = Start.PLAIN;
  private boolean mayBeRenamed;

  @Property(tries = 120, shrinking = ShrinkingMode.OFF)
  void noTableLosesALinkToAnother(@ForAll long seed, @ForAll Start start) throws IOException {
    var run = new SeveralTablesTest();
    run.random = new Random(seed);
    run.start = start;
    Path dir = Files.createTempDirectory("tables");
    try {
      run.run(dir.resolve("table.csv"));
    } finally {
      MoreFiles.deleteRecursively(dir);
    }
  }

  private void run(Path file) throws IOException {
    places = any(PLACES);
    places.forEach(id -> graph.put(id, "", Map.of()));
    for (int i = random.nextInt(4); i > 0; i--) {
      canals.add(new Link(any(places), "link", any(places), "0", Map.of("capacity", 50L)));
    }
    var origins =
        start == Start.NAMED ? List.of(new Link.Origin("canals", "")) : List.<Link.Origin>of();
    canals.forEach(canal -> graph.link(Edits.withOrigins(canal, origins)));
    history.add("canals " + graph.shownLinks());
    if (start == Start.BY_AN_EARLIER_RELEASE) {
      loadAsAnEarlierRelease();
    }
    List<Table> used = Stream.generate(() -> any(List.of(Table.values()))).limit(3).toList();
    for (int round = 0; round < ROUNDS; round++) {
      Table table = any(used);
      Map<String, Ends> rows = tables.computeIfAbsent(table, _ -> new TreeMap<>());
      Map<String, Ends> changed = new TreeMap<>();
      for (int i = random.nextInt(3); i >= 0; i--) {
        String id = any(table == Table.JUNCTIONS ? REACHES : places);
        changed.put(id, ends(table, id));
      }
      rows.putAll(changed);
      load(table, random.nextBoolean() ? rows : changed, file);
      check();
    }
  }

  /** It counted the links between two ends, and copied the row onto its link. */
  private void loadAsAnEarlierRelease() {
    Map<Ends, Integer> counts = new HashMap<>();
    canals.forEach(canal -> counts.put(Ends.of(canal), 1));
    for (String id : REACHES) {
      var ends = new Ends(any(places), any(places));
      tables.computeIfAbsent(Table.JUNCTIONS, _ -> new TreeMap<>()).put(id, ends);
      graph.put(id, "", Map.of("from", typed(ends.source), "to", typed(ends.target)));
      String key = LinkKeys.counted(counts.merge(ends, 1, Integer::sum) - 1);
      graph.link(new Link(ends.source, "link", ends.target, key, Map.of("id", typed(id))));
    }
    history.add("earlier " + graph.shownLinks());
  }

  private static Object typed(String cell) {
    if (cell.contains(".")) {
      return Double.valueOf(cell);
    }
    return Numerals.isDigits(cell) ? Long.valueOf(cell) : cell;
  }

  private Ends ends(Table table, String id) {
    String far = random.nextInt(5) == 0 ? "" : any(places);
    return switch (table) {
      case DOWN, DIVERSION -> new Ends(id, far);
      case FEEDER -> new Ends(far, id);
      case JUNCTIONS -> new Ends(any(places), far);
    };
  }

  private void load(Table table, Map<String, Ends> rows, Path file) throws IOException {
    boolean junctions = table == Table.JUNCTIONS;
    boolean keyed = junctions && start == Start.WITH_KEYS;
    List<String> lines = new ArrayList<>();
    lines.add((junctions ? "id," : "") + table.source + "," + table.target + (keyed ? ",key" : ""));
    rows.forEach(
        (id, ends) ->
            lines.add(
                (junctions ? id + "," : "")
                    + (ends.source + "," + ends.target)
                    + (keyed ? ",k" + id : "")));
    var options = new ImportOptions();
    options.entities = options.links = List.of(Files.write(file, lines));
    options.sourceColumn = table.source;
    options.targetColumn = table.target;
    options.table = start == Start.NAMED ? table.name() : null;
    history.add(lines.toString());
    mayBeRenamed = mayBeRenamed(table, rows);
    load(options, random.nextInt(6));
    load(options, Long.MAX_VALUE);
    history.add(graph.shownLinks() + "\n");
    assertThat(load(options, 0)).as("repeated after %s", history).isZero();
  }

  private boolean mayBeRenamed(Table table, Map<String, Ends> rows) {
    for (Link link : visibleLinks()) {
      for (Link.Origin origin : link.origins()) {
        String reach =
            switch (table) {
              case DOWN, DIVERSION -> link.source();
              case FEEDER -> link.target();
              case JUNCTIONS -> origin.row();
            };
        if (origin.table().equals(table.name()) && rows.containsKey(reach)) {
          return false;
        }
      }
    }
    return visibleLinks().stream().map(Ends::of).anyMatch(rows::containsValue);
  }

  private long load(ImportOptions options, long editsMax) throws IOException {
    try {
      return graph.load(options, editsMax);
    } catch (BadFileException e) {
      history.add(e.getMessage());
      if (start == Start.NAMED) {
        assertThat(mayBeRenamed).as("%s", history).isTrue();
        assertThat(e).hasMessageContainingAll("new name", "--add");
        options.keepLinksInDoubt = true;
        return graph.load(options, editsMax);
      }
      assertThat(e).as("%s", history).hasMessageContaining("--add");
      // A lone table is refused only over the links of an earlier release.
      int earlier = start == Start.BY_AN_EARLIER_RELEASE ? 1 : 0;
      assertThat(tables.size() + canals.size() + earlier).as("%s", history).isGreaterThan(1);
      keptByAdd.addAll(visibleLinks());
      options.existing = Existing.ADD;
      return graph.load(options, editsMax);
    }
  }

  private void check() {
    Set<Link> wanted = new HashSet<>(keptByAdd);
    tables.forEach(
        (table, rows) ->
            rows.forEach(
                (id, ends) -> {
                  List<Link> links =
                      visibleLinks().stream()
                          .filter(link -> Ends.of(link).equals(ends))
                          .filter(link -> table != Table.JUNCTIONS || isOfReach(link, id))
                          .toList();
                  assertThat(!links.isEmpty())
                      .as("the link of %s in %s after %s", id, table, history)
                      .isEqualTo(ends.areLinked());
                  wanted.addAll(links);
                }));
    assertThat(visibleLinks()).as("%s", history).containsAll(canals);
    wanted.addAll(canals);
    assertThat(wanted).as("%s", history).containsAll(visibleLinks());
  }

  private List<Link> visibleLinks() {
    return graph.links.values().stream().map(link -> Edits.withOrigins(link, List.of())).toList();
  }

  private static boolean isOfReach(Link link, String id) {
    return link.key().endsWith(id) || typed(id).equals(link.props().get("id"));
  }

  private <T> T any(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }
}
