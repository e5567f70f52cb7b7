package org.branchgraph.files.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32;
import org.apache.commons.compress.compressors.snappy.SnappyCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdCompressorInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.branchgraph.files.export.ParquetOutput;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a row group into small Parquet files in memory. The library that imports takes at least
 * 16,384 rows at a time, however wide they are. Apache's is slower, but can be fed single pages.
 */
public final class SmallerGroups implements PageReadStore {
  private static final int FILE_BYTES = 4 << 20;
  private static final int STRIPED_BYTES = 16 << 20;
  private static final int BYTES_PER_CELL = 64;
  private static final int SNAPPY_WINDOW_BYTES = 1 << 16;

  /** The footer's length, and the magic number. */
  private static final int TRAILER_BYTES = 8;

  private final ParquetMetadataConverter converter = new ParquetMetadataConverter();
  private final FileChannel file;
  private final RowGroup group;
  private final Map<List<String>, ColumnMetaData> chunks = new HashMap<>();
  private final MessageType schema;
  private final RecordReader<Group> rows;
  private long left;

  /**
   * @param file stays open
   * @param unread the columns to leave out
   */
  public SmallerGroups(FileChannel file, int index, Set<String> unread) throws IOException {
    this.file = file;
    long end = file.size() - TRAILER_BYTES;
    int length =
        ByteBuffer.wrap(from(end).readNBytes(Integer.BYTES))
            .order(ByteOrder.LITTLE_ENDIAN)
            .getInt();
    FileMetaData footer = Util.readFileMetaData(from(end - length));
    group = requireNonNull(footer.getRow_groups()).get(index);
    requireNonNull(group.getColumns()).stream()
        .map(chunk -> requireNonNull(chunk.getMeta_data()))
        .forEach(chunk -> chunks.put(chunk.getPath_in_schema(), chunk));
    // It fails on the types that are newer than it, such as geometries.
    requireNonNull(footer.getSchema()).stream()
        .filter(
            field -> field.isSetLogicalType() && !requireNonNull(field.getLogicalType()).isSet())
        .forEach(field -> field.unsetLogicalType());
    MessageType whole =
        converter
            .fromParquetMetadata(footer.setRow_groups(List.of()))
            .getFileMetaData()
            .getSchema();
    schema =
        new MessageType(
            whole.getName(),
            whole.getFields().stream().filter(it -> !unread.contains(it.getName())).toList());
    left = group.getNum_rows();
    rows =
        new ColumnIOFactory()
            .getColumnIO(schema, whole)
            .getRecordReader(this, new GroupRecordConverter(schema));
  }

  private InputStream from(long position) throws IOException {
    return new BufferedInputStream(Channels.newInputStream(file.position(position)));
  }

  boolean hasNext() {
    return left > 0;
  }

  public ByteBuffer next() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var small = ParquetOutput.plain(schema, bytes).withDictionaryEncoding(false).build()) {
      for (; left > 0 && small.getDataSize() < FILE_BYTES; left--) {
        small.write(rows.read());
      }
    }
    return ByteBuffer.wrap(bytes.toByteArray());
  }

  /** The next rows, as one file for each run of so many columns. */
  List<ByteBuffer> nextInStripes(int width) throws IOException {
    List<Group> some = new ArrayList<>();
    for (long held = 0; left > 0 && held < STRIPED_BYTES; left--) {
      some.add(rows.read());
      held += weight(some.getLast());
    }
    List<ByteBuffer> stripes = new ArrayList<>();
    for (List<Type> fields : Lists.partition(schema.getFields(), width)) {
      var part = new MessageType(schema.getName(), fields);
      var bytes = new ByteArrayOutputStream();
      try (var small = ParquetOutput.plain(part, bytes).withDictionaryEncoding(false).build()) {
        for (Group row : some) {
          small.write(new Stripe(row, stripes.size() * width));
        }
      }
      stripes.add(ByteBuffer.wrap(bytes.toByteArray()));
    }
    return stripes;
  }

  private static long weight(Group row) {
    long bytes = 0;
    for (int field = 0; field < row.getType().getFieldCount(); field++) {
      Type type = row.getType().getType(field);
      bytes += BYTES_PER_CELL;
      for (int i = 0; i < row.getFieldRepetitionCount(field); i++) {
        if (!type.isPrimitive()) {
          bytes += weight(row.getGroup(field, i));
        } else if (type.asPrimitiveType().getPrimitiveTypeName() == PrimitiveTypeName.BINARY) {
          bytes += row.getBinary(field, i).length();
        }
      }
    }
    return bytes;
  }

  /** A row's fields from one on, as far as a writer asks for them. */
  private static final class Stripe extends SimpleGroup {
    private static final GroupType NO_FIELDS = new MessageType("stripe");

    private final Group row;
    private final int first;

    Stripe(Group row, int first) {
      super(NO_FIELDS);
      this.row = row;
      this.first = first;
    }

    @Override
    public int getFieldRepetitionCount(int field) {
      return row.getFieldRepetitionCount(first + field);
    }

    @Override
    public Group getGroup(int field, int index) {
      return row.getGroup(first + field, index);
    }

    @Override
    public void writeValue(int field, int index, RecordConsumer consumer) {
      row.writeValue(first + field, index, consumer);
    }
  }

  @Override
  public long getRowCount() {
    return group.getNum_rows();
  }

  @Override
  public PageReader getPageReader(ColumnDescriptor column) {
    return new Pages(requireNonNull(chunks.get(List.of(column.getPath()))));
  }

  /** Those of one column. The library's own reader would hold them all. */
  private final class Pages implements PageReader {
    private final ColumnMetaData chunk;
    private long position;
    private long valuesLeft;
    private byte[] stored = {};

    Pages(ColumnMetaData chunk) {
      this.chunk = chunk;
      long dictionary = chunk.getDictionary_page_offset();
      position =
          dictionary > 0
              ? Math.min(dictionary, chunk.getData_page_offset())
              : chunk.getData_page_offset();
      valuesLeft = chunk.getNum_values();
    }

    @Override
    public long getTotalValueCount() {
      return chunk.getNum_values();
    }

    @Override
    public @Nullable DictionaryPage readDictionaryPage() {
      long start = position;
      PageHeader page = next();
      if (!page.isSetDictionary_page_header()) {
        position = start;
        return null;
      }
      var header = requireNonNull(page.getDictionary_page_header());
      return new DictionaryPage(
          unpacked(0, page), header.getNum_values(), converter.getEncoding(header.getEncoding()));
    }

    @Override
    public @Nullable DataPage readPage() {
      while (valuesLeft > 0) {
        PageHeader page = next();
        if (page.isSetData_page_header() || page.isSetData_page_header_v2()) {
          DataPage data = page.isSetData_page_header() ? firstVersion(page) : secondVersion(page);
          valuesLeft -= data.getValueCount();
          return data;
        }
      }
      return null;
    }

    private DataPage firstVersion(PageHeader page) {
      DataPageHeader header = requireNonNull(page.getData_page_header());
      return new DataPageV1(
          unpacked(0, page),
          header.getNum_values(),
          page.getUncompressed_page_size(),
          null,
          converter.getEncoding(header.getRepetition_level_encoding()),
          converter.getEncoding(header.getDefinition_level_encoding()),
          converter.getEncoding(header.getEncoding()));
    }

    private DataPage secondVersion(PageHeader page) {
      DataPageHeaderV2 header = requireNonNull(page.getData_page_header_v2());
      int repetitions = header.getRepetition_levels_byte_length();
      int levels = repetitions + header.getDefinition_levels_byte_length();
      boolean isPacked = header.isIs_compressed() && levels < stored.length;
      return DataPageV2.uncompressed(
          header.getNum_rows(),
          header.getNum_nulls(),
          header.getNum_values(),
          BytesInput.from(stored, 0, repetitions),
          BytesInput.from(stored, repetitions, levels - repetitions),
          converter.getEncoding(header.getEncoding()),
          isPacked
              ? unpacked(levels, page)
              : BytesInput.from(stored, levels, stored.length - levels),
          null);
    }

    /** Reads the next page, whose bytes are then {@link #stored}. */
    private PageHeader next() {
      try {
        var in = new CountingInputStream(from(position));
        PageHeader page = Util.readPageHeader(in);
        stored = in.readNBytes(page.getCompressed_page_size());
        position += in.getCount();
        var crc = new CRC32();
        crc.update(stored);
        if (page.isSetCrc() && page.getCrc() != (int) crc.getValue()) {
          throw new IOException("a page does not match its checksum");
        }
        return page;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private BytesInput unpacked(int from, PageHeader page) {
      var packed = new ByteArrayInputStream(stored, from, stored.length - from);
      try (InputStream in =
          switch (requireNonNull(chunk.getCodec())) {
            case UNCOMPRESSED -> packed;
            case SNAPPY -> new SnappyCompressorInputStream(packed, SNAPPY_WINDOW_BYTES);
            case GZIP -> new GzipMembers(new BufferedInputStream(packed));
            case ZSTD -> new ZstdCompressorInputStream(packed);
            default -> throw new IOException("it is compressed with " + chunk.getCodec());
          }) {
        return BytesInput.from(in.readNBytes(page.getUncompressed_page_size() - from));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
