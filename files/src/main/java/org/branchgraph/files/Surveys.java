package org.branchgraph.files;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.branchgraph.files.Numerals.Shape;

/**
 * The surveys of all the files of one kind, so that a prop has one type however the rows were cut
 * into files. Only a column of words is no evidence for a table with other columns, where its name
 * may mean something else.
 */
final class Surveys {
  private final Map<Set<String>, Map<String, Survey>> byTable = new LinkedHashMap<>();
  private final Map<String, Survey> byName = new HashMap<>();

  /** Takes each file's surveys, by the names of their columns. */
  Surveys(List<Map<String, Survey>> files) {
    for (Map<String, Survey> file : files) {
      Map<String, Survey> table = byTable.computeIfAbsent(file.keySet(), _ -> new HashMap<>());
      file.forEach((name, survey) -> table.merge(name, survey, Survey::plus));
    }
    for (Map<String, Survey> table : byTable.values()) {
      Maps.filterValues(table, Surveys::isShared)
          .forEach((name, survey) -> byName.merge(name, survey, Survey::plus));
    }
  }

  /** The survey that decides for a column of a file that has these columns. */
  Survey of(String column, Set<String> file) {
    Survey own = Objects.requireNonNull(Objects.requireNonNull(byTable.get(file)).get(column));
    return isShared(own) ? byName.getOrDefault(column, own) : own;
  }

  private static boolean isShared(Survey survey) {
    return !survey.saw(Shape.TEXT, Shape.FLAG);
  }
}
