package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;

import com.google.common.collect.Lists;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.StructAccessor;
import dev.hardwood.schema.SchemaNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.branchgraph.api.Value;
import org.branchgraph.files.Column.Role;

/** Reads Parquet. A row's number stands for its line. */
final class ParquetFile implements Table {
  /** Where pandas keeps a data frame's index that has no name. */
  static final String PANDAS_INDEX = "__index_level_0__";

  /** The library announces itself on standard error. A logger keeps its level only while held. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOG.setLevel(Level.WARNING);
  }

  /**
   * A column, or a field of a structure, which becomes one with a name such as {@code box.xmin}.
   *
   * @param path its index in the row, and then in each structure
   */
  private record Field(String title, SchemaNode node, List<Integer> path) {}

  private final InputFile file;
  private long line;

  ParquetFile(InputFile file) {
    this.file = file;
  }

  @Override
  public void read(Surveys all, Consumer<Row> rows, Consumer<String> notes) {
    try (var parquet = ParquetFileReader.open(dev.hardwood.InputFile.of(file.path()))) {
      read(parquet, rows, notes);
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

  private void read(ParquetFileReader parquet, Consumer<Row> rows, Consumer<String> notes)
      throws IOException {
    List<Field> fields = new ArrayList<>();
    addFields(parquet.getFileSchema().getRootNode(), "", List.of(), fields);
    List<String> titles = new ArrayList<>(Lists.transform(fields, Field::title));
    RangeIndex index =
        RangeIndex.of(parquet.getFileMetaData().keyValueMetadata().getOrDefault("pandas", ""));
    if (index != null && !titles.contains(index.name()) && describesRows(index, parquet)) {
      titles.add(index.name());
    }
    Header header = Header.parse(titles, file);
    int unnamed = header.columns().indexOf(Column.prop(PANDAS_INDEX));
    if (unnamed >= 0 && (unnamed == fields.size() || isInteger(fields.get(unnamed)))) {
      header.leaveOutRowNumbers(unnamed);
    }
    List<Column> columns = header.withPropNames().columns();
    header.notes().forEach(notes);
    try (RowReader reader = parquet.rowReader()) {
      while (reader.hasNext()) {
        reader.next();
        var row = new Row(++line, file);
        for (int i = 0; i < fields.size(); i++) {
          if (columns.get(i).role() != Role.IGNORED) {
            row.set(columns.get(i), value(reader, fields.get(i), columns.get(i)));
          }
        }
        if (index != null && columns.size() > fields.size()) {
          row.set(columns.getLast(), index.at(line));
        }
        rows.accept(row);
      }
    }
  }

  /** A tool that filters or cuts up a file may copy the metadata, which then fits no longer. */
  private boolean describesRows(RangeIndex index, ParquetFileReader parquet) {
    boolean unnamed = index.name().equals(PANDAS_INDEX);
    if (unnamed && !file.options().namesColumn(PANDAS_INDEX)) {
      return false;
    }
    long rows = parquet.getFileMetaData().numRows();
    if (index.size() != rows && !file.options().ignoredColumns.contains(index.name())) {
      throw new BadValue(
          "the index %s is for %d rows, and the file has %d; write it as a column, or pass --ignore-column",
          quote(index.name()), index.size(), rows);
    }
    return true;
  }

  private static boolean isInteger(Field field) {
    return field.node() instanceof SchemaNode.PrimitiveNode leaf
        && leaf.type() == PhysicalType.INT64;
  }

  private void addFields(
      SchemaNode.GroupNode struct, String prefix, List<Integer> path, List<Field> fields) {
    for (int i = 0; i < struct.children().size(); i++) {
      SchemaNode node = struct.children().get(i);
      String title = prefix + node.name();
      List<Integer> below = Stream.concat(path.stream(), Stream.of(i)).toList();
      if (node instanceof SchemaNode.GroupNode group
          && group.isStruct()
          && !file.options().ignoredColumns.contains(title)) {
        addFields(group, title + ".", below, fields);
      } else {
        fields.add(new Field(title, node, below));
      }
    }
  }

  private static Value value(StructAccessor row, Field field, Column column) {
    StructAccessor struct = row;
    for (int depth = 0; depth < field.path().size() - 1; depth++) {
      if (struct.isNull(field.path().get(depth))) {
        return Value.getDefaultInstance();
      }
      struct = struct.getStruct(field.path().get(depth));
    }
    StructAccessor holder = struct;
    int index = field.path().getLast();
    try {
      return holder.isNull(index)
          ? Value.getDefaultInstance()
          : ParquetValues.of(
              field.node(), column, holder.getValue(index), () -> holder.getRawValue(index));
    } catch (BadValue e) {
      throw new BadValue("in column %s, %s", quote(field.title()), e.cause());
    }
  }
}
