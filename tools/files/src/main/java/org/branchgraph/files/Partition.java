package org.branchgraph.files;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The parts of a data set. Spark, Arrow and DuckDB take the columns that they partition by out of
 * the files, and put them into the names of folders such as {@code basin=12}.
 */
final class Partition {
  private static final Pattern FOLDER = Pattern.compile("(?<name>[^=]+)=(?<value>.*)");
  private static final Pattern PART = Pattern.compile("part[-.]\\d.*|data_\\d+\\..*");
  private static final Pattern UNDERSCORED_TABLE =
      Pattern.compile("([^._/][^/]*/)*_[^=/]*\\.(csv|tsv|jsonl|ndjson|parquet)(\\.gz)?");
  private static final Set<String> NULLS = Set.of("__HIVE_DEFAULT_PARTITION__", "NULL", "");

  private Partition() {}

  /** The cells that the folders above a part stand for, by their columns. */
  static Map<String, String> cells(Path part) {
    Map<String, String> cells = new LinkedHashMap<>();
    for (Path folder :
        Lists.newArrayList(part.toAbsolutePath().normalize().resolveSibling("")).reversed()) {
      Matcher pair = FOLDER.matcher(folder.toString());
      if (!pair.matches()) {
        break;
      }
      String cell = unescape(pair.group("value"));
      cells.putIfAbsent(unescape(pair.group("name")), NULLS.contains(cell) ? "" : cell);
    }
    return cells;
  }

  /** Whether the file is named as those programs name the parts. */
  static boolean isNamedAsPart(Path path) {
    return PART.matcher(String.valueOf(path.getFileName())).matches();
  }

  /** A folder's files in order, without the markers and checksums that lie beside the parts. */
  static List<Path> parts(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      List<Path> parts =
          all.filter(path -> !Files.isDirectory(path))
              .filter(path -> !isHidden(folder, path))
              .sorted()
              .toList();
      if (parts.isEmpty()) {
        throw new BadFileException(folder, "the folder holds no files");
      }
      return parts;
    }
  }

  private static boolean isHidden(Path folder, Path file) {
    String name = folder.relativize(file).toString();
    if (UNDERSCORED_TABLE.matcher(name).matches()) {
      throw new BadFileException(
          file,
          "a name with _ in front marks what is no part of the data; rename it, or move it away");
    }
    return name.matches("(.*/)?[._][^=/]*(/.*)?");
  }

  private static String unescape(String text) {
    String escaped = text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B");
    return URLDecoder.decode(escaped, StandardCharsets.UTF_8);
  }
}
