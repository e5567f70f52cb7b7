package org.branchgraph.files.read;

import static java.util.Objects.requireNonNullElse;
import static org.branchgraph.files.values.BadValue.quote;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.read.Column.Role;
import org.branchgraph.files.values.BadValue;
import org.branchgraph.files.values.CellType;
import org.branchgraph.files.values.Numerals;
import org.jspecify.annotations.Nullable;

/** Gives each of a file's columns its roles. */
public final class Header {
  private enum Format {
    DELIMITED,
    PARQUET,
    /** Parquet whose titles are the names of props as they stand. */
    EXPORT,
    JSON
  }

  private final InputFile file;
  private final ImportOptions options;

  /** As the file has them. */
  private final List<String> written;

  private final List<Column> columns = new ArrayList<>();

  /** The cells of the last columns, which a part has in the names of its folders. */
  private final List<String> constants = new ArrayList<>();

  /** The indexes of the columns that an option leaves out. */
  private final Set<Integer> ignored = new HashSet<>();

  /** By their numbers, the titles of the columns that options name in that way. */
  final Map<String, String> numbered = new HashMap<>();

  private final List<String> notes = new ArrayList<>();
  private final boolean vendor;
  private int rowNumbers = -1;

  /** Whether other rows of the file have a column with exactly this title. */
  private final Predicate<String> isElsewhere;

  private Header(
      List<String> written, InputFile file, Format format, Predicate<String> isElsewhere) {
    this.file = file;
    this.isElsewhere = isElsewhere;
    this.options = file.options();
    this.written = options.columns.isEmpty() || options.header ? written : options.columns;
    if (this.written.size() != written.size()) {
      throw new BadValue(
          "%s cells, where --columns names %s", written.size(), options.columns.size());
    }
    for (String title : this.written) {
      columns.add(
          format == Format.EXPORT
              ? new Column(title, file.kind())
              : Column.parse(title, file.kind()));
    }
    for (String title : file.partition().keySet()) {
      if (named(title, _ -> false).isEmpty()) {
        columns.add(new Column(title, file.kind()));
        columns.getLast().mixed = true;
        constants.add(file.partition().get(title));
      }
    }
    renameAndIgnore();
    columns.stream().skip(written.size()).forEach(column -> column.fromFolder = true);
    if (hasPlainIds() && !hasVendorIds(format)) {
      keepWhole(
          format == Format.DELIMITED ? Column::mayBeTag : column -> column.title.indexOf(':') > 0);
    }
    this.vendor = has(Role.ID) || has(Role.SOURCE) || has(Role.KEY);
  }

  /** Each of these options means a column as the file has it, whatever the others do. */
  private void renameAndIgnore() {
    Map<Integer, Column> renamed = new HashMap<>();
    options.renames.forEach(
        (old, title) ->
            find(old)
                .ifPresent(
                    at -> renamed.put(columns.indexOf(at), Column.parse(title, file.kind()))));
    List<String> unknown = new ArrayList<>();
    for (String name : options.ignoredColumns) {
      find(name).ifPresentOrElse(at -> ignored.add(columns.indexOf(at)), () -> unknown.add(name));
    }
    renamed.forEach(columns::set);
    unknown.removeIf(isElsewhere);
    all(unknown).forEach(column -> ignored.add(columns.indexOf(column)));
  }

  /** Takes these titles for names, and not for Neo4j's notation. */
  private void keepWhole(Predicate<Column> isName) {
    for (int i = 0; i < written.size(); i++) {
      if (columns.get(i).title.equals(written.get(i)) && isName.test(columns.get(i))) {
        columns.set(i, new Column(written.get(i), file.kind()));
      }
    }
  }

  /** Whether it needs no title in Neo4j's notation for its ids. */
  private boolean hasPlainIds() {
    Predicate<Column> plain = column -> column.isProp() && column.title.equals(column.name);
    return (file.kind().hasEntities()
            ? locatePlain(options.idColumn, "id")
            : locatePlain(options.sourceColumn, "source", "from"))
        .filter(plain)
        .isPresent();
  }

  /** Whether a title of ids or ends is a vendor's beyond doubt, and cannot be a tag. */
  private boolean hasVendorIds(Format format) {
    return columns.stream()
        .filter(column -> column.holdsIds() && !ignored.contains(columns.indexOf(column)))
        .anyMatch(
            column ->
                column.title.indexOf(':') <= 0 || (format == Format.PARQUET && !column.mayBeTag()));
  }

  /**
   * Reads a header.
   *
   * @throws BadValue if the columns that the kind of file needs are not there
   */
  static Header parse(List<String> titles, InputFile file) {
    return new Header(titles, file, Format.DELIMITED, _ -> false).withRoles();
  }

  public static Header parseParquet(List<String> titles, InputFile file) {
    return new Header(titles, file, Format.PARQUET, _ -> false).withRoles();
  }

  /**
   * For a file with some of the {@link ExportColumns}.
   *
   * @param asWritten whether no other program has had the chance to change its types
   */
  static Header parseExport(List<String> titles, InputFile file, boolean asWritten) {
    Header header = new Header(titles, file, Format.EXPORT, _ -> false).withRoles();
    header.columns().forEach(column -> column.exported = asWritten && !column.numeric);
    return header;
  }

  /** The same for a row of JSON. Other rows may have other columns. */
  static Header parseJson(List<String> titles, InputFile file, Predicate<String> isElsewhere) {
    return new Header(titles, file, Format.JSON, isElsewhere).withRoles();
  }

  /** The name of a link's end if the titles have only the other end, or else null. */
  static @Nullable String lackingEnd(
      List<String> titles, InputFile file, Predicate<String> isElsewhere) {
    var header = new Header(titles, file, Format.JSON, isElsewhere);
    if (header.source().isEmpty() == header.target().isEmpty()) {
      return null;
    }
    return header.source().isEmpty()
        ? requireNonNullElse(header.options.sourceColumn, "source")
        : requireNonNullElse(header.options.targetColumn, "target");
  }

  /** A column in the object that holds an export's props. */
  static Column exported(String title, InputFile file) {
    ImportOptions options = file.options();
    String renamed = options.renames.getOrDefault(title, title);
    Column column =
        Optional.ofNullable(options.renames.get(title))
            .map(given -> Column.parse(given, file.kind()))
            .filter(Column::isProp)
            .orElseGet(() -> new Column(renamed, file.kind()));
    List<String> names = List.of(title, column.name);
    column.type = Collections.disjoint(options.textColumns, names) ? column.type : CellType.TEXT;
    column.numeric = !Collections.disjoint(options.numberColumns, names);
    column.exported = !column.numeric;
    if (file.kind() == Kind.BOTH && options.linkColumns.contains(title)) {
      column.giveToLink(Role.PROP);
    }
    if (options.ignoredColumns.contains(title)) {
      column.ignore();
    }
    file.unseenColumns().remove(title);
    return column;
  }

  /** The titles of a file without a header. */
  static List<String> numbers(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(Integer::toString).toList();
  }

  /** Whether the columns that the import needs were all given by their numbers. */
  static boolean isChosenByNumber(InputFile file) {
    ImportOptions options = file.options();
    Predicate<@Nullable String> number = name -> name != null && Numerals.isDigits(name);
    return (!file.kind().hasEntities() || number.test(options.idColumn))
        && (!file.kind().hasLinks()
            || (number.test(options.sourceColumn) && number.test(options.targetColumn)));
  }

  /** Those that are in the file itself. */
  public List<Column> columns() {
    return columns.subList(0, written.size());
  }

  /** Begins a row, with the cells that all rows share. */
  Row row(long line) {
    var row = new Row(line);
    for (int i = 0; i < constants.size(); i++) {
      row.addText(columns.get(written.size() + i), constants.get(i), false);
    }
    return row;
  }

  /** A row of a format that has types of its own. */
  Row row(long line, List<@Nullable Object> trees) {
    Row row = row(line);
    try {
      for (int i = 0; i < written.size(); i++) {
        row.addTyped(columns.get(i), i < trees.size() ? trees.get(i) : null);
      }
    } catch (BadValue e) {
      throw file.error(line, e.cause());
    }
    return row;
  }

  List<String> notes() {
    return notes;
  }

  /** Unless an option has a use for them. */
  public void leaveOutRowNumbers(int index) {
    Column column = columns.get(index);
    if (column.isOpen() && !column.isEnd() && column.title.equals(written.get(index))) {
      notes.add("column %s has no name, and is left out as row numbers".formatted(index + 1));
      rowNumbers = index;
      column.ignore();
    }
  }

  /** Both vendors define a column of CSV that has no type as text. */
  Header withVendorTypes() {
    columns().stream()
        .filter(column -> vendor && column.isOpen() && !column.numeric)
        .forEach(column -> column.type = CellType.TEXT);
    return this;
  }

  /** Settles the case of the props' names, for a file that has one header. */
  public Header withPropNames() {
    boolean folds = HeaderCase.folds(titlesForCase(), file.kind(), options);
    boolean folded = false;
    for (Column column : columns) {
      if (folds && options.propCase == ImportOptions.PropCase.AUTO && !column.space.isEmpty()) {
        throw new BadValue(
            "the header is in capitals, and its id space becomes part of every id; spell the header as it is meant, or pass --prop-case keep or lower");
      }
      String name = folds ? HeaderCase.lower(column.name) : column.name;
      folded |= (column.isProp() || column.keepsId) && !name.equals(column.name);
      column.name = name;
      if (!column.unused.isEmpty()) {
        notes.add(
            "column %s is kept as it is spelled, whatever %s says"
                .formatted(quote(name), quote(column.unused)));
      }
    }
    if (folded) {
      notes.add(
          "the props are named in lower case; --prop-case keep names them as the header does");
    }
    return distinct();
  }

  /** Refuses two columns for one thing, of which one would be lost. */
  Header distinct() {
    Set<Object> seen = new HashSet<>();
    for (int i = 0; i < columns.size(); i++) {
      Column column = columns.get(i);
      if ((column.entity == Role.ID && !seen.add(Role.ID))
          || ((column.isEnd() || column.link == Role.KEY) && !seen.add(column.link))
          || ((column.isProp() || column.keepsId)
              && !column.name.isEmpty()
              && !seen.add(column.name))) {
        throw new BadValue(
            "the column %s comes twice; pass --rename %s=NAME or --ignore-column %s",
            quote(column.title), i + 1, i + 1);
      }
    }
    return this;
  }

  private Header withRoles() {
    ignored.forEach(index -> columns.get(index).ignore());
    all(options.textColumns).forEach(column -> column.type = CellType.TEXT);
    all(options.numberColumns).forEach(column -> column.numeric = true);
    if (file.kind().hasEntities()) {
      require(Role.ID, options.idColumn, locate(options.idColumn, "id"), "id");
      locate(options.typeColumn, "type")
          .filter(column -> column.entity == Role.PROP)
          .ifPresent(column -> column.entity = Role.TYPE);
    }
    if (file.kind().hasLinks()) {
      require(Role.SOURCE, options.sourceColumn, source(), "source");
      require(Role.TARGET, options.targetColumn, target(), "target");
      locate(null, "key")
          .filter(column -> column.isProp() && !column.isEnd())
          .ifPresent(column -> column.link = Role.KEY);
      columns.stream()
          .filter(column -> column.isEnd() && column.entity != Role.ID)
          .forEach(column -> column.separator = requireNonNullElse(options.endSeparator, ""));
      // In a table that was not made for this import, "type" may be the type of anything.
      boolean foreign =
          (options.sourceColumn != null || options.targetColumn != null)
              && options.linkType != null;
      if (options.linkTypeColumn != null || (file.kind() == Kind.LINKS && !foreign)) {
        locate(options.linkTypeColumn, "type")
            .filter(column -> !column.isIgnored())
            .ifPresent(column -> column.giveToLink(Role.TYPE));
      }
      all(options.linkColumns).filter(Column::isProp).forEach(at -> at.giveToLink(Role.PROP));
    }
    return this;
  }

  private Optional<Column> source() {
    return locate(options.sourceColumn, "source", "from");
  }

  private Optional<Column> target() {
    return locate(options.targetColumn, "target", "to");
  }

  private void require(Role role, @Nullable String chosen, Optional<Column> found, String usual) {
    String shown = quote(String.join(", ", titles()));
    if (found.isPresent()) {
      Column column = found.orElseThrow();
      column.mixed = true;
      column.entity = role == Role.ID ? role : column.entity;
      column.link = role == Role.ID ? column.link : role;
    } else if (chosen != null) {
      throw new BadValue("no column %s among %s; check --%s-column", quote(chosen), shown, usual);
    } else if (!has(role)) {
      throw new BadValue(
          "no column '%s' among %s; name one with --%s-column, and pass --no-header if there is no header",
          usual, shown, usual);
    }
  }

  /** In a file of Neo4j's or Neptune's, a column called "type" or "key" is just a prop. */
  private Optional<Column> locate(@Nullable String chosen, String... usualNames) {
    return chosen == null && vendor ? Optional.empty() : locatePlain(chosen, usualNames);
  }

  private Optional<Column> locatePlain(@Nullable String chosen, String... usualNames) {
    return chosen != null
        ? find(chosen, _ -> false)
        : Arrays.stream(usualNames).flatMap(name -> named(name, _ -> false).stream()).findFirst();
  }

  private Stream<Column> all(List<String> names) {
    return names.stream().flatMap(name -> find(name).stream());
  }

  /** Two props may differ only in case, unlike ids, ends, types and keys. */
  private Optional<Column> find(String name) {
    return find(name, isElsewhere);
  }

  /** The column that an option means, by either of its names or by its number. */
  private Optional<Column> find(String name, Predicate<String> needsExactTitle) {
    Optional<Column> found = named(name, needsExactTitle).or(() -> asWritten(name));
    found.ifPresent(_ -> file.unseenColumns().remove(name));
    return found;
  }

  private Optional<Column> asWritten(String name) {
    if (written.contains(name)) {
      return Optional.of(columns.get(written.indexOf(name)));
    }
    int index = numbers(written.size()).indexOf(name);
    if (index < 0 || isElsewhere.test(name)) {
      return Optional.empty();
    }
    numbered.put(name, written.get(index));
    return Optional.of(columns.get(index));
  }

  private Optional<Column> named(String name, Predicate<String> needsExactTitle) {
    return columns.stream()
        .filter(
            at ->
                name.equalsIgnoreCase(at.title)
                    || (!name.isEmpty() && name.equalsIgnoreCase(at.name)))
        .filter(at -> name.equals(at.title) || !needsExactTitle.test(name))
        .min(
            Comparator.<Column, Boolean>comparing(column -> !name.equals(column.title))
                .thenComparing(column -> ignored.contains(columns.indexOf(column))));
  }

  private boolean has(Role role) {
    return columns.stream().anyMatch(column -> column.entity == role || column.link == role);
  }

  /** Row numbers that are left out must not change the names of the props. */
  private List<String> titlesForCase() {
    return IntStream.range(0, written.size())
        .filter(i -> i != rowNumbers)
        .mapToObj(titles()::get)
        .toList();
  }

  private List<String> titles() {
    return Lists.transform(columns(), column -> column.title);
  }
}
