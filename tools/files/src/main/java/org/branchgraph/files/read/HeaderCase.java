package org.branchgraph.files.read;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.branchgraph.files.ImportOptions;

/**
 * Tells a header that was saved in capitals from one whose names are meant that way. The columns
 * that the import looks for show which: if it looks for {@code id} and finds {@code ID} among names
 * that are all cased like that, then {@code FLOW} stands for {@code flow}.
 */
final class HeaderCase {
  private static final Pattern LOWER = Pattern.compile("\\p{Ll}");
  private static final Pattern NOT_CAPITALIZED = Pattern.compile("^\\P{L}*\\p{Ll}|\\p{L}\\p{Lu}");

  /** Neo4j spells its own columns in capitals anyway, but not the types of the others. */
  private static final Pattern TYPE_IN_CAPITALS =
      Pattern.compile(":(BOOLEAN|BYTE|SHORT|INT|LONG|FLOAT|DOUBLE|STRING|DATE|DATETIME)\\b");

  private HeaderCase() {}

  /** Whether the props' names are to be put into lower case. */
  static boolean folds(List<String> titles, Kind kind, ImportOptions options) {
    if (options.propCase != ImportOptions.PropCase.AUTO) {
      return options.propCase == ImportOptions.PropCase.LOWER;
    }
    List<String> names = titles.stream().map(title -> title.replaceFirst(":.*", "")).toList();
    boolean capitals = names.stream().noneMatch(title -> LOWER.matcher(title).find());
    boolean capitalized = names.stream().noneMatch(title -> NOT_CAPITALIZED.matcher(title).find());
    String chosen = kind.hasEntities() ? options.idColumn : options.sourceColumn;
    List<String> usual =
        kind.hasEntities() ? List.of("id", "~id") : List.of("source", "from", "~from");
    Stream<String> sought = chosen == null ? usual.stream() : Stream.of(chosen);
    boolean misspelt =
        sought.anyMatch(
            name ->
                !names.contains(name)
                    && names.stream().map(HeaderCase::lower).anyMatch(name::equals));
    boolean neo4j =
        chosen == null && titles.stream().anyMatch(title -> TYPE_IN_CAPITALS.matcher(title).find());
    return (capitals || capitalized) && (misspelt || neo4j);
  }

  static String lower(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
