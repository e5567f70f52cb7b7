package org.branchgraph.files.export;

import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.DOUBLE;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** A column that is to be written. It first notes all its values, and so finds its type. */
final class ParquetColumn {
  private static final long EXACT_MAX = 1L << 53;

  private enum Sort {
    FLAG,
    INTEGER,
    REAL,
    TEXT,
    BYTES,
    LIST
  }

  final String name;
  private final long[] counts = new long[Sort.values().length];
  private boolean exact = true;
  private @Nullable ParquetColumn items;
  private @Nullable Sort sort;

  ParquetColumn(String name) {
    this.name = name;
  }

  private static Sort sortOf(Object value) {
    return switch (value) {
      case Boolean _ -> Sort.FLAG;
      case Long _ -> Sort.INTEGER;
      case Double _ -> Sort.REAL;
      case ByteString _ -> Sort.BYTES;
      case List<?> _ -> Sort.LIST;
      default -> Sort.TEXT;
    };
  }

  private static boolean isExact(Object value) {
    return !(value instanceof Long integer) || (-EXACT_MAX <= integer && integer <= EXACT_MAX);
  }

  @SuppressWarnings("EnumOrdinal")
  ParquetColumn note(@Nullable Object value) {
    if (value != null) {
      counts[sortOf(value).ordinal()]++;
      exact &= isExact(value);
    }
    if (value instanceof List<?> list) {
      list.forEach(items()::note);
    }
    return this;
  }

  /** How many values of each sort it has, and then the same of their items if there are any. */
  List<Object> notes() {
    List<Object> notes = new ArrayList<>(Longs.asList(counts));
    if (items != null) {
      notes.add(items.notes());
    }
    return notes;
  }

  /** Takes another's {@link #notes}, which are enough for {@link #typeForMost}. */
  void add(List<?> notes) {
    Arrays.setAll(counts, i -> counts[i] + (Long) notes.get(i));
    if (notes.getLast() instanceof List<?> ofItems) {
      items().add(ofItems);
    }
  }

  private ParquetColumn items() {
    items = items == null ? new ParquetColumn("element") : items;
    return items;
  }

  @SuppressWarnings("EnumOrdinal")
  private long count(Sort some) {
    return counts[some.ordinal()];
  }

  /** How many values it has. */
  long size() {
    return Arrays.stream(counts).sum();
  }

  /** The plainest type that holds every value exactly, which for a mixture is text. */
  Type typeForAll() {
    Set<Sort> present = Sets.filter(EnumSet.allOf(Sort.class), each -> count(each) > 0);
    boolean numbers = exact && present.equals(EnumSet.of(Sort.INTEGER, Sort.REAL));
    return typeOf(
        numbers ? Sort.REAL : present.size() == 1 ? present.iterator().next() : Sort.TEXT,
        ParquetColumn::typeForAll);
  }

  /** The type of most values. Integers among floats count as floats. */
  Type typeForMost() {
    ToLongFunction<Sort> weight =
        each ->
            each == Sort.REAL && count(each) > 0 ? count(each) + count(Sort.INTEGER) : count(each);
    return typeOf(
        size() == 0
            ? Sort.TEXT
            : Collections.max(EnumSet.allOf(Sort.class), Comparator.comparingLong(weight)),
        ParquetColumn::typeForMost);
  }

  private Type typeOf(Sort chosen, Function<ParquetColumn, Type> ofItems) {
    sort = chosen;
    return switch (chosen) {
      case FLAG -> Types.optional(BOOLEAN).named(name);
      case INTEGER -> Types.optional(INT64).named(name);
      case REAL -> Types.optional(DOUBLE).named(name);
      case TEXT -> Types.optional(BINARY).as(LogicalTypeAnnotation.stringType()).named(name);
      case BYTES -> Types.optional(BINARY).named(name);
      case LIST -> Types.optionalList().element(ofItems.apply(items())).named(name);
    };
  }

  /** Whether its type has the value as it is, or as a float. */
  boolean takes(Object value) {
    return value instanceof List<?> list
        ? sort == Sort.LIST && list.stream().allMatch(items()::takes)
        : sortOf(value) == sort || (sort == Sort.REAL && value instanceof Long);
  }

  /** Whether a value that it {@link #takes} is read back the same. Parquet has only one NaN. */
  boolean keeps(Object value) {
    return switch (value) {
      case List<?> list -> list.stream().allMatch(items()::keeps);
      case Double real -> Double.doubleToRawLongBits(real) == Double.doubleToLongBits(real);
      default -> sortOf(value) == sort;
    };
  }

  /** Call it once the type has been chosen. */
  void add(Group row, int field, @Nullable Object value) {
    if (value == null) {
      return;
    }
    switch (Objects.requireNonNull(sort)) {
      case FLAG -> row.add(field, (boolean) (Boolean) value);
      case INTEGER -> row.add(field, (long) (Long) value);
      case REAL -> row.add(field, ((Number) value).doubleValue());
      case TEXT -> row.add(field, ResultFiles.spelt(value));
      case BYTES ->
          row.add(field, Binary.fromConstantByteArray(((ByteString) value).toByteArray()));
      case LIST -> {
        Group list = row.addGroup(field);
        ((List<?>) value).forEach(item -> items().add(list.addGroup(0), 0, item));
      }
    }
  }
}
