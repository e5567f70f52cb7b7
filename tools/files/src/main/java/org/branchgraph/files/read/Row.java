package org.branchgraph.files.read;

import static org.branchgraph.files.values.BadValue.quote;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.client.Link.Origin;
import org.branchgraph.files.rows.JoinedEnds;
import org.branchgraph.files.values.BadValue;
import org.branchgraph.files.values.CellType;
import org.branchgraph.files.values.Numerals;
import org.jspecify.annotations.Nullable;

/** One row of a file in any format, before its cells are given a meaning. */
public final class Row {
  public enum Form {
    /** The format has types of its own. */
    TYPED,
    BARE,
    QUOTED
  }

  /** An empty cell has no value. One that is not typed has a text. */
  public record Cell(Column column, @Nullable Object value, Form form) {
    /** The text of a cell whose type is open, or else null. */
    public @Nullable String spelling() {
      return form != Form.TYPED && value instanceof String text ? text : null;
    }

    /** That text, or those of the several ends in the cell. */
    public List<String> spellings() {
      return switch (value) {
        case String text when form != Form.TYPED -> List.of(text);
        case List<?> ends when form != Form.TYPED -> Lists.transform(ends, Object::toString);
        case null, default -> List.of();
      };
    }
  }

  private static final int BYTES_PER_CELL = 64;

  public final long line;
  public final List<Cell> cells = new ArrayList<>();

  /** The names of the objects, whose fields are among the cells. */
  public final List<String> objects = new ArrayList<>();

  /** The titles of the columns that an option leaves out. */
  public final List<String> ignored = new ArrayList<>();

  public ByteString content = ByteString.EMPTY;
  public boolean kept;

  /** Whether it has the form in which an export writes it. */
  public boolean isExported;

  /** Those of a link as an export writes it, or null if the row has another form. */
  public @Nullable List<Origin> origins;

  private long bytes;
  private long links = 1;

  Row(long line) {
    this.line = line;
  }

  void addTyped(Column column, @Nullable Object tree) {
    if (column.numeric && column.isOpen() && tree instanceof String text) {
      addText(column, text.strip(), false);
      return;
    }
    try {
      add(
          column,
          tree == null || column.isIgnored() ? null : Trees.value(tree, column),
          Form.TYPED);
    } catch (BadValue e) {
      throw new BadValue("in %s, %s", quote(column.title), e.cause());
    }
  }

  void addText(Column column, String text, boolean quoted) {
    add(column, text.isEmpty() ? null : text, quoted ? Form.QUOTED : Form.BARE);
  }

  /** About how much memory it takes. */
  public long bytes() {
    return bytes + content.size();
  }

  /** The most links that it can stand for. */
  public long linksMax() {
    return links;
  }

  private void add(Column column, @Nullable Object cell, Form form) {
    if (column.separator.isEmpty() || !(cell instanceof String text)) {
      addCell(column, cell, form);
      return;
    }
    List<String> ends = JoinedEnds.split(text, column.separator);
    if (ends.size() <= 1) {
      addCell(column, Iterables.getFirst(ends, null), form);
      return;
    }
    boolean numbers =
        column.type != CellType.TEXT
            && ends.stream()
                .allMatch(
                    end ->
                        end.equals(String.valueOf(Longs.tryParse(end))) && Numerals.isNumeric(end));
    addCell(
        column,
        numbers ? ends.stream().map(Long::valueOf).toList() : ends,
        numbers ? Form.TYPED : form);
  }

  private void addCell(Column column, @Nullable Object value, Form form) {
    if (!column.isIgnored()) {
      cells.add(new Cell(column, value, form));
      bytes += size(value);
    } else {
      ignored.add(column.title);
    }
    if (column.isEnd() && value instanceof List<?> ends) {
      links *= Math.max(1, ends.size());
    }
  }

  private static long size(@Nullable Object value) {
    return BYTES_PER_CELL
        + switch (value) {
          case String text -> text.length();
          case ByteString data -> data.size();
          case List<?> list -> list.stream().mapToLong(Row::size).sum();
          case null, default -> 0;
        };
  }
}
