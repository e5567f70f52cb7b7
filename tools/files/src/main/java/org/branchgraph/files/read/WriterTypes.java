package org.branchgraph.files.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.branchgraph.files.values.BadValue.quote;

import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Period;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.branchgraph.files.values.BadValue;
import org.branchgraph.files.values.JsonValues;
import org.jspecify.annotations.Nullable;

/**
 * What a Parquet file's values mean beyond their columns' types. Parquet has no type for a
 * duration, among others, so each writer stores a plain value and keeps a schema of its own in the
 * file's metadata. A type there that is not known here makes its values a {@link BadValue}.
 */
final class WriterTypes {
  /** Turns a value of one leaf column into what its writer meant. */
  private interface Meaning extends UnaryOperator<Object> {}

  private static final Meaning PLAIN = value -> value;

  private static final String ARROW = "ARROW:schema";
  private static final String SPARK = "org.apache.spark.sql.parquet.row.metadata";
  private static final String AVRO = "parquet.avro.schema";

  /** A marker and a length precede Arrow's message. */
  private static final int PREFIX_BYTES = 8;

  /** In the order of Arrow's TimeUnit. */
  private static final List<ChronoUnit> ARROW_UNITS =
      List.of(ChronoUnit.SECONDS, ChronoUnit.MILLIS, ChronoUnit.MICROS, ChronoUnit.NANOS);

  private static final Pattern PLAIN_IN_SPARK =
      Pattern.compile(
          "(boolean|byte|short|integer|long|float|double|decimal|string|char|varchar|binary|void"
              + "|date|time|timestamp|timestamp_ntz|geometry|geography)(\\(.*| collate .*)?");

  /** From these on, Spark's former calendar agrees with ISO 8601. */
  private static final LocalDate FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15);

  private static final Instant FIRST_GREGORIAN_TIME = Instant.parse("1582-10-16T00:00:00Z");

  private static final Pattern SPELLED_DECIMAL =
      Pattern.compile("-?(\\d+(\\.\\d+)?([eE][-+]?\\d+)?|NaN|Infinity)");

  /** DuckDB stores an infinite date or time as the last one that the column can hold. */
  private static final Map<Object, String> INFINITIES = infinities();

  /** Those of the data frame that are in no column, as one is not by which it was partitioned. */
  final List<String> absentDurations = new ArrayList<>();

  private final Map<String, List<PrimitiveNode>> leavesByColumn = new HashMap<>();
  private final Map<Integer, Meaning> meanings = new HashMap<>();
  private final BitSet durationsAsTimes = new BitSet();
  private final boolean isFromCockroach;
  private final boolean isFromDuckDb;
  private final boolean hasJulianDates;

  WriterTypes(FileMetaData file, GroupNode root) throws IOException {
    root.children().forEach(column -> leavesByColumn.put(column.name(), leaves(column).toList()));
    Map<String, String> metadata = file.keyValueMetadata();
    isFromCockroach = String.valueOf(file.createdBy()).contains("cockroach");
    isFromDuckDb = String.valueOf(file.createdBy()).startsWith("DuckDB");
    // Arrow writes its schema afresh, and passes the others on from the files that it has read.
    hasJulianDates =
        !metadata.containsKey(ARROW)
            && metadata.containsKey(SPARK)
            && (metadata.containsKey("org.apache.spark.legacyDateTime")
                || metadata.getOrDefault("org.apache.spark.version", "2.").startsWith("2."));
    List<Map<?, ?>> ofPandas =
        objects(JsonValues.parse(metadata.getOrDefault("pandas", "{}")), "columns").toList();
    ofPandas.stream()
        .filter(column -> String.valueOf(column.get("numpy_type")).startsWith("timedelta"))
        .map(WriterTypes::nameInPandas)
        .filter(name -> !leavesByColumn.containsKey(name))
        .forEach(absentDurations::add);
    if (metadata.get(ARROW) instanceof String schema) {
      addArrow(ByteBuffer.wrap(Base64.getDecoder().decode(schema)));
    } else if (metadata.get(SPARK) instanceof String schema) {
      addFields(JsonValues.parse(schema), WriterTypes::inSpark);
    } else if (metadata.get(AVRO) instanceof String schema) {
      addFields(JsonValues.parse(schema), WriterTypes::inAvro);
    } else {
      ofPandas.forEach(this::addPandas);
    }
  }

  /** Whether the column's values need not be times of day, as its type says, and are read raw. */
  boolean isDurationAsTime(SchemaNode field) {
    return field instanceof PrimitiveNode leaf && durationsAsTimes.get(leaf.columnIndex());
  }

  /** Durations become ISO 8601 text. */
  Object meant(PrimitiveNode leaf, Object value) {
    if (value instanceof BigDecimal decimal && isSpelled(decimal, leaf)) {
      return new BadValue(
          "the file's writer has stored a decimal as text, against Parquet's rules; write it as a double or as text, or pass --ignore-column");
    } else if (hasJulianDates
        && ((value instanceof LocalDate day && day.isBefore(FIRST_GREGORIAN_DAY))
            || (value instanceof Instant time && time.isBefore(FIRST_GREGORIAN_TIME)))) {
      return new BadValue(
          "Spark has stored a date by the Julian calendar; write it as text, or pass --ignore-column");
    } else if (isFromDuckDb && value instanceof Temporal && INFINITIES.containsKey(value)) {
      return requireNonNull(INFINITIES.get(value));
    }
    return meanings.isEmpty()
        ? value
        : meanings.getOrDefault(leaf.columnIndex(), PLAIN).apply(value);
  }

  private static Map<Object, String> infinities() {
    Map<Object, String> texts = new HashMap<>();
    for (long sign : List.of(1L, -1L)) {
      String text = sign > 0 ? "infinity" : "-infinity";
      texts.put(LocalDate.ofEpochDay(sign * Integer.MAX_VALUE), text);
      for (ChronoUnit unit : List.of(ChronoUnit.MILLIS, ChronoUnit.MICROS, ChronoUnit.NANOS)) {
        Instant last = Instant.EPOCH.plus(sign * Long.MAX_VALUE, unit);
        texts.put(last, text);
        texts.put(LocalDateTime.ofInstant(last, ZoneOffset.UTC), text);
      }
    }
    return texts;
  }

  /** The bytes of a short text are also those of a valid number, so only the writer can tell. */
  private boolean isSpelled(BigDecimal decimal, PrimitiveNode leaf) {
    return leaf.type() == PhysicalType.BYTE_ARRAY
        && leaf.logicalType() instanceof LogicalType.DecimalType type
        && (isFromCockroach || decimal.precision() > type.precision())
        && SPELLED_DECIMAL
            .matcher(new String(decimal.unscaledValue().toByteArray(), ISO_8859_1))
            .matches();
  }

  /**
   * Both schemas list a column's leaves in the same order. One type may also stand for a whole
   * structure, as Spark's variant does.
   */
  private void add(@Nullable Object column, Stream<Meaning> ofLeaves) {
    List<Meaning> given = ofLeaves.toList();
    List<PrimitiveNode> leaves = leavesByColumn.getOrDefault(String.valueOf(column), List.of());
    if (given.stream().allMatch(PLAIN::equals)) {
      return;
    }
    Meaning unmatched =
        given.size() == 1 ? given.getFirst() : unknownIfInteger("another structure");
    for (int i = 0; i < leaves.size(); i++) {
      meanings.put(
          leaves.get(i).columnIndex(), given.size() == leaves.size() ? given.get(i) : unmatched);
    }
  }

  private void addArrow(ByteBuffer bytes) {
    bytes.position(bytes.getInt(0) == -1 ? PREFIX_BYTES : Integer.BYTES);
    var schema = (Schema) Message.getRootAsMessage(bytes).header(new Schema());
    IntStream.range(0, schema.fieldsLength())
        .mapToObj(schema::fields)
        .forEach(field -> add(field.name(), inArrow(field)));
  }

  private static Stream<Meaning> inArrow(Field field) {
    if (field.childrenLength() > 0) {
      return IntStream.range(0, field.childrenLength())
          .mapToObj(field::children)
          .flatMap(WriterTypes::inArrow);
    }
    String extension =
        IntStream.range(0, field.customMetadataLength())
            .mapToObj(field::customMetadata)
            .filter(pair -> "ARROW:extension:name".equals(pair.key()))
            .map(KeyValue::value)
            .findFirst()
            .orElse("");
    if (extension.equals("arrow.bool8")) {
      return Stream.of(ofIntegers(bits -> bits != 0));
    } else if (!extension.isEmpty()) {
      return Stream.of(unknownIfInteger(extension));
    }
    return Stream.of(
        switch (field.typeType()) {
          case Type.Duration -> {
            var type = new org.apache.arrow.flatbuf.Duration();
            field.type(type);
            yield duration(ARROW_UNITS.get(type.unit()));
          }
          case Type.Int -> {
            var type = new org.apache.arrow.flatbuf.Int();
            field.type(type);
            // Polars stores its wider integers as bare bytes.
            yield type.bitWidth() <= Long.SIZE ? PLAIN : _ -> unknown("Int" + type.bitWidth());
          }
          case Type.Date, Type.Time, Type.Timestamp, Type.Interval ->
              unknownIfInteger(Type.name(field.typeType()));
          default -> PLAIN;
        });
  }

  private void addFields(@Nullable Object schema, Function<@Nullable Object, Stream<Meaning>> of) {
    objects(schema, "fields").forEach(field -> add(field.get("name"), of.apply(field.get("type"))));
  }

  private static Stream<Meaning> inSpark(@Nullable Object type) {
    if (type instanceof Map<?, ?> complex) {
      return Stream.concat(
              objects(complex, "fields").map(field -> field.get("type")),
              Stream.of("keyType", "valueType", "elementType", "sqlType")
                  .flatMap(part -> Stream.ofNullable(complex.get(part))))
          .flatMap(WriterTypes::inSpark);
    }
    String name = String.valueOf(type);
    if (name.matches("interval (year|month).*")) {
      return Stream.of(ofIntegers(months -> Period.ofMonths((int) months).normalized().toString()));
    } else if (name.matches("interval (day|hour|minute|second).*")) {
      return Stream.of(duration(ChronoUnit.MICROS));
    }
    return Stream.of(PLAIN_IN_SPARK.matcher(name).matches() ? PLAIN : _ -> unknown(name));
  }

  /** A logical type that Parquet has too is no integer by the time that it is asked about. */
  private static Stream<Meaning> inAvro(@Nullable Object type) {
    return switch (type) {
      case List<?> union ->
          union.stream().filter(each -> !"null".equals(each)).flatMap(WriterTypes::inAvro);
      case Map<?, ?> leaf
          when leaf.get("logicalType") instanceof String name && !name.equals("map") ->
          Stream.of(unknownIfInteger(name));
      case Map<?, ?> array when array.containsKey("items") -> inAvro(array.get("items"));
      case Map<?, ?> map when map.containsKey("values") ->
          Stream.concat(Stream.of(PLAIN), inAvro(map.get("values")));
      case Map<?, ?> record when record.containsKey("fields") ->
          objects(record, "fields").flatMap(field -> inAvro(field.get("type")));
      case null, default -> Stream.of(PLAIN);
    };
  }

  /**
   * Without Arrow's schema, the file is fastparquet's, which marks a duration as a time of day in
   * microseconds. It converts no coarser unit to that, and records none for a category. Some of its
   * releases also divide times in seconds by 1,000, where they should multiply.
   */
  private void addPandas(Map<?, ?> column) {
    String name = nameInPandas(column);
    String type = String.valueOf(column.get("numpy_type"));
    boolean isCategory = "categorical".equals(column.get("pandas_type"));
    if ((type.startsWith("timedelta") || isCategory)
        && leavesByColumn.get(name) instanceof List<PrimitiveNode> leaves
        && leaves.getFirst().logicalType() instanceof LogicalType.TimeType time) {
      durationsAsTimes.set(leaves.getFirst().columnIndex());
      add(
          name,
          Stream.of(
              type.matches("timedelta64(\\[[nu]s])?")
                  ? duration(ChronoUnit.valueOf(time.unit().name()))
                  : unknownIfInteger(isCategory ? "category of timedelta64" : type)));
    } else if (type.matches("datetime64\\[s\\b.*")) {
      add(name, Stream.of(value -> isWholeSeconds(value) ? value : unknown(type)));
    } else if (type.matches("(timedelta|datetime|period).*")) {
      add(name, Stream.of(unknownIfInteger(type)));
    }
  }

  private static String nameInPandas(Map<?, ?> column) {
    return String.valueOf(column.get(column.containsKey("field_name") ? "field_name" : "name"));
  }

  private static boolean isWholeSeconds(Object value) {
    return value instanceof Temporal time && time.get(ChronoField.NANO_OF_SECOND) == 0;
  }

  private static Meaning duration(ChronoUnit unit) {
    return ofIntegers(count -> Duration.of(count, unit).toString());
  }

  /** Text, bytes and fractions stand for themselves. An integer may count or encode anything. */
  private static Meaning unknownIfInteger(String type) {
    return ofIntegers(_ -> unknown(type));
  }

  private static Meaning ofIntegers(LongFunction<Object> meaning) {
    return value ->
        value instanceof Long
                || value instanceof Integer
                || value instanceof Short
                || value instanceof Byte
            ? meaning.apply(((Number) value).longValue())
            : value;
  }

  private static BadValue unknown(String type) {
    return new BadValue(
        "the file's metadata gives the type as %s, whose stored form import cannot read; write it as text, a date or a plain number, or pass --ignore-column",
        quote(type));
  }

  private static Stream<Map<?, ?>> objects(@Nullable Object owner, String key) {
    return owner instanceof Map<?, ?> map && map.get(key) instanceof List<?> items
        ? items.stream().filter(Map.class::isInstance).map(item -> (Map<?, ?>) item)
        : Stream.empty();
  }

  private static Stream<PrimitiveNode> leaves(SchemaNode field) {
    return switch (field) {
      case PrimitiveNode leaf -> Stream.of(leaf);
      case GroupNode group -> group.children().stream().flatMap(WriterTypes::leaves);
    };
  }
}
