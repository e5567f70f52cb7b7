package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.protobuf.ByteString;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.PqList;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.branchgraph.api.Value;
import org.branchgraph.api.ValueList;
import org.jspecify.annotations.Nullable;

/** Reads Parquet. A row's number stands for its line. */
final class ParquetFile {
  /** Where pandas keeps a data frame's row numbers. */
  private static final String PANDAS_INDEX = "__index_level_0__";

  /** The library announces itself on standard error. A logger keeps its level only while held. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOG.setLevel(Level.WARNING);
  }

  private ParquetFile() {}

  static void read(InputFile file, Consumer<Row> rows, Consumer<String> notes) {
    long line = 0;
    try (var parquet = ParquetFileReader.open(dev.hardwood.InputFile.of(file.path()));
        RowReader reader = parquet.rowReader()) {
      FileSchema schema = parquet.getFileSchema();
      List<SchemaNode> fields = schema.getRootNode().children();
      List<String> titles = fields.stream().map(SchemaNode::name).toList();
      List<Column> columns = new ArrayList<>(Header.parse(titles, file.kind(), file.options()));
      Header.nameProps(columns, titles, file, notes);
      while (reader.hasNext()) {
        reader.next();
        var row = new Row(++line);
        for (int i = 0; i < columns.size(); i++) {
          if (!reader.isNull(i) && !columns.get(i).name().equals(PANDAS_INDEX)) {
            row.set(columns.get(i), value(fields.get(i), reader.getValue(i)), file.options().nulls);
          }
        }
        rows.accept(row);
      }
    } catch (BadValue e) {
      throw line == 0 ? new BadFileException(file.path(), e.cause()) : file.error(line, e.cause());
    } catch (CancellationException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw new BadFileException(
          file.path(),
          "cannot read it as Parquet (%s); write it again, uncompressed or with Snappy, gzip or Zstandard"
              .formatted(e.getMessage()));
    }
  }

  private static Value value(SchemaNode field, @Nullable Object cell) {
    if (!(cell instanceof PqList items)) {
      return scalar(field.name(), field, cell);
    }
    SchemaNode element = field;
    while (element instanceof SchemaNode.GroupNode group) {
      element = group.children().getFirst();
    }
    var list = ValueList.newBuilder();
    for (Object item : items.values()) {
      list.addValues(scalar(field.name(), element, item));
    }
    return Value.newBuilder().setList(list).build();
  }

  /** Dates and times become ISO 8601 text. So do decimals that a double would round. */
  private static Value scalar(String column, SchemaNode field, @Nullable Object cell) {
    var value = Value.newBuilder();
    switch (cell) {
      case Boolean flag -> value.setFlag(flag);
      case Float real -> value.setReal(real);
      case Double real -> value.setReal(real);
      case BigDecimal decimal -> setDecimal(value, decimal);
      case Number integer -> value.setInteger(integer(field, integer));
      case String text -> value.setText(text);
      case Temporal time -> value.setText(time.toString());
      case UUID uuid -> value.setText(uuid.toString());
      case byte[] data -> value.setData(ByteString.copyFrom(data));
      case null, default ->
          throw new BadValue(
              "column %s holds a structure, or null in a list; flatten it", quote(column));
    }
    return value.build();
  }

  private static void setDecimal(Value.Builder value, BigDecimal decimal) {
    if (decimal.scale() <= 0 && decimal.toBigInteger().bitLength() < Long.SIZE) {
      value.setInteger(decimal.longValue());
    } else if (BigDecimal.valueOf(decimal.doubleValue()).compareTo(decimal) == 0) {
      value.setReal(decimal.doubleValue());
    } else {
      value.setText(decimal.toPlainString());
    }
  }

  private static long integer(SchemaNode field, Number integer) {
    if (integer.longValue() >= 0
        || !(field instanceof SchemaNode.PrimitiveNode leaf)
        || !(leaf.logicalType() instanceof LogicalType.IntType type)
        || type.isSigned()) {
      return integer.longValue();
    }
    if (type.bitWidth() == Long.SIZE) {
      throw new BadValue("column %s holds an integer beyond 63 bits", quote(field.name()));
    }
    return integer.longValue() & ((1L << type.bitWidth()) - 1);
  }
}
