package org.branchgraph.files.read;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.branchgraph.files.BadFileException;

/**
 * The parts of a data set. Spark, Arrow and DuckDB take the columns that they partition by out of
 * the files, and put them into the names of folders such as {@code basin=12}.
 */
public final class Partition {
  private static final Pattern FOLDER = Pattern.compile("(?<name>[^=]+)=(?<value>.*)");
  private static final Pattern PART =
      Pattern.compile("part[-.]\\d.*|data_\\d+\\..*|\\p{XDigit}{32}-\\d+\\..*");
  private static final Pattern BACKUP =
      Pattern.compile("#(?<autosaved>.+)#|(?<saved>.+?)(\\.~\\d+~|~|\\.bak|\\.BAK|\\.orig)");
  private static final Pattern UNDERSCORED_TABLE =
      Pattern.compile("_[^=]*\\.(csv|tsv|jsonl|ndjson|parquet)(\\.gz)?");
  private static final Pattern HIDDEN = Pattern.compile("[._][^=]*");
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

  /** The folder above a part, and above those that stand for its cells. */
  public static Path dataSet(Path part) {
    Path folder = part.toAbsolutePath().normalize().resolveSibling("");
    while (FOLDER.matcher(String.valueOf(folder.getFileName())).matches()) {
      folder = requireNonNull(folder.getParent());
    }
    return folder;
  }

  /** Whether the file is named as those programs name the parts. */
  public static boolean isNamedAsPart(Path path) {
    return PART.matcher(String.valueOf(path.getFileName())).matches();
  }

  /** A folder's files in order, without the markers and checksums that lie beside the parts. */
  public static List<Path> parts(Path given) throws IOException {
    List<Path> parts = new ArrayList<>();
    for (Path folder : folders(given)) {
      for (Path entry : MoreFiles.listFiles(folder)) {
        String name = String.valueOf(entry.getFileName());
        if (UNDERSCORED_TABLE.matcher(name).matches()) {
          throw new BadFileException(
              entry,
              "a name with _ in front marks what is no part of the data; rename it, or move it away");
        } else if (!isHidden(entry) && !Files.isDirectory(entry) && !isBackup(entry, name)) {
          parts.add(entry);
        }
      }
    }
    if (parts.isEmpty()) {
      throw new BadFileException(given, "the folder holds no files");
    }
    return parts.stream().sorted().toList();
  }

  /** The folder, and those in it whose files count. */
  public static List<Path> folders(Path given) throws IOException {
    List<Path> folders = new ArrayList<>();
    collect(given, List.of(), folders);
    return folders;
  }

  public static List<Path> visibleIn(Path folder) throws IOException {
    return MoreFiles.listFiles(folder).stream().filter(entry -> !isHidden(entry)).toList();
  }

  static boolean isHidden(Path entry) {
    return HIDDEN.matcher(String.valueOf(entry.getFileName())).matches();
  }

  private static void collect(Path folder, List<Path> above, List<Path> folders)
      throws IOException {
    Path real = folder.toRealPath();
    if (above.stream().anyMatch(each -> each.startsWith(real))) {
      throw new BadFileException(folder, "it is a link to a folder above it; remove the link");
    }
    folders.add(folder);
    for (Path entry : visibleIn(folder)) {
      if (Files.isDirectory(entry)) {
        collect(entry, Stream.concat(above.stream(), Stream.of(real)).toList(), folders);
      }
    }
  }

  /** Without its original, an editor's copy may hold old rows or the only ones. */
  private static boolean isBackup(Path file, String name) {
    Matcher backup = BACKUP.matcher(name);
    if (!backup.matches()) {
      return false;
    }
    String original = requireNonNullElse(backup.group("saved"), backup.group("autosaved"));
    if (!Files.exists(file.resolveSibling(original))) {
      throw new BadFileException(
          file, "it is named as an editor's backup; move it away, or rename it if it is data");
    }
    return true;
  }

  static String unescape(String text) {
    String escaped = text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B");
    return URLDecoder.decode(escaped, StandardCharsets.UTF_8);
  }
}
