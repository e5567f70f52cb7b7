package org.branchgraph.files;

import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.branchgraph.api.Value;
import org.branchgraph.files.Column.Role;
import org.branchgraph.files.ImportOptions.DecimalMark;
import org.branchgraph.files.Survey.Reading;

/**
 * One part of a data set. Spark, Arrow and DuckDB take the columns that they partition by out of
 * the files, and put them into the names of folders such as {@code basin=12}.
 */
final class Partition implements Table {
  private static final Pattern FOLDER = Pattern.compile("(?<name>[^=]+)=(?<value>.*)");
  private static final Pattern PART = Pattern.compile("part[-.]\\d.*|data_\\d+\\..*");
  private static final Set<String> NULLS = Set.of("__HIVE_DEFAULT_PARTITION__", "NULL", "");

  private final Table table;
  private final InputFile file;
  private final Map<Column, String> cells = new LinkedHashMap<>();
  private final Map<String, Survey> surveys = new HashMap<>();

  Partition(Table table, InputFile file) {
    this.table = table;
    this.file = file;
    Path folder = file.path().toAbsolutePath().normalize().getParent();
    for (; folder != null; folder = folder.getParent()) {
      Matcher pair = FOLDER.matcher(String.valueOf(folder.getFileName()));
      if (!pair.matches()) {
        break;
      }
      add(Header.partition(unescape(pair.group("name")), file), unescape(pair.group("value")));
    }
  }

  /** Whether the file is named as those programs name the parts. */
  static boolean isNamedAsPart(Path path) {
    return PART.matcher(String.valueOf(path.getFileName())).matches();
  }

  /** A folder's files in order, without the markers and checksums that lie beside the parts. */
  static List<Path> parts(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      List<Path> parts =
          all.filter(path -> !Files.isDirectory(path))
              .filter(path -> !folder.relativize(path).toString().matches("(.*/)?[._][^=/]*(/.*)?"))
              .sorted()
              .toList();
      if (parts.isEmpty()) {
        throw new BadFileException(folder, "the folder holds no files");
      }
      return parts;
    }
  }

  @Override
  public List<Map<String, Survey>> surveys() {
    return Stream.concat(table.surveys().stream(), Stream.of(surveys)).toList();
  }

  @Override
  public void read(Surveys all, Consumer<Row> rows, Consumer<String> notes) throws IOException {
    Map<Column, Value> values = new LinkedHashMap<>();
    var clues = new Survey.Clues(DecimalMark.POINT, ',', true, false);
    cells.forEach(
        (column, cell) -> {
          Value value = CellType.TEXT.parse(cell, null);
          if (surveys.containsKey(column.name())) {
            Reading reading = all.of(column.name(), surveys.keySet()).reading(clues, true);
            value = reading.parse(cell, true);
          }
          if (value != null) {
            values.put(column, value);
          }
        });
    table.read(
        all,
        row -> {
          values.forEach(
              (column, value) -> {
                if (!row.has(column)) {
                  row.set(column, value);
                }
              });
          rows.accept(row);
        },
        notes);
  }

  private void add(Column column, String cell) {
    if (NULLS.contains(cell) || file.nulls().isProp(cell)) {
      return;
    }
    cells.put(column, cell);
    if (column.role() == Role.PROP && column.type() == null) {
      var survey = new Survey(column.name(), file.options().numberColumns.contains(column.name()));
      survey.add(cell, false, file.path(), 1);
      surveys.put(column.name(), survey);
    }
  }

  private static String unescape(String text) {
    String escaped = text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B");
    return URLDecoder.decode(escaped, StandardCharsets.UTF_8);
  }
}
