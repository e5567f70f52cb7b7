package org.branchgraph.files.rows;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.branchgraph.client.Link;
import org.branchgraph.files.BadFileException;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.ImportOptions.DecimalMark;
import org.branchgraph.files.Progress;
import org.branchgraph.files.read.Column;
import org.branchgraph.files.read.Column.Role;
import org.branchgraph.files.read.FieldNumbers;
import org.branchgraph.files.read.InputFile;
import org.branchgraph.files.read.JsonLinesFile;
import org.branchgraph.files.read.Kind;
import org.branchgraph.files.read.Partition;
import org.branchgraph.files.read.Row.Cell;
import org.branchgraph.files.read.Row.Form;
import org.branchgraph.files.read.Table;
import org.branchgraph.files.rows.Survey.Reading;
import org.branchgraph.files.values.BadValue;
import org.branchgraph.files.values.Held;
import org.branchgraph.files.values.IdSpelling;
import org.branchgraph.files.values.Numerals;
import org.jspecify.annotations.Nullable;

/** An input file, with what a first reading has shown of its columns. */
public final class Sheet {
  static final int IDS_SAMPLED = 1_000;

  /** The file's columns that describe its entities, or those that describe its links. */
  public static final class Side {
    /** The props' columns, by name. */
    final Map<String, Column> columns = new HashMap<>();

    /** Of the columns whose type is open. */
    final Map<String, Survey> surveys = new LinkedHashMap<>();

    /** How to read those, once {@link Typing} has settled it. */
    public final Map<String, Reading> readings = new HashMap<>();

    /** Of those that have only numerals, where the cells leave no doubt of it. */
    final Map<String, DecimalMark> marks = new HashMap<>();

    /** Those with a cell that the branch's type could change, unlike a JSON string. */
    final Set<String> adaptable = new HashSet<>();

    // The rows' types, and some of their ids or sources.
    final Set<String> types = new HashSet<>();

    boolean hasEmptyTypes;
    final Set<String> ids = new LinkedHashSet<>();

    /** The names under which some row has an object. */
    private final Set<String> objects = new HashSet<>();

    /** The untyped fields that are null, and have no value in any file. They may be objects. */
    private final Set<String> nulls = new HashSet<>();

    private final Set<String> filled = new HashSet<>();

    /** Those of columns, and of objects, that an option leaves out. */
    private final Set<String> ignored = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

    /** The fields of all the table's parts, if each may show only some. */
    private Side whole = this;

    public Set<String> props() {
      return columns.keySet();
    }

    /** Whether the table has a say on the prop, if only by leaving it empty. */
    public boolean covers(String prop) {
      return whole.columns.containsKey(prop) || whole.hasInObject(prop);
    }

    private boolean hasInObject(String prop) {
      boolean inObject = objects.contains(prop);
      for (int dot = prop.indexOf('.'); dot >= 0; dot = prop.indexOf('.', dot + 1)) {
        String outer = prop.substring(0, dot);
        if (ignored.contains(outer)) {
          return false;
        }
        inObject |= objects.contains(outer) || nulls.contains(outer);
      }
      return inObject && !ignored.contains(prop);
    }

    /** A stored prop that goes only if a null is an object, though its name holds a value. */
    public Optional<String> doubtfullyCovered(Set<String> stored) {
      return whole.nulls.stream()
          .filter(name -> stored.contains(name) && !whole.objects.contains(name))
          .flatMap(name -> stored.stream().filter(prop -> prop.startsWith(name + ".")))
          .filter(prop -> !whole.columns.containsKey(prop) && covers(prop))
          .findFirst();
    }

    private void findMarks() {
      Maps.filterValues(surveys, Survey::isAllNumerals)
          .forEach((name, survey) -> survey.evidentMark().ifPresent(mark -> marks.put(name, mark)));
    }

    private static void poolValues(List<Side> sides) {
      Set<String> filled = new HashSet<>();
      sides.forEach(side -> filled.addAll(side.filled));
      sides.forEach(side -> side.nulls.removeAll(filled));
    }

    private static void poolFields(List<Side> parts) {
      var whole = new Side();
      for (Side part : parts) {
        whole.columns.putAll(part.columns);
        whole.objects.addAll(part.objects);
        whole.nulls.addAll(part.nulls);
        whole.ignored.addAll(part.ignored);
        part.whole = whole;
      }
    }

    public boolean isOpen(String prop) {
      return surveys.containsKey(prop) && !requireNonNull(columns.get(prop)).numeric;
    }
  }

  public final InputFile file;
  public final Table table;
  public final Side entities = new Side();
  public final Side links = new Side();

  /** By their roles for the link: the columns that name its ends, its key and its type. */
  final Map<Role, Column> linkColumns = new EnumMap<>(Role.class);

  /** By the titles of the columns of ids and keys. */
  final Map<String, IdSpelling> spellings = new HashMap<>();

  /** Whether an entity may span several rows, as a vertex does in Neptune's format. */
  boolean spansRows;

  private boolean hasQuotes;
  private boolean hasUnquotedWords;
  boolean hasKeys;
  final boolean hasDecimalCommas;

  /** Whether its rows are all as an export writes them. */
  public boolean isExport;

  /** The table that its links belong to, once all files have had their first reading. */
  public @Nullable LinkTable linkTable;

  /** The folder in which the import found it, unless it was named by itself. */
  final @Nullable Path folder;

  // Of the cells that are ids, ends, types or keys.
  private boolean hasQuotedNames;
  private boolean hasBareWords;

  long firstLine;

  /** The parts of one table share it. Tables are numbered in the order of their first files. */
  int tableNumber;

  private Sheet(InputFile file, Progress progress) throws IOException {
    this.file = file;
    this.table = file.open();
    this.folder = file.folder();
    Side own = file.kind().hasEntities() ? entities : links;
    own.ignored.addAll(file.options().ignoredColumns);
    progress.begin("rows surveyed in " + file.path(), 0);
    table.read(
        row -> {
          isExport = row.isExported && (isExport || firstLine == 0);
          firstLine = firstLine == 0 ? row.line : firstLine;
          row.cells.forEach(cell -> survey(cell, row.line));
          own.objects.addAll(row.objects);
          own.ignored.addAll(row.ignored);
          progress.add(1);
        },
        note -> progress.note(file.path() + ": " + note));
    entities.findMarks();
    links.findMarks();
    hasDecimalCommas =
        entities.marks.containsValue(DecimalMark.COMMA)
            || links.marks.containsValue(DecimalMark.COMMA);
    if (firstLine == 0) {
      for (Column column : table.columns()) {
        hasKeys |= column.link == Role.KEY;
        noteRole(column);
      }
    }
  }

  /** Gives a file its first reading. */
  public static Sheet of(InputFile file, Progress progress) throws IOException {
    try {
      return new Sheet(file, progress);
    } catch (IOException | UncheckedIOException e) {
      Throwable cause = Throwables.getRootCause(e);
      if (cause instanceof IOException && file.isCompressed()) {
        throw new BadFileException(
            file.path(), "it is cut short or damaged (" + cause.getMessage() + ")");
      }
      throw e;
    }
  }

  /** Refuses the file if the links have got types, but none has the one that the options give. */
  public void refuseOverruledLinkType(Set<String> types) {
    ImportOptions options = file.options();
    if (options.linkType != null
        && !types.isEmpty()
        && !types.contains(options.linkType)
        && options.linkTypeColumn == null
        && linkColumns.containsKey(Role.TYPE)) {
      throw file.error(
          firstLine,
          ("the column 'type' gives every link another type than --link-type %s; pass"
                  + " --link-type-column type to follow the column, or --rename type=NAME to make it a prop")
              .formatted(BadValue.quote(options.linkType)));
    }
  }

  /** Lets the files know of each other, once all have had their first reading. */
  static void pool(List<Sheet> sheets) {
    Side.poolValues(sheets.stream().map(sheet -> sheet.entities).toList());
    Side.poolValues(sheets.stream().map(sheet -> sheet.links).toList());
    Map<Object, Integer> tables = new HashMap<>();
    for (Sheet sheet : sheets) {
      sheet.tableNumber = tables.computeIfAbsent(sheet.tableIdentity(), _ -> tables.size());
    }
    sheets.stream()
        .filter(Sheet::isSparsePart)
        .collect(
            Collectors.groupingBy(
                sheet -> List.of(sheet.tableNumber, Partition.dataSet(sheet.file.path()))))
        .values()
        .forEach(Sheet::poolFields);
  }

  private static void poolFields(List<Sheet> parts) {
    Side.poolFields(Lists.transform(parts, part -> part.entities));
    Side.poolFields(Lists.transform(parts, part -> part.links));
    var numbers = new FieldNumbers();
    parts.forEach(part -> numbers.add(part.table.numberedFields(), part.file, part.firstLine));
  }

  public boolean isSparsePart() {
    return folder != null && table instanceof JsonLinesFile && Partition.isNamedAsPart(file.path());
  }

  /** Parts lie in one folder, and have the same columns, which JSON need not show. */
  private Object tableIdentity() {
    if (folder == null) {
      return this;
    }
    return List.of(folder, file.kind(), isSparsePart() ? Set.of() : entities.columns.keySet());
  }

  public Side sideOf(Column column) {
    return column.entity == Role.NONE ? links : entities;
  }

  boolean namesLinkTypes() {
    return linkColumns.containsKey(Role.TYPE) || linkColumns.containsKey(Role.LABEL);
  }

  /** Whether each row is an entity, and also its links. */
  public boolean isRiver() {
    return file.kind() == Kind.BOTH;
  }

  /** Whether the row's entity is this end of the row's link. */
  boolean isOwnEnd(Role end) {
    Column column = linkColumns.get(end);
    return column != null && column.entity == Role.ID;
  }

  /** The entity's prop that names this end of its row's link, or else an empty text. */
  public String propNaming(Role end) {
    Column column = linkColumns.get(end);
    return column != null && column.entity == Role.PROP ? column.name : "";
  }

  /** The prop that names the other end of a link whose one end is the row's entity. */
  String farEnd() {
    return joinsOthers() ? "" : propNaming(Role.SOURCE) + propNaming(Role.TARGET);
  }

  /** Whether a row's entity stands for a link between two others, as a reach between junctions. */
  boolean joinsOthers() {
    return isRiver() && !isOwnEnd(Role.SOURCE) && !isOwnEnd(Role.TARGET);
  }

  String reachOf(Link link) {
    return isOwnEnd(Role.SOURCE)
        ? link.source()
        : isOwnEnd(Role.TARGET) ? link.target() : link.key();
  }

  /** As R does, unlike writers that quote only the cells that need it. R's dates are bare. */
  boolean quotesAllWords() {
    return hasQuotes && !hasUnquotedWords;
  }

  /** R puts all text in quotes, and a missing value in none. */
  boolean isGapAmongNames(Cell cell) {
    return hasQuotedNames
        && !hasBareWords
        && !cell.column().fromFolder
        && cell.form() == Form.BARE
        && "NA".equals(cell.value());
  }

  /** Earlier releases copied a river table's columns onto its links. */
  public boolean mayHaveGivenLinks(String prop) {
    return links.covers(prop) || (isRiver() && entities.covers(prop));
  }

  /** Returns whether the column names a link's end, key or type. */
  private boolean noteRole(Column column) {
    boolean names = column.link != Role.NONE && column.link != Role.PROP;
    if (names) {
      linkColumns.putIfAbsent(column.link, column);
    }
    return names;
  }

  private void survey(Cell cell, long line) {
    Column column = cell.column();
    String text = cell.spelling();
    hasKeys |= column.link == Role.KEY && cell.value() != null;
    hasQuotes |= cell.form() == Form.QUOTED;
    hasUnquotedWords =
        hasUnquotedWords
            || (cell.form() == Form.BARE
                && !column.fromFolder
                && text != null
                && Character.isLetter(text.charAt(0))
                && Numerals.shape(text.strip()) == Numerals.Shape.TEXT
                && !file.nulls().isProp(text));
    if (column.isProp()) {
      surveyProp(cell, line);
    }
    if (column.givesNames() && text != null) {
      hasQuotedNames |= cell.form() == Form.QUOTED;
      hasBareWords =
          hasBareWords || (cell.form() == Form.BARE && Numerals.shape(text) == Numerals.Shape.TEXT);
    }
    if (noteRole(column)) {
      sample(links, column.link, cell);
    }
    if (column.entity != Role.NONE && column.entity != Role.PROP) {
      spansRows |= column.entity == Role.ID && column.title.equalsIgnoreCase("~id");
      sample(entities, column.entity, cell);
    }
    if (column.holdsIds() || column.link == Role.KEY) {
      cell.spellings().forEach(id -> surveyId(column, id));
    }
  }

  private void surveyId(Column column, String id) {
    IdSpelling spelling =
        spellings.computeIfAbsent(
            column.title,
            _ ->
                new IdSpelling(
                    column,
                    table.hasSemicolons() || file.options().decimalMark == DecimalMark.COMMA));
    if (!(column.isEnd() && file.nulls().isEnd(id))) {
      spelling.add(id);
    }
  }

  private void surveyProp(Cell cell, long line) {
    Column column = cell.column();
    Side side = sideOf(column);
    side.columns.putIfAbsent(column.name, column);
    if (cell.value() != null) {
      side.filled.add(column.name);
    } else if (cell.form() == Form.TYPED && (table instanceof JsonLinesFile || column.nullTyped)) {
      side.nulls.add(column.name);
    }
    if (column.isOpen()) {
      Survey survey = side.surveys.computeIfAbsent(column.name, _ -> new Survey(column));
      String text = cell.spelling();
      if (text != null && !file.nulls().isProp(text)) {
        survey.add(text, cell.form() == Form.QUOTED, file, line);
      }
      if (text != null || (Held.of(cell.value()) instanceof Held typed && typed.isNumber())) {
        side.adaptable.add(column.name);
      }
    }
  }

  private static void sample(Side side, Role role, Cell cell) {
    boolean isType = role == Role.TYPE || role == Role.LABEL;
    if (cell.value() == null) {
      side.hasEmptyTypes |= isType;
      return;
    }
    if ((role == Role.ID || role == Role.SOURCE) && side.ids.size() < IDS_SAMPLED) {
      IdSpelling.candidates(cell).forEach(side.ids::add);
    } else if (isType) {
      side.types.add(cell.value().toString());
    }
  }
}
