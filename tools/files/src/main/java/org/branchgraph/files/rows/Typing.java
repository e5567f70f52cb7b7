package org.branchgraph.files.rows;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.branchgraph.files.Graph;
import org.branchgraph.files.Progress;
import org.branchgraph.files.rows.Survey.Reading;
import org.branchgraph.files.values.Held;
import org.branchgraph.files.values.IdSpelling;
import org.branchgraph.files.values.Numerals.Shape;

/**
 * Settles the types of one table's open columns. What the branch holds decides. For a new prop the
 * cells do, in all the files, so that it has one type however the rows were cut into parts.
 */
public final class Typing {
  private final List<Sheet> parts;
  private final Function<Sheet, Sheet.Side> side;
  private final Map<String, Survey> surveys = new LinkedHashMap<>();

  private Typing(List<Sheet> parts, Function<Sheet, Sheet.Side> side) {
    this.parts = parts;
    this.side = side;
    for (Sheet part : parts) {
      side.apply(part).surveys.forEach((name, survey) -> surveys.merge(name, survey, Survey::plus));
    }
  }

  public static void settle(List<Sheet> sheets, Graph graph, Progress progress) {
    IdSpelling.pool(sheets.stream().flatMap(sheet -> sheet.spellings.values().stream()).toList());
    for (boolean links : List.of(false, true)) {
      List<Typing> tables = tables(sheets, sheet -> links ? sheet.links : sheet.entities);
      // A column of words is no evidence for another table, where its name may mean something else.
      Map<String, Survey> shared = new HashMap<>();
      for (Typing table : tables) {
        Maps.filterValues(table.surveys, Survey::isAllNumerals)
            .forEach((name, survey) -> shared.merge(name, survey, Survey::plus));
      }
      for (Typing table : tables) {
        var held = new HeldTypes(table.parts, table.side, table.surveys, graph, progress);
        table.chooseReadings(links ? held.ofLinks() : held.ofEntities(), shared, progress);
      }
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

  private void chooseReadings(
      Map<String, Held> held, Map<String, Survey> shared, Progress progress) {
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
              part.quotesAllWords(),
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
