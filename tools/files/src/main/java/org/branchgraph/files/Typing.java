package org.branchgraph.files;

import static java.util.Objects.requireNonNull;
import static org.branchgraph.files.Graph.ROOT;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.Numerals.Shape;
import org.branchgraph.files.Survey.Reading;

/**
 * Settles the types of one table's open columns. What the branch holds decides. For a new prop the
 * cells do, in all the files, so that it has one type however the rows were cut into parts.
 */
final class Typing {
  /** How far the branch is searched for a prop that the table's first rows do not have there. */
  private static final int ENTITIES_SEARCHED = 100_000;

  private static final int SOURCES_SEARCHED = 2_000;

  /** Enough to show that a column mixes integers and doubles. */
  private static final int SEARCHED_AT_LEAST = 1_000;

  private final List<Sheet> parts;
  private final Function<Sheet, Sheet.Side> side;
  private final Map<String, Survey> surveys = new LinkedHashMap<>();
  private final Map<String, Held> held = new HashMap<>();

  private Typing(List<Sheet> parts, Function<Sheet, Sheet.Side> side) {
    this.parts = parts;
    this.side = side;
    for (Sheet part : parts) {
      side.apply(part).surveys.forEach((name, survey) -> surveys.merge(name, survey, Survey::plus));
    }
  }

  static void settle(List<Sheet> sheets, Graph graph, Progress progress) {
    IdSpelling.pool(sheets.stream().flatMap(sheet -> sheet.spellings.values().stream()).toList());
    for (boolean links : List.of(false, true)) {
      List<Typing> tables = tables(sheets, sheet -> links ? sheet.links : sheet.entities);
      tables.forEach(
          links ? table -> table.findInLinks(graph) : table -> table.findInEntities(graph));
      // A column of words is no evidence for another table, where its name may mean something else.
      Map<String, Survey> shared = new HashMap<>();
      for (Typing table : tables) {
        Maps.filterValues(table.surveys, Survey::isAllNumerals)
            .forEach((name, survey) -> shared.merge(name, survey, Survey::plus));
      }
      tables.forEach(table -> table.chooseReadings(shared, progress));
    }
  }

  /** Files with the same columns are parts of one table. */
  private static List<Typing> tables(List<Sheet> sheets, Function<Sheet, Sheet.Side> side) {
    Map<Set<String>, List<Sheet>> parts = new LinkedHashMap<>();
    for (Sheet sheet : sheets) {
      parts.computeIfAbsent(side.apply(sheet).surveys.keySet(), _ -> new ArrayList<>()).add(sheet);
    }
    parts.remove(Set.of());
    return parts.values().stream().map(table -> new Typing(table, side)).toList();
  }

  /** The rows' own entities speak first, and then the others of their types. */
  private void findInEntities(Graph graph) {
    Set<String> types = new HashSet<>(sampled(each -> each.types));
    for (Entity entity : graph.entities(sampled(each -> each.ids)).values()) {
      note(entity.props(), held);
      types.add(entity.type());
    }
    String given = parts.getFirst().file.options().type;
    if (types.isEmpty() || !given.isEmpty()) {
      types.add(given);
    }
    Map<String, Held> others = new HashMap<>();
    Set<String> unknown = Sets.difference(surveys.keySet(), held.keySet());
    var seen = new AtomicLong();
    if (!unknown.isEmpty()) {
      graph.scan(
          types.size() == 1 ? Iterables.getOnlyElement(types) : null,
          entity -> {
            note(types.contains(entity.type()) ? entity.props() : Map.of(), others);
            boolean done = others.keySet().containsAll(unknown);
            return seen.incrementAndGet() < (done ? SEARCHED_AT_LEAST : ENTITIES_SEARCHED);
          });
    }
    others.forEach(held::putIfAbsent);
  }

  private void findInLinks(Graph graph) {
    Set<String> types = new HashSet<>(sampled(each -> each.types));
    types.add(parts.getFirst().file.options().defaultLinkType());
    Map<String, Held> found = new HashMap<>();
    Consumer<Link> noting =
        link -> note(types.contains(link.type()) ? link.props() : Map.of(), found);
    graph.linksFrom(sampled(each -> each.ids), noting);
    held.putAll(found);
    if (held.size() < surveys.size()) {
      List<String> sources = new ArrayList<>();
      graph.scan(null, entity -> sources.add(entity.id()) && sources.size() < SOURCES_SEARCHED);
      sources.remove(ROOT);
      graph.linksFrom(sources, noting);
      found.forEach(held::putIfAbsent);
    }
  }

  private List<String> sampled(Function<Sheet.Side, Set<String>> sample) {
    return parts.stream()
        .flatMap(part -> sample.apply(side.apply(part)).stream())
        .filter(Names::isValid)
        .distinct()
        .limit(SOURCES_SEARCHED)
        .toList();
  }

  private void note(Map<String, Object> props, Map<String, Held> into) {
    props.forEach(
        (name, value) -> {
          Held type = surveys.containsKey(name) ? Held.of(value) : null;
          if (type != null) {
            into.merge(name, type, Held::and);
          }
        });
  }

  private void chooseReadings(Map<String, Survey> shared, Progress progress) {
    surveys.replaceAll((name, own) -> own.isAllNumerals() ? shared.getOrDefault(name, own) : own);
    for (Sheet part : parts) {
      List<Survey> numeric =
          Stream.concat(
                  parts.stream()
                      .filter(each -> each.table.hasSemicolons() == part.table.hasSemicolons())
                      .map(each -> side.apply(each).surveys),
                  Stream.of(part.entities.surveys, part.links.surveys))
              .flatMap(all -> all.values().stream())
              .filter(survey -> !survey.saw(Shape.TEXT))
              .toList();
      var clues =
          new Survey.Clues(
              part.file.options().decimalMark,
              part.table.hasSemicolons(),
              part.hasQuotes,
              numeric.stream().anyMatch(survey -> survey.saw(Shape.POINT)),
              numeric.stream().anyMatch(survey -> survey.saw(Shape.COMMA)));
      Sheet.Side own = side.apply(part);
      surveys.forEach(
          (name, survey) -> {
            Reading reading = survey.reading(clues, held.getOrDefault(name, Held.UNKNOWN));
            requireNonNull(own.surveys.get(name)).requireSameMark(clues, reading);
            own.readings.put(name, reading);
            survey.explain(reading, progress::note);
          });
    }
  }
}
