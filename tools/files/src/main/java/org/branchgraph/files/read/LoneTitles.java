package org.branchgraph.files.read;

import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.branchgraph.files.Graph;
import org.branchgraph.files.read.Cells.Line;
import org.branchgraph.files.values.Nulls;
import org.branchgraph.files.values.Numerals;
import org.jspecify.annotations.Nullable;

/**
 * Finds a second header that repeats no title, by its form: it is spelled as the first is, all in
 * small letters or all in capitals, and no other id is, nor any other cell of some other column.
 */
final class LoneTitles {
  private static final Pattern SMALL = Pattern.compile("\\p{Ll}[\\p{Ll}_]+");
  private static final Pattern CAPITALS = Pattern.compile("\\p{Lu}[\\p{Lu}_]+");

  private final @Nullable Pattern form;
  private final int width;
  private final List<Integer> idColumns;
  private final Nulls nulls;

  /** The columns in which an ordinary row has a cell of that form. */
  private final BitSet alike = new BitSet();

  private long rows;
  private long suspects;
  private long firstSuspect;
  private long lastRow;

  LoneTitles(List<String> titles, List<Integer> idColumns, Nulls nulls) {
    this.form =
        Stream.of(SMALL, CAPITALS)
            .filter(each -> titles.stream().allMatch(each.asMatchPredicate()))
            .findFirst()
            .orElse(null);
    this.width = titles.size();
    this.idColumns = idColumns;
    this.nulls = nulls;
  }

  void add(Line line) {
    if (form == null || isRuledOut()) {
      return;
    }
    var words = new BitSet();
    for (int i = 0; i < Math.min(width, line.cells().size()); i++) {
      String cell = line.cells().get(i);
      words.set(
          i,
          !cell.isEmpty()
              && Character.isLetter(cell.charAt(0))
              && form.matcher(cell).matches()
              && Numerals.shape(cell) == Numerals.Shape.TEXT
              && !cell.equals(Graph.ROOT)
              && !nulls.isEnd(cell));
    }
    if (rows > 0 && words.cardinality() == width && Set.copyOf(line.cells()).size() == width) {
      firstSuspect = suspects++ == 0 ? line.number() : firstSuspect;
    } else {
      alike.or(words);
      rows++;
      lastRow = line.number();
    }
  }

  /** Call it after the last line. A header has rows below it. */
  OptionalLong line() {
    return suspects > 0 && suspects < rows && firstSuspect < lastRow && !isRuledOut()
        ? OptionalLong.of(firstSuspect)
        : OptionalLong.empty();
  }

  private boolean isRuledOut() {
    return width - alike.cardinality() < 2 || idColumns.stream().anyMatch(alike::get);
  }
}
