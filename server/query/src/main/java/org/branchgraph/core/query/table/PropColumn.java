package org.branchgraph.core.query.table;

import java.util.function.IntPredicate;
import org.branchgraph.api.Value;
import org.branchgraph.core.query.graph.Props;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.Null;
import org.jspecify.annotations.Nullable;

/** One prop of a table's entities. If it has few different values, each is kept once. */
public final class PropColumn {
  /** For each block of so many rows, a numeric column knows the least and the greatest number. */
  public static final int BLOCK_ROWS = Long.SIZE;

  static final byte MISSING = 0;
  static final byte INTEGER = 1;
  static final byte FLOAT = 2;

  /** Any other value, also an integer that a double cannot hold. */
  static final byte ENCODED = 3;

  static final byte LEFT_OUT = 4;

  /** For each row, its place in the other arrays. Without them, that is the row itself. */
  private final char @Nullable [] codes;

  private final byte[] kinds;
  private final double[] numbers;
  private final Texts encoded;
  private final int kindsPresent;
  private final double[] least;
  private final double[] greatest;

  PropColumn(char @Nullable [] codes, byte[] kinds, double[] numbers, Texts encoded) {
    this.codes = codes;
    this.kinds = kinds;
    int present = 0;
    for (byte kind : kinds) {
      present |= 1 << kind;
    }
    kindsPresent = present;
    this.numbers = isNumeric() || has(INTEGER) || has(FLOAT) ? numbers : new double[0];
    this.encoded = has(ENCODED) ? encoded.trimmed() : new Texts();
    int rows = !isNumeric() ? 0 : codes == null ? kinds.length : codes.length;
    least = new double[Math.ceilDiv(rows, BLOCK_ROWS)];
    greatest = new double[least.length];
    for (int row = 0; row < rows; row++) {
      double number = sortKey(row);
      int block = row / BLOCK_ROWS;
      least[block] = row % BLOCK_ROWS == 0 ? number : Math.min(least[block], number);
      greatest[block] = row % BLOCK_ROWS == 0 ? number : Math.max(greatest[block], number);
    }
  }

  /** Its number. NaN and null sort after all numbers, so they count as the greatest. */
  public double sortKey(int row) {
    double number = number(row);
    return Double.isNaN(number) ? Double.POSITIVE_INFINITY : number;
  }

  /** Makes each row's code the last digit of its combined one. */
  public void appendCodes(int[] rows, int count, int[] combined) {
    for (int i = 0; i < count; i++) {
      combined[i] = combined[i] * kinds.length + code(rows[i]);
    }
  }

  public double least(int block) {
    return least[block];
  }

  public double greatest(int block) {
    return greatest[block];
  }

  /** {@link #number} for many rows. A loop that does nothing else overlaps their cache misses. */
  public void numbers(int[] rows, int count, double[] into) {
    for (int i = 0; i < count; i++) {
      into[i] = numbers[code(rows[i])];
    }
  }

  /** Whether these values of {@link #numbers} are certain to be floats. */
  public boolean areFloats(double[] values, int count) {
    if (has(INTEGER) || !has(MISSING)) {
      return !has(INTEGER);
    }
    for (int i = 0; i < count; i++) {
      if (Double.isNaN(values[i])) {
        return false;
      }
    }
    return true;
  }

  private boolean has(byte kind) {
    return (kindsPresent & 1 << kind) != 0;
  }

  /** Whether {@link #number} is exact for each row that has a value. */
  public boolean isNumeric() {
    return !has(ENCODED) && isComplete();
  }

  /** Whether no value has been left out for its size. */
  public boolean isComplete() {
    return !has(LEFT_OUT);
  }

  public boolean hasCodes() {
    return codes != null && isComplete();
  }

  public int codeCount() {
    return kinds.length;
  }

  /** Rows with the same code have the same value. */
  public int code(int row) {
    return codes == null ? row : codes[row];
  }

  /** NaN if the row has no value. */
  public double number(int row) {
    return numbers[code(row)];
  }

  public boolean isMissing(int row) {
    return has(MISSING) && kinds[code(row)] == MISSING;
  }

  public boolean isInteger(int row) {
    return has(INTEGER) && kinds[code(row)] == INTEGER;
  }

  public boolean isLeftOut(int row) {
    return kinds[code(row)] == LEFT_OUT;
  }

  /** Tells the rows that have this text, without decoding any. */
  public IntPredicate equalTo(String text) {
    byte[] wanted = Value.newBuilder().setText(text).build().toByteArray();
    return has(ENCODED) ? row -> encoded.equals(code(row), wanted) : _ -> false;
  }

  public Object value(int row, Meter meter) {
    return switch (kinds[code(row)]) {
      case MISSING -> Null.NULL;
      case INTEGER -> Long.valueOf((long) number(row));
      case FLOAT -> Double.valueOf(number(row));
      case ENCODED -> Props.decode(encoded.get(code(row)), meter);
      default -> throw new IllegalStateException("the value was left out");
    };
  }

  long bytes() {
    return (codes == null ? 0 : (long) Character.BYTES * codes.length)
        + kinds.length
        + Double.BYTES * (numbers.length + 2L * least.length)
        + encoded.bytes();
  }
}
