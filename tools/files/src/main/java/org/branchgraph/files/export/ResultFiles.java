package org.branchgraph.files.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.schema.MessageType;
import org.branchgraph.files.values.FormulaMarks;
import org.branchgraph.files.values.JsonValues;
import org.jspecify.annotations.Nullable;

/**
 * Writes a query's result, whose values are null, what props hold, and lists and maps of those. A
 * file gets its name only once it is whole. Each method returns the number of rows.
 */
public final class ResultFiles {
  private static final CharMatcher OTHER_SEPARATORS = CharMatcher.anyOf(";\t");

  private static final QuoteStrategy QUOTES =
      new QuoteStrategy() {
        @Override
        public boolean quoteEmpty(int line, int field) {
          return true;
        }

        @Override
        public boolean quoteValue(int line, int field, String value) {
          return !value.equals(value.strip()) || OTHER_SEPARATORS.matchesAnyOf(value);
        }
      };

  private ResultFiles() {}

  public static long writeCsv(List<String> columns, Iterator<? extends List<?>> rows, Path file)
      throws IOException {
    try (var out = new PartialFile(file)) {
      long count =
          writeCsv(columns, rows, new OutputStreamWriter(out.stream(), UTF_8), text -> text);
      out.publish();
      return count;
    }
  }

  /**
   * Null is an empty field, and the empty text is in quotes. So is a null that is alone in its row,
   * since readers skip a blank line. It leaves the writer open.
   *
   * @param escape is applied to the text of each field
   */
  public static long writeCsv(
      List<String> columns,
      Iterator<? extends List<?>> rows,
      Writer out,
      UnaryOperator<String> escape)
      throws IOException {
    CsvWriter csv = CsvWriter.builder().quoteStrategy(QUOTES).build(out);
    csv.writeRecord(Lists.transform(columns, name -> escape.apply(field(name))));
    String forNull = columns.size() == 1 ? "" : null;
    long count = 0;
    for (; rows.hasNext(); count++) {
      var record = csv.writeRecord();
      rows.next()
          .forEach(
              value -> record.writeField(value == null ? forNull : escape.apply(field(value))));
      record.endRecord();
    }
    csv.flush();
    return count;
  }

  private static String field(Object value) {
    String text = spelt(value);
    return value instanceof Number ? text : FormulaMarks.addTo(text);
  }

  /** Text as it is, bytes in Base64, and lists and maps as JSON. */
  static String spelt(Object value) {
    return switch (value) {
      case ByteString bytes -> Base64.getEncoder().encodeToString(bytes.toByteArray());
      case List<?> _, Map<?, ?> _ -> JsonValues.format(value);
      default -> value.toString();
    };
  }

  /** The types must be known before the first row, so the rows wait in a file beside it. */
  public static long writeParquet(List<String> names, Iterator<? extends List<?>> rows, Path file)
      throws IOException {
    List<ParquetColumn> columns = distinct(names).stream().map(ParquetColumn::new).toList();
    try (var out = new PartialFile(file)) {
      JsonGenerator json = JsonValues.JSON.createGenerator(Channels.newOutputStream(out.scratch()));
      long count = 0;
      for (; rows.hasNext(); count++) {
        List<?> row = (List<?>) Objects.requireNonNull(withoutMaps(rows.next()));
        for (int i = 0; i < row.size(); i++) {
          columns.get(i).note(row.get(i));
        }
        JsonValues.write(json, row);
      }
      json.flush();
      var schema =
          new MessageType("result", columns.stream().map(ParquetColumn::typeForAll).toList());
      try (var parquet = ParquetOutput.compressed(schema, out.stream());
          JsonParser spooled =
              JsonValues.JSON.createParser(Channels.newInputStream(out.scratch().position(0)))) {
        while (spooled.nextToken() != null) {
          List<?> row = (List<?>) Objects.requireNonNull(JsonValues.read(spooled));
          Group group = new SimpleGroup(schema);
          for (int i = 0; i < row.size(); i++) {
            columns.get(i).add(group, i, row.get(i));
          }
          parquet.write(group);
        }
      }
      out.publish();
      return count;
    }
  }

  /** A query on many branches may have a column {@code branch} of its own. */
  private static Set<String> distinct(List<String> names) {
    Set<String> all = new LinkedHashSet<>();
    for (String name : names) {
      String label = name;
      while (all.contains(label) || (!label.equals(name) && names.contains(label))) {
        label += "_1";
      }
      all.add(label);
    }
    return all;
  }

  private static @Nullable Object withoutMaps(@Nullable Object value) {
    if (value instanceof List<?> list) {
      List<@Nullable Object> items = new ArrayList<>(list.size());
      list.forEach(item -> items.add(withoutMaps(item)));
      return items;
    }
    return value instanceof Map ? JsonValues.format(value) : value;
  }
}
