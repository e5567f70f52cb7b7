package org.branchgraph.files.read;

import static java.util.Objects.requireNonNull;
import static org.branchgraph.files.values.BadValue.quote;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.ParquetFileReader.RowReaderBuilder;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.PqList;
import dev.hardwood.row.PqMap;
import dev.hardwood.row.PqStruct;
import dev.hardwood.row.StructAccessor;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.files.BadFileException;
import org.branchgraph.files.values.BadValue;
import org.branchgraph.files.values.JsonValues;
import org.jspecify.annotations.Nullable;

/** Reads Parquet. A row's number stands for its line. */
final class ParquetFile implements Table {
  /** Where pandas keeps a data frame's index that has no name. */
  private static final String PANDAS_INDEX = "__index_level_0__";

  /** The library announces itself on standard error. A logger keeps its level only while held. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  /** The library puts up to 524,288 rows in a batch, as if each text or geometry had 16 bytes. */
  private static final long BYTES_PER_READER_MAX = 32 << 20;

  // By that estimate a batch has so many bytes, but no fewer rows than this.
  private static final long BATCH_BYTES = 6 << 20;
  private static final long BATCH_ROWS_MIN = 16_384;
  private static final long ESTIMATED_VALUE_BYTES = 16;

  private static final int HEAP_PER_BATCH = 12;
  private static final int MEASURED_AT_ONCE = 256;
  private static final int COLUMNS_AT_ONCE_MAX = 1024;
  private static final int STRIPE_COLUMNS = 64;

  static {
    LIBRARY_LOG.setLevel(java.util.logging.Level.WARNING);
  }

  private final InputFile file;
  private List<Column> columns = List.of();
  private @Nullable WriterTypes writerTypes;
  private @Nullable ExportColumns export;
  private Set<String> unread = Set.of();

  /** An index of evenly spaced integers, which pandas keeps in no column. It may hold the ids. */
  private Map<?, ?> range = Map.of();

  ParquetFile(InputFile file) {
    this.file = file;
  }

  @Override
  public void read(Consumer<Row> rows, Consumer<String> notes) throws IOException {
    try (var parquet = open(file.path())) {
      GroupNode root = parquet.getFileSchema().getRootNode();
      writerTypes = guarded(() -> new WriterTypes(parquet.getFileMetaData(), root));
      Header header = guarded(() -> header(parquet, notes));
      header.notes().forEach(notes);
      columns = header.columns();
      long[] count = {0};
      readRows(
          parquet,
          cells -> {
            long line = ++count[0];
            List<@Nullable Object> values = values(cells, line);
            rows.accept(export == null ? header.row(line, values) : export.row(line, values));
          });
      long expected = rowsIn(parquet);
      if (count[0] != expected) {
        throw file.error(count[0], "only so many of its %s rows could be read".formatted(expected));
      }
    }
  }

  private void readRows(ParquetFileReader parquet, Consumer<Map<String, @Nullable Object>> rows)
      throws IOException {
    List<SchemaNode> fields = parquet.getFileSchema().getRootNode().children();
    List<RowGroup> groups = groups(parquet);
    if (groups.isEmpty() || !isWide(groups.getFirst())) {
      readStretches(parquet, stretch -> readAll(stretch, fields, rows));
      return;
    }
    for (int i = 0; i < groups.size(); i++) {
      if (groups.get(i).numRows() > 0) {
        readInStripes(i, fields, rows);
      }
    }
  }

  private void readAll(
      RowReaderBuilder stretch,
      List<SchemaNode> fields,
      Consumer<Map<String, @Nullable Object>> rows) {
    try (RowReader reader = guarded(stretch::build)) {
      while (guarded(reader::hasNext)) {
        rows.accept(guarded(() -> next(fields, reader)));
      }
    }
  }

  /** The library makes room for a whole batch in every column, however few rows there are. */
  private boolean isWide(RowGroup group) {
    long wanted = group.columns().stream().filter(this::isRead).count();
    return wanted > COLUMNS_AT_ONCE_MAX
        || wanted * BATCH_ROWS_MIN * Long.BYTES * HEAP_PER_BATCH > Runtime.getRuntime().maxMemory();
  }

  /** Some rows at a time, and of those a few columns at a time. */
  private void readInStripes(
      int group, List<SchemaNode> fields, Consumer<Map<String, @Nullable Object>> rows)
      throws IOException {
    List<SchemaNode> wanted = fields.stream().filter(it -> !unread.contains(it.name())).toList();
    try (FileChannel bytes = FileChannel.open(file.path())) {
      SmallerGroups pieces = guarded(() -> new SmallerGroups(bytes, group, unread));
      while (pieces.hasNext()) {
        Iterator<ByteBuffer> stripes =
            guarded(() -> pieces.nextInStripes(STRIPE_COLUMNS)).iterator();
        List<Map<String, @Nullable Object>> joined = new ArrayList<>();
        for (List<SchemaNode> some : Lists.partition(wanted, STRIPE_COLUMNS)) {
          int[] row = {0};
          try (var stripe =
              guarded(() -> ParquetFileReader.open(dev.hardwood.InputFile.of(stripes.next())))) {
            readAll(
                stripe.buildRowReader(),
                some,
                cells -> {
                  if (row[0] == joined.size()) {
                    joined.add(struct(fields, null));
                  }
                  joined.get(row[0]++).putAll(cells);
                });
          }
        }
        joined.forEach(rows);
      }
    }
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  /**
   * A large file gets a reader for each row group. So does one with an empty group, on which the
   * library fails if there is a list. It picks groups by their middles.
   */
  private void readStretches(ParquetFileReader parquet, Consumer<RowReaderBuilder> reading)
      throws IOException {
    List<RowGroup> groups = groups(parquet);
    long[] sizes =
        groups.stream().mapToLong(group -> guarded(() -> bytesOf(group, parquet))).toArray();
    if (Arrays.stream(sizes).sum() < BYTES_PER_READER_MAX
        && groups.stream().allMatch(group -> group.numRows() > 0)) {
      reading.accept(reader(parquet));
      return;
    }
    for (int i = 0; i < groups.size(); i++) {
      RowGroup group = groups.get(i);
      if (group.numRows() > 0 && fitsHeap(group, sizes[i])) {
        reading.accept(reader(parquet).filter(only(group)));
      } else if (group.numRows() > 0) {
        readInPieces(i, reading);
      }
    }
  }

  private static RowGroupPredicate only(RowGroup group) {
    long bytes =
        group.columns().stream().mapToLong(each -> each.metaData().totalCompressedSize()).sum();
    long middle = group.columns().getFirst().chunkStartOffset() + bytes / 2;
    return RowGroupPredicate.byteRange(middle, middle + 1);
  }

  private void readInPieces(int group, Consumer<RowReaderBuilder> reading) throws IOException {
    try (FileChannel bytes = FileChannel.open(file.path())) {
      SmallerGroups pieces = guarded(() -> new SmallerGroups(bytes, group, unread));
      while (pieces.hasNext()) {
        try (var piece =
            guarded(() -> ParquetFileReader.open(dev.hardwood.InputFile.of(pieces.next())))) {
          reading.accept(piece.buildRowReader());
        }
      }
    }
  }

  private boolean isRead(ColumnChunk column) {
    return !unread.contains(column.metaData().pathInSchema().elements().getFirst());
  }

  /** About what its wanted values take once they are decoded. */
  private long bytesOf(RowGroup group, ParquetFileReader parquet) {
    long bytes = 0;
    for (int i = 0; i < group.columns().size(); i++) {
      ColumnMetaData column = group.columns().get(i).metaData();
      if (isRead(group.columns().get(i))) {
        long stored = column.totalUncompressedSize();
        // Encodings hide the size of repeated values.
        boolean mayHide =
            column.type() == PhysicalType.BYTE_ARRAY
                && (double) stored * column.numValues() > BYTES_PER_READER_MAX;
        long each = mayHide ? meanLength(parquet.buildColumnReader(i).filter(only(group))) : 0;
        bytes += Math.max(stored, (Long.BYTES + each) * column.numValues());
      }
    }
    return bytes;
  }

  /** Of the column's values, in the stretch of a least batch's rows where they are longest. */
  private static long meanLength(ParquetFileReader.ColumnReaderBuilder column) {
    long longest = 0;
    try (var values = column.batchSize(MEASURED_AT_ONCE).build()) {
      long bytes = 0;
      long count = 0;
      for (long rows = MEASURED_AT_ONCE; values.nextBatch(); rows += MEASURED_AT_ONCE) {
        bytes += values.getBinaryOffsets()[values.getValueCount()];
        count += values.getValueCount();
        if (rows % BATCH_ROWS_MIN == 0) {
          longest = Math.max(longest, bytes / Math.max(1, count));
          bytes = 0;
          count = 0;
        }
      }
      return Math.max(longest, bytes / Math.max(1, count));
    }
  }

  /** The library holds a few batches, and needs twice the size of one to fill it. */
  private boolean fitsHeap(RowGroup group, long bytes) {
    long wanted = group.columns().stream().filter(this::isRead).count();
    double batchRows =
        Math.max(BATCH_ROWS_MIN, BATCH_BYTES / ESTIMATED_VALUE_BYTES / Math.max(1, wanted));
    return HEAP_PER_BATCH * (double) bytes * Math.min(1, batchRows / group.numRows())
        <= Runtime.getRuntime().maxMemory();
  }

  private RowReaderBuilder reader(ParquetFileReader parquet) {
    Stream<String> wanted =
        parquet.getFileSchema().getRootNode().children().stream()
            .map(SchemaNode::name)
            .filter(name -> !unread.contains(name));
    return parquet
        .buildRowReader()
        .projection(
            unread.isEmpty()
                ? ColumnProjection.all()
                : ColumnProjection.columns(wanted.toArray(String[]::new)));
  }

  /** The library takes a name with a dot for a path, and so cannot be asked for that column. */
  private void leaveIgnoredUnread(GroupNode root, List<String> titles, Header header) {
    Set<String> ignored =
        IntStream.range(0, titles.size())
            .filter(i -> header.columns().get(i).isIgnored())
            .mapToObj(titles::get)
            .filter(title -> export == null || !export.reads(title))
            .collect(Collectors.toSet());
    Predicate<String> isIgnored = ignored::contains;
    List<String> names = root.children().stream().map(SchemaNode::name).toList();
    if (!names.stream().allMatch(isIgnored)
        && names.stream().filter(name -> name.contains(".")).allMatch(isIgnored)) {
      unread = names.stream().filter(isIgnored).collect(Collectors.toSet());
    }
  }

  static long rowsIn(Path path) throws IOException {
    try (var parquet = open(path)) {
      return rowsIn(parquet);
    }
  }

  private static long rowsIn(ParquetFileReader parquet) {
    return groups(parquet).stream().mapToLong(RowGroup::numRows).sum();
  }

  private static ParquetFileReader open(Path path) {
    return guarded(path, () -> ParquetFileReader.open(dev.hardwood.InputFile.of(path)));
  }

  private static List<RowGroup> groups(ParquetFileReader parquet) {
    return parquet.getFileMetaData().rowGroups();
  }

  private Map<String, @Nullable Object> next(List<SchemaNode> fields, RowReader reader) {
    reader.next();
    return struct(fields, reader);
  }

  private List<@Nullable Object> values(Map<String, @Nullable Object> cells, long line) {
    List<@Nullable Object> values = guarded(() -> new Trees.Fields(cells, file).values);
    if (!range.isEmpty()) {
      values.add(bound("start") + (line - 1) * bound("step"));
    }
    return values;
  }

  private <T> T guarded(Callable<T> reading) {
    return guarded(file.path(), reading);
  }

  /** The library has no exception of its own for a damaged file. */
  private static <T> T guarded(Path path, Callable<T> reading) {
    try {
      return reading.call();
    } catch (BadValue e) {
      throw new BadFileException(path, e.cause());
    } catch (Exception e) {
      throw new BadFileException(
          path,
          "cannot read it as Parquet (%s); write it again, uncompressed or with Snappy, gzip or Zstandard"
              .formatted(e.getMessage()));
    }
  }

  private Header header(ParquetFileReader parquet, Consumer<String> notes) throws IOException {
    Map<String, String> metadata = parquet.getFileMetaData().keyValueMetadata();
    GroupNode root = parquet.getFileSchema().getRootNode();
    for (String column : requireNonNull(writerTypes).absentDurations) {
      if (file.partition().containsKey(column) && !file.options().ignoredColumns.contains(column)) {
        throw new BadValue(
            "the folders' names give the duration %s as a count without a unit; write it as text or a plain number, or pass --ignore-column",
            quote(column));
      }
    }
    List<String> titles = new Trees.Fields(struct(root.children(), null), file).names;
    if (JsonValues.parse(metadata.getOrDefault("pandas", "{}")) instanceof Map<?, ?> pandas
        && pandas.get("index_columns") instanceof List<?> indexes
        && Iterables.getFirst(indexes, null) instanceof Map<?, ?> index) {
      addRange(index, titles, parquet.getFileMetaData().numRows());
    }
    boolean isExport = titles.stream().anyMatch(ExportColumns.TITLES::contains);
    Header header =
        isExport
            ? Header.parseExport(titles, file, root.name().equals(ExportColumns.SCHEMA))
            : Header.parseParquet(titles, file);
    export = isExport ? new ExportColumns(header, titles, ofDoubles(root), file, notes) : null;
    if (root.children().stream().anyMatch(ParquetFile::holdsRowNumbers)) {
      header.leaveOutRowNumbers(titles.indexOf(PANDAS_INDEX));
    }
    nullTyped(root)
        .filter(titles::contains)
        .forEach(title -> header.columns().get(titles.indexOf(title)).nullTyped = true);
    leaveIgnoredUnread(root, titles, header);
    return isExport ? header.distinct() : header.withPropNames();
  }

  /** See {@link ExportColumns#ExportColumns}. One that was emptied may have lost its type. */
  private static Set<String> ofDoubles(GroupNode root) {
    Set<String> titles = new HashSet<>();
    for (SchemaNode field : root.children()) {
      SchemaNode value =
          field instanceof GroupNode list && list.isList() ? list.getListElement() : field;
      if (value instanceof PrimitiveNode leaf
          && (leaf.type() == PhysicalType.DOUBLE
              || leaf.logicalType() instanceof LogicalType.NullType)) {
        titles.add(field instanceof GroupNode ? field.name() + "[]" : field.name());
      }
    }
    return titles;
  }

  private static Stream<String> nullTyped(GroupNode struct) {
    return struct.children().stream()
        .flatMap(
            field ->
                switch (field) {
                  case GroupNode inner when inner.isStruct() ->
                      nullTyped(inner).map(name -> inner.name() + "." + name);
                  case PrimitiveNode leaf when leaf.logicalType() instanceof LogicalType.NullType ->
                      Stream.of(leaf.name());
                  default -> Stream.<String>empty();
                });
  }

  /** A tool that filters or cuts up a file may copy the metadata, which then fits no longer. */
  private void addRange(Map<?, ?> index, List<String> titles, long rows) {
    String name = Objects.toString(index.get("name"), PANDAS_INDEX);
    if (titles.contains(name) || (name.equals(PANDAS_INDEX) && !file.options().namesColumn(name))) {
      return;
    }
    range = index;
    titles.add(name);
    long size = Math.max(0, Math.ceilDiv(bound("stop") - bound("start"), bound("step")));
    if (size != rows && !file.options().ignoredColumns.contains(name)) {
      throw new BadValue(
          "the index %s is for %s rows, and the file has %s; write it as a column, or pass --ignore-column",
          quote(name), size, rows);
    }
  }

  private long bound(String name) {
    return (Long) requireNonNull(range.get(name));
  }

  private static boolean holdsRowNumbers(SchemaNode field) {
    return field.name().equals(PANDAS_INDEX)
        && field instanceof PrimitiveNode leaf
        && leaf.type() == PhysicalType.INT64
        && !(leaf.logicalType() instanceof LogicalType.TimestampType);
  }

  /** One that is null still has its fields, so that all rows have the same columns. */
  private Map<String, @Nullable Object> struct(
      List<SchemaNode> schema, @Nullable StructAccessor struct) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    int read = 0;
    for (SchemaNode field : schema) {
      boolean isRead =
          struct != null && !(struct instanceof RowReader && unread.contains(field.name()));
      int index = isRead ? read++ : -1;
      Object cell =
          struct == null || !isRead || struct.isNull(index) ? null : cell(struct, index, field);
      Object value =
          field instanceof GroupNode group && group.isStruct()
              ? struct(group.children(), (StructAccessor) cell)
              : tree(field, cell, () -> requireNonNull(struct).getRawValue(index));
      boolean nested =
          cell instanceof PqMap
              || (cell instanceof PqList
                  && ((GroupNode) field).getListElement() instanceof GroupNode);
      if (fields.containsKey(field.name())) {
        throw new BadValue("the column %s comes twice; rename one", quote(field.name()));
      }
      fields.put(field.name(), nested ? new JsonValues.Nested(value) : value);
    }
    return fields;
  }

  private Object cell(StructAccessor struct, int index, SchemaNode field) {
    return requireNonNull(writerTypes).isDurationAsTime(field)
        ? struct.getRawValue(index)
        : struct.getValue(index);
  }

  /** Dates and times become ISO 8601 text. */
  private @Nullable Object tree(SchemaNode field, @Nullable Object stored, Supplier<Object> raw) {
    Object cell =
        stored != null && field instanceof PrimitiveNode leaf
            ? requireNonNull(writerTypes).meant(leaf, stored)
            : stored;
    return switch (cell) {
      case null -> null;
      case PqList items ->
          IntStream.range(0, items.size())
              .<@Nullable Object>mapToObj(
                  i ->
                      tree(
                          ((GroupNode) field).getListElement(),
                          items.get(i),
                          () -> items.getRaw(i)))
              .toList();
      case PqMap map -> map((GroupNode) field, map);
      case PqStruct struct -> struct(((GroupNode) field).children(), struct);
      case Boolean _, Float _, Double _, BigDecimal _, BadValue _ -> cell;
      case Number integer -> integer((PrimitiveNode) field, integer.longValue());
      case String text when text.contains("\uFFFD") && raw.get() instanceof byte[] bytes ->
          Trees.text(ByteString.copyFrom(bytes));
      case String _, Temporal _, UUID _ -> cell.toString();
      case byte[] bytes ->
          ((PrimitiveNode) field).type() == PhysicalType.BYTE_ARRAY
              ? ByteString.copyFrom(bytes)
              : bytes;
      default -> new BadValue("there is a value that no prop can hold; pass --ignore-column");
    };
  }

  private Map<String, @Nullable Object> map(GroupNode schema, PqMap map) {
    Map<String, @Nullable Object> object = new HashMap<>();
    for (PqMap.Entry entry : map.getEntries()) {
      Object key = tree(schema.getMapKey(), entry.getKey(), entry::getRawKey);
      object.put(
          key instanceof String text ? text : JsonValues.format(key),
          tree(schema.getMapValue(), entry.getValue(), entry::getRawValue));
    }
    return object;
  }

  private static Object integer(PrimitiveNode leaf, long bits) {
    if (bits < 0 && leaf.logicalType() instanceof LogicalType.IntType type && !type.isSigned()) {
      return BigDecimal.valueOf(bits).add(BigDecimal.TWO.pow(type.bitWidth()));
    }
    return bits;
  }
}
