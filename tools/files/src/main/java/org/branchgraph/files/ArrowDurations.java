package org.branchgraph.files;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;

/**
 * Parquet has no type for a duration. Arrow, and so pandas and Polars, store it as a plain integer,
 * and its unit in a schema of their own among the file's metadata.
 */
final class ArrowDurations {
  /** A marker and a length precede the message. */
  private static final int PREFIX_BYTES = 8;

  /** In the order of Arrow's TimeUnit. */
  private static final List<ChronoUnit> UNITS =
      List.of(ChronoUnit.SECONDS, ChronoUnit.MILLIS, ChronoUnit.MICROS, ChronoUnit.NANOS);

  // By the number of a leaf column, which both schemas list in the same order.
  private final Map<Integer, ChronoUnit> units = new HashMap<>();
  private final BitSet periods = new BitSet();
  private int leaves;

  ArrowDurations(Map<String, String> metadata) {
    String encoded = metadata.get("ARROW:schema");
    if (encoded != null) {
      ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(encoded));
      bytes.position(bytes.getInt(0) == -1 ? PREFIX_BYTES : Integer.BYTES);
      var schema = (Schema) Message.getRootAsMessage(bytes).header(new Schema());
      IntStream.range(0, schema.fieldsLength()).mapToObj(schema::fields).forEach(this::add);
    }
  }

  /** The column's integer, or ISO 8601 text if it is a duration. */
  Object withUnit(int column, long count) {
    if (periods.get(column)) {
      return new BadValue(
          "pandas has stored a period as its ordinal; write it as text or a date, or pass --ignore-column");
    }
    ChronoUnit unit = units.get(column);
    return unit == null ? count : Duration.of(count, unit).toString();
  }

  private void add(Field field) {
    IntStream.range(0, field.childrenLength()).mapToObj(field::children).forEach(this::add);
    if (field.typeType() == Type.Duration) {
      var type = new org.apache.arrow.flatbuf.Duration();
      field.type(type);
      units.put(leaves, UNITS.get(type.unit()));
    }
    periods.set(
        leaves,
        IntStream.range(0, field.customMetadataLength())
            .mapToObj(field::customMetadata)
            .map(KeyValue::value)
            .anyMatch("pandas.period"::equals));
    leaves += field.childrenLength() == 0 ? 1 : 0;
  }
}
