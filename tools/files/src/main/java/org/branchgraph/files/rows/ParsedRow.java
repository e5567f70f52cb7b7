package org.branchgraph.files.rows;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.branchgraph.files.Graph.ROOT;
import static org.branchgraph.files.values.BadValue.quote;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.client.Link.Origin;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.read.Column;
import org.branchgraph.files.read.Column.Role;
import org.branchgraph.files.read.Row;
import org.branchgraph.files.read.Row.Cell;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Fact.Tag;
import org.branchgraph.files.values.BadValue;
import org.branchgraph.files.values.CellType;
import org.branchgraph.files.values.Held;
import org.branchgraph.files.values.IdSpelling;
import org.branchgraph.files.values.Names;
import org.branchgraph.files.values.Nulls;
import org.branchgraph.files.values.Numerals;
import org.jspecify.annotations.Nullable;

/** Gives a row's cells their meaning. It is the one conversion for every format. */
public final class ParsedRow {
  private static final Pattern LIST_SEPARATOR = Pattern.compile("(?<!\\\\);");
  private static final int CONTENT_BYTES_MAX = 16 << 20;

  String id = "";

  private final List<String> sources = new ArrayList<>();
  private final List<String> targets = new ArrayList<>();
  private @Nullable String key;

  private final Sheet sheet;
  private final Row row;
  private final Nulls nulls;
  private final ImportOptions options;
  private final Set<String> onBranch;
  private final Map<String, Object> entityProps = new LinkedHashMap<>();
  private final Map<String, Object> linkProps = new LinkedHashMap<>();
  private @Nullable String type;
  private @Nullable String linkType;

  /** It is read last, since the link's source and type decide its spelling. */
  private @Nullable Cell keyCell;

  /**
   * Reads a row.
   *
   * @param onBranch those of its {@link #doubtfulIds} that the branch has
   * @param storedKeys has read its {@link #possibleSources}, if it has {@link #doubtfulKeys}
   */
  public ParsedRow(Sheet sheet, Row row, Set<String> onBranch, StoredKeys storedKeys) {
    this.sheet = sheet;
    this.row = row;
    this.nulls = sheet.file.nulls();
    this.options = sheet.file.options();
    this.onBranch = onBranch;
    for (Cell cell : row.cells) {
      if (cell.value() != null) {
        read(cell, cell.value());
      }
    }
    if (keyCell != null) {
      readKey(keyCell, storedKeys);
    }
    if (row.cells.stream().filter(at -> at.column().isEnd() && at.value() instanceof List).count()
        > 1) {
      throw new BadValue(
          "both ends are lists; write the table by rows, with one {...} for each link");
    }
  }

  /** The spellings that the row's ids may have on the branch, where there is more than one. */
  static Stream<String> doubtfulIds(Row row) {
    return doubtful(row, Column::holdsIds);
  }

  static Stream<String> doubtfulKeys(Row row) {
    return doubtful(row, column -> column.link == Role.KEY);
  }

  static Stream<String> possibleSources(Row row) {
    return row.cells.stream()
        .filter(cell -> cell.column().link == Role.SOURCE && cell.value() != null)
        .flatMap(IdSpelling::candidates);
  }

  private static Stream<String> doubtful(Row row, Predicate<Column> wanted) {
    return row.cells.stream()
        .filter(
            cell ->
                wanted.test(cell.column()) && !Iterables.all(cell.spellings(), IdSpelling::isPlain))
        .flatMap(IdSpelling::candidates);
  }

  public Entity entity() {
    if (id.isEmpty()) {
      throw new BadValue("the id is empty; fill it in, or remove the row");
    }
    if (row.content.size() > CONTENT_BYTES_MAX) {
      throw new BadValue("the content of %s is over the limit of 16 MiB", quote(id));
    }
    boolean kept = row.kept || (options.attach && !id.equals(ROOT));
    return new Entity(id, requireNonNullElse(type, options.type), entityProps, row.content, kept);
  }

  /** Where its links have their key from. */
  public Tag keying() {
    return key != null ? Tag.KEYED : sheet.joinsOthers() ? Tag.KEYED_BY_ID : Tag.KEYLESS;
  }

  /** Those that are {@link Tag#KEYLESS} have an empty key. */
  public List<Link> links() {
    List<Link> links = new ArrayList<>();
    sources.forEach(source -> targets.forEach(target -> links.add(link(source, target))));
    return links;
  }

  /** An outlet links to nothing, but must be an entity all the same. */
  public List<Fact> loneEnds(int file) {
    if (!sources.isEmpty() && !targets.isEmpty()) {
      return List.of();
    }
    Tag end = targets.isEmpty() ? Tag.SOURCE : Tag.TARGET;
    return Lists.transform(
        targets.isEmpty() ? sources : targets, each -> Fact.about(each, end, file, row.line, -1));
  }

  private Link link(String source, String target) {
    List<Origin> origins = requireNonNull(sheet.linkTable).origins(id);
    if (row.origins != null) {
      origins = Stream.concat(origins.stream(), row.origins.stream()).toList();
    }
    String name = requireNonNullElse(key, keying() == Tag.KEYED_BY_ID ? id : "");
    return new Link(source, typeOfLink(), target, name, linkProps, origins);
  }

  private String typeOfLink() {
    return requireNonNullElse(linkType, options.defaultLinkType());
  }

  private void read(Cell cell, Object value) {
    Column column = cell.column();
    if (column.isProp() && !nulls.isProp(value, knownMark(cell))) {
      setProp(column, prop(cell, value));
    }
    if ((value instanceof Double real && real.isNaN()) || sheet.isGapAmongNames(cell)) {
      return;
    }
    switch (column.entity) {
      case ID -> readId(column, identity(cell, value));
      case TYPE -> type = nulls.isProp(value) ? type : name(value);
      case LABEL -> type = Names.labels(requireNonNullElse(type, ""), name(value));
      default -> {}
    }
    switch (column.link) {
      case SOURCE -> readEnds(cell, value, sources);
      case TARGET -> readEnds(cell, value, targets);
      case KEY -> keyCell = cell;
      case TYPE -> linkType = nulls.isProp(value) ? linkType : name(value);
      case LABEL -> linkType = Names.labels(requireNonNullElse(linkType, ""), name(value));
      default -> {}
    }
  }

  /** Null for text, and where the point is only the default. */
  private ImportOptions.@Nullable DecimalMark knownMark(Cell cell) {
    Column column = cell.column();
    Sheet.Side side = sheet.sideOf(column);
    Survey.Reading reading = column.isOpen() ? side.readings.get(column.name) : null;
    if (cell.spelling() == null
        || (reading == null ? column.type : reading.type()) == CellType.TEXT) {
      return null;
    } else if (reading == null) {
      return options.decimalMark;
    }
    return options.decimalMark != null || side.marks.containsKey(column.name)
        ? reading.mark()
        : null;
  }

  private void readId(Column column, String text) {
    id = text.isEmpty() ? "" : Names.checked(column.space + text);
    if (!column.label.isEmpty()) {
      type = Names.labels(column.label, requireNonNullElse(type, ""));
    }
    if (column.keepsId) {
      setProp(column, requireNonNullElse(column.type, CellType.TEXT).parse(text, null));
    }
  }

  /** In JSON the empty key is one, as an export may have it. In CSV it comes of a cell like NA. */
  private void readKey(Cell cell, StoredKeys stored) {
    Predicate<String> isStored =
        each -> sources.stream().anyMatch(from -> stored.contains(from, typeOfLink(), each));
    Object value = requireNonNull(cell.value());
    // A key that is also the row's id is spelled as that is.
    String text =
        cell.column().holdsIds() ? identity(cell, value) : identity(cell, value, isStored);
    key = text.isEmpty() && cell.spelling() != null ? null : text;
  }

  /** A list stands for a link to each of its items. */
  private void readEnds(Cell cell, Object value, List<String> ends) {
    for (Object end : value instanceof List<?> list ? list : List.of(value)) {
      String text = nulls.isEnd(end.toString()) ? "" : identity(cell, end);
      if (!text.isEmpty()) {
        ends.add(Names.checked(cell.column().space + text));
      }
    }
  }

  private String identity(Cell cell, Object value) {
    return identity(cell, value, id -> onBranch.contains(cell.column().space + id));
  }

  private String identity(Cell cell, Object value, Predicate<String> isOnBranch) {
    Column column = cell.column();
    String text = cell.form() != Row.Form.TYPED && value instanceof String spelled ? spelled : null;
    return text == null || column.type == CellType.TEXT || IdSpelling.isPlain(text)
        ? name(value)
        : Names.checked(requireNonNull(sheet.spellings.get(column.title)).id(text, isOnBranch));
  }

  /** Data frames turn a column of integers into doubles once it has a gap. */
  private static String name(Object value) {
    Object whole = Held.INTEGERS.fit(value);
    if (whole instanceof String || whole instanceof Long) {
      return Names.checked(whole.toString());
    }
    throw new BadValue(
        "%s is no id, type or key; use text or a whole number", quote(value.toString()));
  }

  private @Nullable Object prop(Cell cell, Object value) {
    Column column = cell.column();

    try {
      if (column.isOpen()) {
        return requireNonNull(sheet.sideOf(column).readings.get(column.name)).read(cell);
      }
      return column.type == null || (column.type == CellType.TEXT && cell.spelling() == null)
          ? value
          : declared(column.type, column, value);
    } catch (BadValue e) {
      throw new BadValue("in column %s, %s", quote(column.name), e.cause());
    }
  }

  private @Nullable Object declared(CellType declared, Column column, Object value) {
    return switch (value) {
      case ByteString bytes -> bytes;
      case List<?> ends when column.isEnd() ->
          declared == CellType.REAL ? Held.DOUBLES.fit(ends) : ends;
      case List<?> items -> items.stream().map(item -> convert(declared, item)).toList();
      case String text when column.list -> list(declared, text);
      case String text when text.isEmpty() -> null;
      case Double gap when gap.isNaN() && declared != CellType.REAL -> null;
      default -> convert(declared, value);
    };
  }

  private Object convert(CellType declared, Object value) {
    if (!(value instanceof String text)) {
      return declared == CellType.REAL && value instanceof Number
          ? Held.DOUBLES.fit(value)
          : declared.parse(Held.INTEGERS.fit(value).toString(), null);
    } else if (declared == CellType.REAL
        && options.decimalMark == null
        && sheet.hasDecimalCommas
        && sheet.table.hasSemicolons()
        && Numerals.shape(text.strip()) == Numerals.Shape.POINT_OR_THOUSANDS) {
      throw new BadValue(
          "%s can be read in more than one way; pass --decimal-comma or --decimal-point",
          quote(text));
    }
    return declared.parse(value.toString(), options.decimalMark);
  }

  private List<Object> list(CellType declared, String cell) {
    boolean text = declared == CellType.TEXT;
    if (!text && cell.isBlank()) {
      return List.of();
    }
    String[] items = LIST_SEPARATOR.split(text ? cell : cell.strip());
    if (!text && (cell.strip().endsWith(";;") || Arrays.stream(items).anyMatch(String::isBlank))) {
      throw new BadValue("the list %s has a gap; fill it, or pass --ignore-column", quote(cell));
    }
    return Arrays.stream(items).map(item -> convert(declared, item.replace("\\;", ";"))).toList();
  }

  private void setProp(Column column, @Nullable Object value) {
    if (value == null) {
      return;
    } else if (column.name.isEmpty()) {
      throw new BadValue(
          "a column that holds data has no name; give it one, or pass its number to --rename or --ignore-column");
    }
    Names.checkUnicode(value);
    (column.entity == Role.NONE ? linkProps : entityProps).put(Names.checked(column.name), value);
  }
}
