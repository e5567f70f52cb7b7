package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.row.PqList;
import dev.hardwood.row.PqMap;
import dev.hardwood.row.PqStruct;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.temporal.Temporal;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.branchgraph.api.Value;
import org.branchgraph.api.ValueList;
import org.branchgraph.client.Values;
import org.branchgraph.files.Column.Role;
import org.jspecify.annotations.Nullable;

/** Turns Parquet's cells into values. The type follows from the column, never from the cell. */
final class ParquetValues {
  /** From here on, a float has no room for every whole number. */
  private static final float EXACT_IN_A_FLOAT = 0x1p24f;

  private ParquetValues() {}

  /**
   * The value of a cell that is not null. Lists and maps that hold more than scalars become JSON.
   *
   * @param raw the cell as it is stored
   */
  static Value of(SchemaNode field, Column column, Object cell, Supplier<Object> raw) {
    if (!(field instanceof GroupNode group)) {
      return scalar(field, column, cell, raw);
    }
    if (cell instanceof PqList items && group.getListElement() instanceof PrimitiveNode element) {
      var list = ValueList.newBuilder();
      for (int i = 0; i < items.size(); i++) {
        int index = i;
        list.addValues(scalar(element, column, items.get(i), () -> items.getRaw(index)));
      }
      return Value.newBuilder().setList(list).build();
    }
    return Value.newBuilder().setText(JsonValues.format(tree(field, cell, raw))).build();
  }

  private static @Nullable Object tree(
      SchemaNode field, @Nullable Object cell, Supplier<Object> raw) {
    if (cell == null) {
      return null;
    }
    if (!(field instanceof GroupNode group)) {
      return Values.decode(scalar(field, Column.prop(""), cell, raw));
    }
    if (cell instanceof PqList items) {
      return IntStream.range(0, items.size())
          .<@Nullable Object>mapToObj(
              i -> tree(group.getListElement(), items.get(i), () -> items.getRaw(i)))
          .toList();
    }
    Map<String, @Nullable Object> object = new HashMap<>();
    if (cell instanceof PqMap map) {
      for (PqMap.Entry entry : map.getEntries()) {
        object.put(
            String.valueOf(tree(group.getMapKey(), entry.getKey(), entry::getRawKey)),
            tree(group.getMapValue(), entry.getValue(), entry::getRawValue));
      }
    } else if (cell instanceof PqStruct struct) {
      for (SchemaNode child : group.children()) {
        String name = child.name();
        object.put(name, tree(child, struct.getValue(name), () -> struct.getRawValue(name)));
      }
    } else {
      throw unfit("a value");
    }
    return object;
  }

  /** Dates and times become ISO 8601 text. */
  private static Value scalar(
      SchemaNode field, Column column, @Nullable Object cell, Supplier<Object> raw) {
    var value = Value.newBuilder();
    boolean name = column.role() != Role.PROP;
    switch (cell) {
      case Boolean flag -> value.setFlag(flag);
      case Float real when name && Math.abs(real) >= EXACT_IN_A_FLOAT ->
          throw new BadValue(
              "%s is a float, and may have lost digits; write it as an integer", real);
      case Float real -> value.setReal(real);
      case Double real -> value.setReal(real);
      case BigDecimal decimal -> setDecimal(value, column, decimal);
      case Number integer -> setInteger(value, field, column, integer);
      case String text ->
          value.setText(
              text.contains("\uFFFD") && raw.get() instanceof byte[] bytes ? text(bytes) : text);
      case Temporal time -> value.setText(time.toString());
      case UUID uuid -> value.setText(uuid.toString());
      case byte[] data when !name && column.type() != CellType.TEXT ->
          value.setData(ByteString.copyFrom(data));
      case byte[] data ->
          value.setText(isFixed(field) ? HexFormat.of().formatHex(data) : text(data));
      case null -> throw unfit("null in a list");
      default -> throw unfit("a value");
    }
    return value.build();
  }

  private static BadValue unfit(String what) {
    return new BadValue("there is %s that no prop can hold; pass --ignore-column", what);
  }

  private static boolean isFixed(SchemaNode field) {
    return field instanceof PrimitiveNode leaf && leaf.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY;
  }

  /** The library puts U+FFFD for bytes that are no UTF-8, which could make two ids one. */
  private static String text(byte[] bytes) {
    String text = new String(bytes, StandardCharsets.UTF_8);
    if (!Utf8.isWellFormed(bytes)) {
      throw new BadValue(
          "%s is not valid UTF-8; write the file again, or pass --ignore-column", quote(text));
    }
    return text;
  }

  private static void setDecimal(Value.Builder value, Column column, BigDecimal decimal) {
    BigDecimal shortest = decimal.stripTrailingZeros();
    if (column.role() != Role.PROP || column.type() == CellType.TEXT) {
      value.setText(shortest.toPlainString());
    } else if (decimal.scale() <= 0 && decimal.toBigInteger().bitLength() < Long.SIZE) {
      value.setInteger(decimal.longValue());
    } else if (decimal.scale() > 0
        && Math.abs(decimal.doubleValue()) < Numerals.EXACT_IN_A_DOUBLE) {
      value.setReal(decimal.doubleValue());
    } else {
      throw tooLarge(shortest.toPlainString());
    }
  }

  private static void setInteger(
      Value.Builder value, SchemaNode field, Column column, Number number) {
    long integer = number.longValue();
    if (integer >= 0
        || !(field instanceof PrimitiveNode leaf)
        || !(leaf.logicalType() instanceof LogicalType.IntType type)
        || type.isSigned()) {
      value.setInteger(integer);
    } else if (type.bitWidth() < Long.SIZE) {
      value.setInteger(integer & ((1L << type.bitWidth()) - 1));
    } else if (column.role() != Role.PROP || column.type() == CellType.TEXT) {
      value.setText(Long.toUnsignedString(integer));
    } else {
      throw tooLarge(Long.toUnsignedString(integer));
    }
  }

  private static BadValue tooLarge(String digits) {
    return new BadValue("%s has more digits than a number holds; pass --text-column", digits);
  }
}
