package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.branchgraph.files.Column.Role;
import org.jspecify.annotations.Nullable;

/** Gives each of a file's columns its role. */
final class Header {
  private final List<String> titles;
  private final List<Column> columns = new ArrayList<>();
  private final boolean vendor;

  private Header(List<String> titles, Kind kind) {
    this.titles = titles;
    titles.forEach(title -> columns.add(Column.parse(title, kind)));
    this.vendor = has(Role.ID) || has(Role.SOURCE);
  }

  /**
   * Reads a header.
   *
   * @throws BadValue if the columns that the kind of file needs are not there
   */
  static List<Column> parse(List<String> titles, Kind kind, ImportOptions options) {
    var header = new Header(titles, kind);
    if (kind == Kind.ENTITIES) {
      header.require(Role.ID, options.idColumn, "--id-column", "id");
    } else {
      header.require(Role.SOURCE, options.sourceColumn, "--source-column", "source", "from");
      header.require(Role.TARGET, options.targetColumn, "--target-column", "target", "to");
      header.claim(Role.KEY, "key");
    }
    header.claim(Role.TYPE, "type");
    return header.columns.stream().map(column -> header.settled(column, options)).toList();
  }

  /** The titles of a file without a header. */
  static List<String> numbers(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(Integer::toString).toList();
  }

  /** Settles the case of the props' names, for a file that has one header. */
  static void nameProps(
      List<Column> columns, List<String> titles, InputFile file, Consumer<String> notes) {
    boolean folds = HeaderCase.folds(titles, file.kind(), file.options());
    if (folds
        && file.options().propCase == ImportOptions.PropCase.AUTO
        && columns.stream().anyMatch(column -> !column.space().isEmpty())) {
      throw new BadValue(
          "the header is in capitals, and its id space becomes part of every id; spell the header as it is meant, or pass --prop-case keep or lower");
    }
    List<Column> folded = columns.stream().map(Column::inLowerCase).toList();
    if (folds && !folded.equals(columns)) {
      notes.accept(
          "the props are named in lower case; --prop-case keep names them as the header does");
      Collections.copy(columns, folded);
    }
    checkDistinct(columns, titles);
  }

  /** Refuses two columns for one thing, of which one would be lost. */
  private static void checkDistinct(List<Column> columns, List<String> titles) {
    Set<Object> seen = new HashSet<>();
    for (int i = 0; i < columns.size(); i++) {
      Column column = columns.get(i);
      boolean single = !Set.of(Role.PROP, Role.IGNORED, Role.TYPE).contains(column.role());
      if ((single && !seen.add(column.role()))
          || (!column.name().isEmpty() && !seen.add(column.name()))) {
        throw new BadValue("the column %s comes twice; rename one", quote(titles.get(i)));
      }
    }
  }

  private void require(Role role, @Nullable String chosen, String option, String... usualNames) {
    if (chosen != null) {
      int index = indexOf(chosen);
      index = index >= 0 ? index : numbers(titles.size()).indexOf(chosen);
      if (index < 0) {
        throw new BadValue("no column %s among %s; check %s", quote(chosen), shown(), option);
      }
      columns.set(index, columns.get(index).as(role));
    }
    for (String name : usualNames) {
      claim(role, name);
    }
    if (!has(role)) {
      throw new BadValue(
          "no column '%s' among %s; name one with %s, and pass --no-header if there is no header",
          usualNames[0], shown(), option);
    }
  }

  /** In a file of Neo4j's or Neptune's, a column called "type" or "key" is just a prop. */
  private void claim(Role role, String name) {
    int index = indexOf(name);
    if (!vendor && !has(role) && index >= 0 && columns.get(index).role() == Role.PROP) {
      columns.set(index, columns.get(index).as(role));
    }
  }

  /** Both vendors define a column without a type as text. */
  private Column settled(Column column, ImportOptions options) {
    boolean text =
        (vendor && column.type() == null)
            || options.textColumns.stream().anyMatch(column.name()::equalsIgnoreCase);
    return text ? column.typed(CellType.TEXT) : column;
  }

  private int indexOf(String name) {
    int exact = titles.indexOf(name);
    return exact >= 0
        ? exact
        : IntStream.range(0, titles.size())
            .filter(
                i ->
                    name.equalsIgnoreCase(titles.get(i))
                        || name.equalsIgnoreCase(columns.get(i).name()))
            .findFirst()
            .orElse(-1);
  }

  private boolean has(Role role) {
    return columns.stream().anyMatch(column -> column.role() == role);
  }

  private String shown() {
    return quote(String.join(", ", titles));
  }
}
