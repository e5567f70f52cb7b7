package org.branchgraph.files.read;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.branchgraph.files.BadFileException;
import org.branchgraph.files.values.JsonValues;

/**
 * A table format leaves files in place whose rows it has changed, deleted or never committed, and
 * keeps a log of those that count. Such a folder is read only if its log shows that all do.
 */
final class TableFormats {
  /** An entry of a table's folder that shows its format, perhaps only by a file inside it. */
  private record Sign(String format, Pattern entry, Pattern inner) {
    Sign(String format, String entry, String inner) {
      this(format, Pattern.compile(entry), Pattern.compile(inner));
    }

    boolean isAt(Path path) throws IOException {
      return isNamed(path, entry)
          && (inner.pattern().isEmpty()
              || entries(path).stream()
                  .anyMatch(each -> isNamed(each, inner) && !Files.isDirectory(each)));
    }
  }

  private static final List<Sign> UNREAD_FORMATS =
      List.of(
          new Sign("Hudi", "\\.hoodie|\\.hoodie_partition_metadata.*", ""),
          new Sign(
              "Iceberg",
              "metadata",
              "snap-.*\\.avro|(v\\d+|\\d{5}-.*)(\\.gz)?\\.metadata\\.json(\\.gz)?"),
          new Sign("Paimon", "snapshot", "snapshot-\\d+"),
          new Sign("Hive ACID", "(base|(delete_)?delta_\\d{7,})_0\\d{6}(_\\w+)?", ".*"),
          new Sign("DuckLake", "ducklake-.*-delete\\.parquet", ""));

  private static final String DELTA_LOG = "_delta_log";
  private static final String STREAM_LOG = "_spark_metadata";
  private static final String SUMMARY = "_metadata";

  /** What may lie between a table's folder and its files. */
  private static final Pattern INNER_FOLDER = Pattern.compile("[^=]+=.*|data|bucket-\\d+");

  private static final Pattern KNOWN_FOLDER =
      Pattern.compile(
          "\\.(git|hg|svn|dvc|idea|vscode|venv|cache|ipynb_checkpoints|Rproj\\.user|snapshots?|zfs|Trash.*)"
              + "|__pycache__|__MACOSX|_delta_log|_spark_metadata|_change_data|_symlink_format_manifest");
  private static final Pattern TABLE_FILE =
      Pattern.compile(
          ".*\\.(csv|tsv|jsonl|ndjson|parquet)(\\.gz|\\.crc)?|_SUCCESS|\\._SUCCESS\\.crc");
  private static final Pattern MAPPED_COLUMNS =
      Pattern.compile("\"delta.columnMapping.mode\":\\s*\"(name|id)\"");
  private static final Pattern DATABRICKS_MARK = Pattern.compile("_(started|committed)_\\w+");

  private TableFormats() {}

  /** Looks in each of the folders, and in the tables that they lie in. */
  static void requireCurrent(List<Path> folders, List<Path> parts) throws IOException {
    Set<Path> seen = new HashSet<>();
    for (Path folder : folders) {
      Iterable<Path> inside = Iterables.filter(parts, part -> part.startsWith(folder));
      for (Path table : tablesAround(folder)) {
        if (Files.isReadable(table) && seen.add(table.toRealPath())) {
          for (Path entry : entries(table)) {
            checkIfLog(entry, inside, Files.isSameFile(table, folder));
          }
        }
      }
      for (Path entry : entries(folder)) {
        if (isUnknownLog(entry) && Iterables.any(inside, TableFormats::isFromProgram)) {
          throw new BadFileException(
              entry,
              "import does not know this folder, which may be a table's log or an unfinished write;"
                  + " move it away, or name the table's current files one by one");
        }
      }
    }
  }

  /** The folder itself, and those above it that it may be a partition of. */
  private static List<Path> tablesAround(Path folder) throws IOException {
    List<Path> tables = new ArrayList<>();
    for (Path table : List.of(folder.toAbsolutePath().normalize(), folder.toRealPath())) {
      tables.add(table);
      while (isNamed(table, INNER_FOLDER)) {
        table = table.resolveSibling("");
        tables.add(table);
      }
    }
    return tables;
  }

  /**
   * @param isWhole whether the parts are the whole table's, and not only a partition's
   */
  private static void checkIfLog(Path entry, Iterable<Path> parts, boolean isWhole)
      throws IOException {
    for (Sign sign : UNREAD_FORMATS) {
      if (sign.isAt(entry)) {
        throw mayHoldOldRows(entry, sign.format());
      }
    }
    if (entry.endsWith(DELTA_LOG) && Files.isDirectory(entry)) {
      requireAsLogged(entry, "the Delta Lake table's log", addedByDelta(entry), parts, isWhole);
    } else if (entry.endsWith(STREAM_LOG) && Files.isDirectory(entry)) {
      Set<String> added = new HashSet<>();
      for (Path batch : Partition.visibleIn(entry)) {
        added.addAll(loggedFiles(Files.readString(batch)));
      }
      requireAsLogged(entry, "the log of Spark's stream", added, parts, isWhole);
    } else if (entry.endsWith(SUMMARY) && InputFile.isParquet(entry)) {
      checkSummary(entry);
    } else if (isNamed(entry, DATABRICKS_MARK)) {
      checkDatabricksMark(entry, parts);
    }
  }

  private static void requireAsLogged(
      Path log, String title, Set<String> added, Iterable<Path> parts, boolean isWhole) {
    refuseAny(parts, name -> !added.contains(name), title + " does not add it");
    Set<String> missing = new TreeSet<>(added);
    parts.forEach(part -> missing.remove(name(part)));
    if (isWhole && !missing.isEmpty()) {
      throw new BadFileException(
          log,
          "%s adds the file %s, which is missing; copy it here, or name the other files one by one"
              .formatted(title, missing.iterator().next()));
    }
  }

  /** Dask and fastparquet overwrite parts by number, and leave an earlier write's further ones. */
  private static void checkSummary(Path summary) throws IOException {
    long listed = ParquetFile.rowsIn(summary);
    if (listed == 0) {
      return;
    }
    long held = 0;
    for (Path part : Partition.parts(summary.resolveSibling(""))) {
      held += InputFile.isParquet(part) ? ParquetFile.rowsIn(part) : 0;
    }
    if (held != listed) {
      throw new BadFileException(
          summary,
          ("it counts %s rows and the table's files hold %s, so some are missing or from another write;"
                  + " write the table into an empty folder, or name its current files one by one")
              .formatted(listed, held));
    }
  }

  private static Set<String> addedByDelta(Path log) throws IOException {
    if (!Files.exists(log.resolve("0".repeat(20) + ".json"))) {
      throw mayHoldOldRows(log, "Delta Lake");
    }
    Set<String> added = new HashSet<>();
    for (Path commit : entries(log)) {
      String actions = commit.toString().endsWith(".json") ? Files.readString(commit) : "";
      if (actions.contains("\"remove\":")) {
        throw mayHoldOldRows(log, "Delta Lake");
      } else if (MAPPED_COLUMNS.matcher(actions).find()) {
        throw new BadFileException(
            log,
            "only the log of this Delta Lake table says what its columns are; write the table out as Parquet");
      }
      added.addAll(loggedFiles(actions));
    }
    return added;
  }

  /** A write puts its number into the names of its marks and of its files. */
  private static void checkDatabricksMark(Path mark, Iterable<Path> parts) throws IOException {
    String write = name(mark).substring(name(mark).lastIndexOf('_') + 1);
    if (!Files.exists(mark.resolveSibling("_committed_" + write))) {
      refuseAny(
          parts, name -> name.contains("-tid-" + write + "-"), "Databricks has not committed it");
    } else if (Files.size(mark) > 0
        && JsonValues.parse(Files.readString(mark)) instanceof Map<?, ?> commit
        && commit.get("removed") instanceof List<?> removed) {
      refuseAny(parts, Set.copyOf(removed)::contains, "Databricks has replaced it");
    }
  }

  /** Tables that a user has put aside are no log. Those of a job that has not ended are a gap. */
  private static boolean isUnknownLog(Path entry) throws IOException {
    if (!Partition.isHidden(entry) || !Files.isDirectory(entry) || isNamed(entry, KNOWN_FOLDER)) {
      return false;
    } else if (entry.endsWith("_temporary")) {
      return !entries(entry).isEmpty() && !Files.exists(entry.resolveSibling("_SUCCESS"));
    } else if (!Files.isReadable(entry)) {
      return true;
    }
    try (Stream<Path> files = Files.walk(entry)) {
      return files.anyMatch(file -> Files.isRegularFile(file) && !isNamed(file, TABLE_FILE));
    }
  }

  private static boolean isFromProgram(Path part) {
    return Partition.isNamedAsPart(part) || name(part).endsWith(".parquet");
  }

  /** Both logs have a line of JSON for each file. Delta Lake's has the file's fields in "add". */
  private static List<String> loggedFiles(String actions) throws IOException {
    List<String> names = new ArrayList<>();
    for (String line : actions.lines().filter(each -> each.startsWith("{")).toList()) {
      if (JsonValues.parse(line) instanceof Map<?, ?> action
          && (action.get("add") instanceof Map<?, ?> add ? add : action).get("path")
              instanceof String path) {
        names.add(Partition.unescape(path.substring(path.lastIndexOf('/') + 1)));
      }
    }
    return names;
  }

  private static void refuseAny(Iterable<Path> parts, Predicate<String> isStale, String cause) {
    for (Path part : parts) {
      if (isStale.test(name(part))) {
        throw new BadFileException(part, cause + "; move it away");
      }
    }
  }

  private static BadFileException mayHoldOldRows(Path sign, String format) {
    return new BadFileException(
        sign,
        ("the files of this %s table may hold rows that it has deleted or changed;"
                + " write the table out as Parquet, or name its current files one by one")
            .formatted(format));
  }

  private static List<Path> entries(Path path) throws IOException {
    return Files.isDirectory(path) ? MoreFiles.listFiles(path) : List.of();
  }

  private static boolean isNamed(Path path, Pattern names) {
    return names.matcher(name(path)).matches();
  }

  private static String name(Path path) {
    return String.valueOf(path.getFileName());
  }
}
