package org.branchgraph.files;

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
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A table format leaves files in place whose rows it has changed, deleted or never committed, and
 * keeps a log of those that count. Such a folder is read only if its log shows that all do.
 */
final class TableFormats {
  /** An entry of a table's folder that shows its format, perhaps only by an entry inside it. */
  private record Sign(String format, Pattern entry, Pattern inner) {
    Sign(String format, String entry, String inner) {
      this(format, Pattern.compile(entry), Pattern.compile(inner));
    }

    boolean isAt(Path path) throws IOException {
      return isNamed(path, entry)
          && (inner.pattern().isEmpty()
              || entries(path).stream().anyMatch(each -> isNamed(each, inner)));
    }
  }

  private static final List<Sign> UNREAD_FORMATS =
      List.of(
          new Sign("Hudi", "\\.hoodie|\\.hoodie_partition_metadata.*", ""),
          new Sign("Iceberg", "metadata", ".*\\.metadata\\.json(\\.gz)?"),
          new Sign("Paimon", "snapshot", "snapshot-\\d+"),
          new Sign("Hive ACID", "(base|(delete_)?delta_\\d{7,})_0\\d{6}(_\\w+)?", ".*"),
          new Sign("DuckLake", "ducklake-.*-delete\\.parquet", ""));

  private static final String DELTA_LOG = "_delta_log";
  private static final String STREAM_LOG = "_spark_metadata";

  /** What may lie between a table's folder and its files. */
  private static final Pattern INNER_FOLDER = Pattern.compile("[^=]+=.*|data|bucket-\\d+");

  private static final Pattern KNOWN_FOLDER =
      Pattern.compile(
          "\\.(git|hg|svn|dvc|idea|vscode|venv|cache|ipynb_checkpoints|Rproj\\.user|snapshots?|zfs|Trash.*)"
              + "|__pycache__|__MACOSX|_delta_log|_spark_metadata|_change_data|_symlink_format_manifest");
  private static final Pattern TABLE_FILE =
      Pattern.compile(
          ".*\\.(csv|tsv|jsonl|ndjson|parquet)(\\.gz|\\.crc)?|_SUCCESS|\\._SUCCESS\\.crc");
  private static final Pattern LOGGED_FILE =
      Pattern.compile("\"path\":\\s*\"(?:[^\"]*/)?([^\"/]*)\"");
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
            checkIfLog(entry, inside);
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

  private static void checkIfLog(Path entry, Iterable<Path> parts) throws IOException {
    for (Sign sign : UNREAD_FORMATS) {
      if (sign.isAt(entry)) {
        throw mayHoldOldRows(entry, sign.format());
      }
    }
    if (entry.endsWith(DELTA_LOG) && Files.isDirectory(entry)) {
      checkDeltaLog(entry, parts);
    } else if (entry.endsWith(STREAM_LOG) && Files.isDirectory(entry)) {
      Set<String> added = new HashSet<>();
      for (Path batch : Partition.visibleIn(entry)) {
        added.addAll(loggedFiles(Files.readString(batch)));
      }
      refuseAny(parts, name -> !added.contains(name), "the log of Spark's stream does not add it");
    } else if (isNamed(entry, DATABRICKS_MARK)) {
      checkDatabricksMark(entry, parts);
    }
  }

  private static void checkDeltaLog(Path log, Iterable<Path> parts) throws IOException {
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
    refuseAny(parts, name -> !added.contains(name), "the Delta Lake table's log does not add it");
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

  private static List<String> loggedFiles(String actions) {
    return LOGGED_FILE
        .matcher(actions)
        .results()
        .map(at -> Partition.unescape(at.group(1)))
        .toList();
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
