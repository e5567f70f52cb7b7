package org.branchgraph.files.export;

import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.branchgraph.files.values.JsonValues;

/** Where Apache's Parquet library writes a file. It leaves the stream open. */
public final class ParquetOutput extends PositionOutputStream implements OutputFile {
  /** A group is held in memory, by its writer and by its readers. */
  private static final long GROUP_BYTES = 16 << 20;

  private final OutputStream out;
  private long position;

  private ParquetOutput(OutputStream out) {
    this.out = new BufferedOutputStream(out, 1 << 16);
  }

  public static ExampleParquetWriter.Builder plain(MessageType schema, OutputStream out) {
    return ExampleParquetWriter.builder(new ParquetOutput(out))
        .withConf(new PlainParquetConfiguration())
        .withType(schema)
        .withRowGroupSize(GROUP_BYTES)
        // One value may have 16 MiB.
        .withMinRowCountForPageSizeCheck(1)
        .withMaxRowCountForPageSizeCheck(8)
        .withStatisticsTruncateLength(64);
  }

  static ParquetWriter<Group> compressed(MessageType schema, OutputStream out) throws IOException {
    return plain(schema, out)
        .withCompressionCodec(CompressionCodecName.SNAPPY)
        .withExtraMetaData(notesForPandas(schema))
        .build();
  }

  /** Without them, pandas turns a column of integers into doubles if it has a gap. */
  private static Map<String, String> notesForPandas(MessageType schema) {
    List<Map<String, String>> integers =
        schema.getFields().stream()
            .filter(it -> it.isPrimitive() && it.asPrimitiveType().getPrimitiveTypeName() == INT64)
            .map(Type::getName)
            .map(
                name ->
                    Map.of(
                        "name",
                        name,
                        "field_name",
                        name,
                        "pandas_type",
                        "int64",
                        "numpy_type",
                        "Int64"))
            .toList();
    return integers.isEmpty()
        ? Map.of()
        : Map.of(
            "pandas", JsonValues.format(Map.of("index_columns", List.of(), "columns", integers)));
  }

  @Override
  public PositionOutputStream create(long blockSizeHint) {
    return this;
  }

  @Override
  public PositionOutputStream createOrOverwrite(long blockSizeHint) {
    return this;
  }

  @Override
  public boolean supportsBlockSize() {
    return false;
  }

  @Override
  public long defaultBlockSize() {
    return 0;
  }

  @Override
  public long getPos() {
    return position;
  }

  @Override
  public void write(int oneByte) throws IOException {
    out.write(oneByte);
    position++;
  }

  @Override
  public void write(byte[] bytes, int from, int length) throws IOException {
    out.write(bytes, from, length);
    position += length;
  }

  @Override
  public void close() throws IOException {
    out.flush();
  }
}
