package org.branchgraph.files.read;

import static org.branchgraph.files.values.BadValue.quote;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.branchgraph.files.values.BadValue;
import org.branchgraph.files.values.CellType;
import org.branchgraph.files.values.JsonValues;
import org.branchgraph.files.values.Numerals;
import org.jspecify.annotations.Nullable;

/**
 * Turns what JSON and Parquet hold into cells, keeping every digit or refusing. A tree is null, a
 * scalar, a list or a map. A {@code byte[]} in it is binary of a fixed length, and a {@link
 * BadValue} stands for what cannot be read, which matters only if its column is used.
 */
public final class Trees {
  /** From here on, a float has no room for every whole number. */
  private static final float EXACT_IN_A_FLOAT = 0x1p24f;

  /** An object's fields, where those of inner objects have names such as {@code box.xmin}. */
  static final class Fields {
    final List<String> names = new ArrayList<>();
    final List<@Nullable Object> values = new ArrayList<>();

    /** The names of the inner objects. */
    final List<String> objects = new ArrayList<>();

    Fields(Map<?, ?> object, InputFile file) {
      add("", object, file);
    }

    private void add(String prefix, Map<?, ?> object, InputFile file) {
      object.forEach(
          (key, value) -> {
            String name = prefix + key;
            if (value instanceof Map<?, ?> inner && !file.options().ignoredColumns.contains(name)) {
              objects.add(name);
              add(name + ".", inner, file);
            } else {
              names.add(name);
              values.add(value);
            }
          });
    }
  }

  private Trees() {}

  /** The value of a cell. A list that holds lists or objects becomes JSON text. */
  static Object value(Object tree, Column column) {
    if (tree instanceof JsonValues.Nested) {
      return JsonValues.format(tree);
    }
    if (!(tree instanceof List<?> list)) {
      return scalar(tree, column);
    }
    return list.stream().anyMatch(item -> item instanceof List || item instanceof Map)
        ? JsonValues.format(list)
        : list.stream().map(item -> scalar(item, column)).toList();
  }

  /** Decoding would put U+FFFD for bytes that are no UTF-8, which could make two ids one. */
  static Object text(ByteString bytes) {
    return bytes.isValidUtf8()
        ? bytes.toStringUtf8()
        : new BadValue(
            "%s is not valid UTF-8; write the file again, or pass --ignore-column",
            quote(bytes.toStringUtf8()));
  }

  private static Object scalar(@Nullable Object tree, Column column) {
    boolean name = !column.isProp() || column.isEnd();
    boolean text = name || column.type == CellType.TEXT;
    Object value =
        switch (tree) {
          case null ->
              throw new BadValue(
                  "a list of values cannot hold null; fill the gap, or pass --ignore-column");
          case BadValue bad -> throw bad;
          case String _ when column.numeric && column.isOpen() && !name ->
              throw new BadValue(
                  "--number-column does not read a list of text; write its items as numbers");
          case Float real when name && Math.abs(real) >= EXACT_IN_A_FLOAT ->
              throw new BadValue(
                  "%s is a float, and may have lost digits; write it as an integer", real);
          case Float real -> real.doubleValue();
          case BigDecimal decimal -> number(decimal, text, column.numeric);
          case byte[] fixed -> text ? HexFormat.of().formatHex(fixed) : ByteString.copyFrom(fixed);
          case ByteString bytes when text -> scalar(text(bytes), column);
          default -> tree;
        };
    return column.type == CellType.TEXT && column.isProp() ? spelled(value) : value;
  }

  /** Data frames turn a column of integers into doubles once it has a gap. */
  private static String spelled(Object value) {
    return value instanceof Double real && Math.abs(real) < Numerals.EXACT_IN_A_DOUBLE
        ? BigDecimal.valueOf(real).stripTrailingZeros().toPlainString()
        : value.toString();
  }

  private static Object number(BigDecimal decimal, boolean text, boolean mayRound) {
    if (decimal.scale() <= 0 && decimal.toBigInteger().bitLength() < Long.SIZE) {
      return decimal.longValue();
    }
    String digits = decimal.stripTrailingZeros().toPlainString();
    double real = decimal.doubleValue();
    if (text) {
      return digits;
    } else if (Double.isFinite(real)
        && (mayRound
            || (decimal.scale() > 0 && BigDecimal.valueOf(real).compareTo(decimal) == 0))) {
      return real;
    }
    throw new BadValue(
        "%s is beyond 64 bits; pass --text-column to keep its digits, or --number-column to round it",
        quote(digits));
  }
}
