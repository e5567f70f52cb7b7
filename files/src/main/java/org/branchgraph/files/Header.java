package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.files.Column.Role;
import org.jspecify.annotations.Nullable;

/** Gives each of a file's columns its role. */
final class Header {
  private final InputFile file;
  private final ImportOptions options;

  /** As the file has them. */
  private final List<String> written;

  /** As the options name them. */
  private final List<String> titles = new ArrayList<>();

  private final List<Column> columns = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();
  private final BitSet ids = new BitSet();
  private final boolean vendor;

  private Header(List<String> written, InputFile file) {
    this.file = file;
    this.options = file.options();
    this.written = options.columns.isEmpty() || options.header ? written : options.columns;
    if (this.written.size() != written.size()) {
      throw new BadValue(
          "%d cells, where --columns names %d", written.size(), options.columns.size());
    }
    titles.addAll(this.written);
    titles.forEach(title -> columns.add(Column.parse(title, file.kind())));
    options.renames.forEach(this::rename);
    this.vendor = has(Role.ID) || has(Role.SOURCE);
  }

  /**
   * Reads a header.
   *
   * @throws BadValue if the columns that the kind of file needs are not there
   */
  static Header parse(List<String> titles, InputFile file) {
    var header = new Header(titles, file);
    header.assignRoles();
    return header;
  }

  /** The name of a link's end if the titles have only the other end, or else null. */
  static @Nullable String lackingEnd(List<String> titles, InputFile file) {
    var header = new Header(titles, file);
    if ((header.source() < 0) == (header.target() < 0)) {
      return null;
    }
    return header.source() < 0
        ? Objects.requireNonNullElse(header.options.sourceColumn, "source")
        : Objects.requireNonNullElse(header.options.targetColumn, "target");
  }

  /** A column that stands outside the header, and can only be a prop. */
  static Column prop(String title, InputFile file) {
    ImportOptions options = file.options();
    String name = options.renames.getOrDefault(title, title);
    Column column = Column.prop(name);
    if (options.textColumns.contains(title) || options.textColumns.contains(name)) {
      column = column.typed(CellType.TEXT);
    }
    if (options.ignoredColumns.contains(title)) {
      column = column.as(Role.IGNORED);
    }
    if (column.role() == Role.IGNORED || !name.equals(title)) {
      file.findings().columns().add(title);
    }
    return column;
  }

  /** The column that a partition's folder stands for. */
  static Column partition(String title, InputFile file) {
    ImportOptions options = file.options();
    Column column = prop(title, file);
    boolean entities = file.kind() == Kind.ENTITIES;
    String chosen = entities ? options.typeColumn : options.linkTypeColumn;
    boolean plain = column.name().equalsIgnoreCase("type");
    if (chosen == null ? plain && (entities || typeDescribesLinks(file)) : title.equals(chosen)) {
      file.findings().columns().add(title);
      return column.as(Role.TYPE);
    }
    return plain && !entities && file.isEntitiesAndLinks() ? column.as(Role.IGNORED) : column;
  }

  /** In a table that was not made for this import, "type" may be the type of anything. */
  private static boolean typeDescribesLinks(InputFile file) {
    ImportOptions options = file.options();
    boolean foreign = options.sourceColumn != null || options.targetColumn != null;
    return !file.isEntitiesAndLinks() && !(foreign && options.linkType != null);
  }

  /** The titles of a file without a header. */
  static List<String> numbers(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(Integer::toString).toList();
  }

  /** Whether the columns that the import needs were all given by their numbers. */
  static boolean isChosenByNumber(InputFile file) {
    ImportOptions options = file.options();
    Stream<@Nullable String> chosen =
        file.kind() == Kind.ENTITIES
            ? Stream.of(options.idColumn)
            : Stream.of(options.sourceColumn, options.targetColumn);
    return chosen.allMatch(name -> name != null && Numerals.isDigits(name));
  }

  List<Column> columns() {
    return columns;
  }

  List<String> notes() {
    return notes;
  }

  String title(int index) {
    return titles.get(index);
  }

  boolean isNumeric(int index) {
    return options.numberColumns.stream().anyMatch(name -> find(name) == index);
  }

  /** Whether a column holds ids, also if this reading of the file makes it a prop. */
  boolean holdsIds(int index) {
    return ids.get(index);
  }

  void leaveOutRowNumbers(int index) {
    notes.add("column %d has no name, and is left out as row numbers".formatted(index + 1));
    assign(index, Role.IGNORED);
  }

  /** Both vendors define a column of CSV that has no type as text. */
  Header withVendorTypes() {
    for (int i = 0; vendor && i < columns.size(); i++) {
      if (columns.get(i).role() == Role.PROP && columns.get(i).type() == null && !isNumeric(i)) {
        columns.set(i, columns.get(i).typed(CellType.TEXT));
      }
    }
    return this;
  }

  /** Settles the case of the props' names, for a file that has one header. */
  Header withPropNames() {
    boolean folds = HeaderCase.folds(titles, file.kind(), options);
    if (folds
        && options.propCase == ImportOptions.PropCase.AUTO
        && columns.stream().anyMatch(column -> !column.space().isEmpty())) {
      throw new BadValue(
          "the header is in capitals, and its id space becomes part of every id; spell the header as it is meant, or pass --prop-case keep or lower");
    }
    List<Column> folded = columns.stream().map(Column::inLowerCase).toList();
    if (folds && !folded.equals(columns)) {
      notes.add(
          "the props are named in lower case; --prop-case keep names them as the header does");
      Collections.copy(columns, folded);
    }
    for (int i = 0; i < columns.size(); i++) {
      if (!columns.get(i).unused().isEmpty()) {
        notes.add(
            "column %s is kept as it is spelled, whatever %s says"
                .formatted(quote(columns.get(i).name()), quote(columns.get(i).unused())));
      }
    }
    return distinct();
  }

  /** Refuses two columns for one thing, of which one would be lost. */
  Header distinct() {
    Set<Object> seen = new HashSet<>();
    for (int i = 0; i < columns.size(); i++) {
      Column column = columns.get(i);
      if ((column.role().isIdentity() && !seen.add(column.role()))
          || (!column.name().isEmpty() && !seen.add(column.name()))) {
        throw new BadValue(
            "the column %s comes twice; pass --rename %d=NAME or --ignore-column %d",
            quote(titles.get(i)), i + 1, i + 1);
      }
    }
    return this;
  }

  private void assignRoles() {
    int id = locate(options.idColumn, "id");
    int source = source();
    int target = target();
    boolean both = file.isEntitiesAndLinks();
    indexes(options.ignoredColumns).forEach(index -> assign(index, Role.IGNORED));
    if (file.kind() == Kind.ENTITIES) {
      indexes(options.linkColumns).filter(_ -> both).forEach(index -> assign(index, Role.IGNORED));
      require(Role.ID, options.idColumn, id, "--id-column", "id");
      claim(Role.TYPE, locate(options.typeColumn, "type"));
      if (both && id == source) {
        markFarEnd(target, Role.TARGET);
      } else if (both && id == target) {
        markFarEnd(source, Role.SOURCE);
      }
    } else {
      require(Role.SOURCE, options.sourceColumn, source, "--source-column", "source");
      require(Role.TARGET, options.targetColumn, target, "--target-column", "target");
      claim(Role.KEY, locate(null, "key"));
      assignLinkType(both);
    }
    IntStream.of(id, source, target).filter(index -> both && index >= 0).forEach(ids::set);
    indexes(options.textColumns).forEach(i -> columns.set(i, columns.get(i).typed(CellType.TEXT)));
  }

  private int source() {
    return locate(options.sourceColumn, "source", "from");
  }

  private int target() {
    return locate(options.targetColumn, "target", "to");
  }

  private void assignLinkType(boolean both) {
    if (options.linkTypeColumn != null || typeDescribesLinks(file)) {
      claim(Role.TYPE, locate(options.linkTypeColumn, "type"));
    }
    if (both) {
      claim(Role.IGNORED, locate(options.typeColumn, "type"));
    }
  }

  private void markFarEnd(int index, Role end) {
    if (index >= 0 && columns.get(index).role() == Role.PROP) {
      columns.set(index, columns.get(index).naming(end));
    }
  }

  private void rename(String old, String name) {
    int index = find(old);
    if (index >= 0) {
      titles.set(index, name);
      columns.set(index, Column.parse(name, file.kind()));
    }
  }

  private void require(Role role, @Nullable String chosen, int index, String option, String usual) {
    if (index >= 0) {
      assign(index, role);
    } else if (chosen != null) {
      throw new BadValue("no column %s among %s; check %s", quote(chosen), shown(), option);
    } else if (!has(role)) {
      throw new BadValue(
          "no column '%s' among %s; name one with %s, and pass --no-header if there is no header",
          usual, shown(), option);
    }
  }

  private void claim(Role role, int index) {
    if (index >= 0 && columns.get(index).role() == Role.PROP) {
      assign(index, role);
    }
  }

  private void assign(int index, Role role) {
    columns.set(index, columns.get(index).as(role));
  }

  /** In a file of Neo4j's or Neptune's, a column called "type" or "key" is just a prop. */
  private int locate(@Nullable String chosen, String... usualNames) {
    if (chosen != null) {
      return find(chosen);
    }
    return Arrays.stream(usualNames)
        .mapToInt(this::indexOf)
        .filter(index -> index >= 0 && !vendor)
        .findFirst()
        .orElse(-1);
  }

  private IntStream indexes(List<String> names) {
    return names.stream().mapToInt(this::find).filter(index -> index >= 0);
  }

  /** The column that an option means, by either of its names or by its number, or else -1. */
  private int find(String name) {
    int index = indexOf(name);
    index = index >= 0 ? index : written.indexOf(name);
    index = index >= 0 ? index : numbers(titles.size()).indexOf(name);
    if (index >= 0) {
      file.findings().columns().add(name);
    }
    return index;
  }

  private int indexOf(String name) {
    int exact = titles.indexOf(name);
    return exact >= 0
        ? exact
        : IntStream.range(0, titles.size())
            .filter(
                i ->
                    name.equalsIgnoreCase(titles.get(i))
                        || (!name.isEmpty() && name.equalsIgnoreCase(columns.get(i).name())))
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
