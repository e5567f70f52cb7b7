package org.branchgraph.files.parts;

import static java.util.Objects.requireNonNull;
import static org.branchgraph.files.values.BadValue.quote;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.Graph;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.Progress;
import org.branchgraph.files.plan.Edits;
import org.branchgraph.files.plan.EntityWrite;
import org.branchgraph.files.read.Column;
import org.branchgraph.files.read.Column.Role;
import org.branchgraph.files.read.InputFile;
import org.branchgraph.files.read.Partition;
import org.branchgraph.files.read.Row;
import org.branchgraph.files.read.Row.Cell;
import org.branchgraph.files.rows.LinkKeys;
import org.branchgraph.files.rows.LinkTable;
import org.branchgraph.files.rows.ParsedRow;
import org.branchgraph.files.rows.RowRules;
import org.branchgraph.files.rows.Sheet;
import org.branchgraph.files.rows.StoredKeys;
import org.branchgraph.files.rows.Survey;
import org.branchgraph.files.rows.Survey.Reading;
import org.branchgraph.files.rows.Typing;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.values.BadValue;
import org.branchgraph.files.values.CellType;
import org.branchgraph.files.values.IdSpelling;

/**
 * A file that is read with no knowledge of the import's others.
 *
 * <p>A whole import reads the cell 3 as 3.0 if any file has 3.5 in that column. A lone file cannot
 * know, so {@link #check} lists what it has assumed, and the parts compare their lists. What no
 * such list can settle, it refuses. One thread uses it at a time.
 */
final class LoneFile {
  /** Repeats that lie further apart are found only when they are written, or counted. */
  private static final int NAMES_REMEMBERED = 250_000;

  /** Who is handed what the rows come to, with their lines. */
  record Rows(
      ObjLongConsumer<Entity> entities, ObjLongConsumer<Link> links, Consumer<Fact> loneEnds) {
    static final Rows IGNORED = new Rows((_, _) -> {}, (_, _) -> {}, _ -> {});
  }

  private final InputFile file;
  private final Sheet sheet;
  private final Entity root;
  private final StoredKeys storedKeys;

  /** A check that finds none spares the file a reading. */
  private boolean mayHaveUnkept = true;

  LoneFile(InputFile file, EmptyGraph before, StoredKeys storedKeys, Progress progress) {
    this.root = before.root();
    this.file = file;
    this.storedKeys = storedKeys;
    try {
      this.sheet = Sheet.of(file, progress.notesOnly());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    sheet.linkTable = file.kind().hasLinks() ? new LinkTable(sheet, 0) : null;
    Typing.settle(List.of(sheet), before, progress);
  }

  /** Checks every row, and returns the answers that all files must share, by their questions. */
  Map<String, String> check(Rows rows) {
    var check = new Check();
    read(
        (row, parsed) -> {
          check.add(row, parsed);
          handOver(row, parsed, rows);
        });
    sheet.refuseOverruledLinkType(check.linkTypes);
    if (sheet.isSparsePart()) {
      // Machines may have the folder in different places.
      String table = " of the folder " + Partition.dataSet(file.path()).getFileName();
      sheet
          .table
          .numberedFields()
          .forEach((number, title) -> check.assumptions.put("field " + number + table, title));
    }
    mayHaveUnkept = check.hasUnkept;
    return check.assumptions;
  }

  void read(Rows rows) {
    read((row, parsed) -> handOver(row, parsed, rows));
  }

  private void handOver(Row row, ParsedRow parsed, Rows rows) {
    if (file.kind().hasEntities()) {
      rows.entities().accept(parsed.entity(), row.line);
    }
    if (file.kind().hasLinks()) {
      linksOf(parsed).forEach(link -> rows.links().accept(link, row.line));
      parsed.loneEnds(0).forEach(rows.loneEnds());
    }
  }

  /** Hands over each entity with its line. */
  void entities(ObjLongConsumer<Entity> entities) {
    read((row, parsed) -> entities.accept(parsed.entity(), row.line));
  }

  void unkeptIds(ObjLongConsumer<String> ids) {
    if (mayHaveUnkept) {
      entities(
          (entity, line) -> {
            if (isUnkept(entity)) {
              ids.accept(entity.id(), line);
            }
          });
    }
  }

  private static boolean isUnkept(Entity entity) {
    return !entity.kept() && !entity.id().equals(Graph.ROOT);
  }

  void links(ObjLongConsumer<Link> links, Consumer<Fact> loneEnds) {
    read(new Rows((_, _) -> {}, links, loneEnds));
  }

  /** The branch has no entity but root. */
  EntityWrite writeOf(Entity row) {
    return new EntityWrite(
        row.id().equals(Graph.ROOT) ? root : null, row, List.of(sheet), file.options());
  }

  /** No two rows have the same link, so each is the first between its ends. */
  private static List<Link> linksOf(ParsedRow row) {
    return Lists.transform(
        row.links(),
        link -> {
          Link keyed =
              row.keying() == Fact.Tag.KEYLESS
                  ? Edits.with(link, LinkKeys.counted(0), link.props())
                  : link;
          return link.origins().size() < 2 ? keyed : Edits.withOrigins(keyed, link.origins());
        });
  }

  private void read(BiConsumer<Row, ParsedRow> rows) {
    try {
      sheet.table.read(
          row -> {
            try {
              rows.accept(row, new ParsedRow(sheet, row, Set.of(), storedKeys));
            } catch (BadValue e) {
              throw file.error(row.line, e.cause());
            }
          },
          _ -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class Check {
    final Map<String, String> assumptions = new TreeMap<>();
    boolean hasUnkept;
    final Set<String> linkTypes = new HashSet<>();

    private final Set<String> typedColumns = new HashSet<>();
    private final Set<HashCode> names = new HashSet<>();

    void add(Row row, ParsedRow parsed) {
      row.cells.forEach(this::addCell);
      if (file.kind().hasEntities()) {
        Entity entity = parsed.entity();
        hasUnkept |= isUnkept(entity);
        writeOf(entity).refusal().ifPresent(BadValue::raise);
        if (repeats("entity " + Fact.of(entity, 0, row.line).name())) {
          throw new BadValue(
              "the id %s has a second row, and parts cannot join rows; make them one, or import without --part",
              quote(entity.id()));
        } else if (entity.id().equals(Graph.ROOT)) {
          assumptions.put("the hash of root's row", hash(Edits.encode(entity)).toString());
        }
      }
      for (Link link : linksOf(parsed)) {
        Fact fact = Fact.of(link, Fact.Tag.KEYED, 0, row.line, -1);
        RowRules.tooLarge(Map.of(), link.props())
            .or(() -> RowRules.tooManyOrigins(link))
            .ifPresent(BadValue::raise);
        linkTypes.add(link.type());
        if (repeats("link " + link.key().length() + " " + link.key() + fact.name())) {
          throw new BadValue(
              "the link from %s to %s has a second row; give parallel links keys of their own, or import without --part",
              quote(link.source()), quote(link.target()));
        }
      }
    }

    private static HashCode hash(org.branchgraph.api.Entity entity) {
      return Hashing.murmur3_128().hashBytes(entity.toByteArray());
    }

    private boolean repeats(String name) {
      if (names.size() == NAMES_REMEMBERED) {
        names.clear();
      }
      return !names.add(Hashing.murmur3_128().hashUnencodedChars(name));
    }

    private void requirePlain(Column column, String id) {
      if (column.type != CellType.TEXT
          && !IdSpelling.isPlain(id)
          && !(column.isEnd() && file.nulls().isEnd(id))) {
        throw new BadValue(
            "only the whole table can tell what %s in column %s names; pass --text-column to keep"
                + " it as it is spelled, or --null if it means no link",
            quote(id), quote(column.title));
      }
    }

    private void addCell(Cell cell) {
      Column column = cell.column();
      if (column.holdsIds() || column.link == Role.KEY) {
        cell.spellings().forEach(id -> requirePlain(column, id));
      }
      String text = cell.spelling();
      if (text != null
          && column.isOpen()
          && !typedColumns.contains(column.name)
          && !file.nulls().isProp(text)) {
        Sheet.Side side = sheet.sideOf(column);
        Reading reading = requireNonNull(side.readings.get(column.name));
        String subject =
            "the %s column '%s'"
                .formatted(side == sheet.links ? "links'" : "entities'", column.name);
        assumptions.put("a cell such as NA in " + subject, describe(reading.gaps()));
        // A file with only gaps in the column fits any type.
        if (reading.read(cell) != null) {
          typedColumns.add(column.name);
          assumptions.put(subject, describe(reading));
        }
      }
    }

    private static String describe(Reading reading) {
      return reading.type().name().toLowerCase(Locale.ROOT)
          + (reading.mark() == ImportOptions.DecimalMark.COMMA ? " with decimal commas" : "");
    }

    private static String describe(Survey.Gaps gaps) {
      return switch (gaps) {
        case ALL -> "missing";
        case UNQUOTED -> "missing unless quoted";
        case NONE -> "text";
      };
    }
  }
}
