package org.branchgraph.core.merge.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.branchgraph.api.Datum;
import org.branchgraph.api.Link;

/**
 * A row of a rule's query, as a text that tells it from others. Entities and links count by their
 * names, so one that was broken already may be edited. Other values are equal where {@code =} says
 * so, except that a list which the query has collected has no order.
 */
final class ResultRow {
  static final int BYTES_PER_HASH = 150;

  private final List<String> columns;
  private final Map<String, Integer> unordered;
  private final List<Datum> values = new ArrayList<>();

  /** With one form for all numbers that are equal. */
  private final String canonical;

  private String id = "";

  /** Takes a value for each column from the data. */
  ResultRow(Iterator<Datum> data, List<String> columns, Map<String, Integer> unordered) {
    this.columns = columns;
    this.unordered = unordered;
    canonical = row(Iterators.transform(data, this::noted));
  }

  private Datum noted(Datum datum) {
    values.add(datum);
    double real = datum.getReal();
    return datum.hasReal() && real < 0x1p63 && real == (double) (long) real
        ? Datum.newBuilder().setInteger((long) real).build()
        : datum;
  }

  private String row(Iterator<Datum> data) {
    StringJoiner row = new StringJoiner(", ");
    columns.forEach(column -> row.add(take(data, unordered.getOrDefault(column, 0))));
    return row.toString();
  }

  /** That of its first entity, or of its first link's source; empty if it has neither. */
  String id() {
    return id;
  }

  String text() {
    return row(values.iterator());
  }

  HashCode hash() {
    return Hashing.sha256().hashString(canonical, UTF_8);
  }

  private List<String> takeSeveral(Iterator<Datum> data, int count, int unorderedLevels) {
    List<String> texts = new ArrayList<>();
    while (texts.size() < count) {
      texts.add(take(data, unorderedLevels));
    }
    return texts;
  }

  private String take(Iterator<Datum> data, int unorderedLevels) {
    Datum datum = data.next();
    return switch (datum.getKindCase()) {
      case KIND_NOT_SET -> "null";
      case FLAG -> Boolean.toString(datum.getFlag());
      case INTEGER -> Long.toString(datum.getInteger());
      case REAL -> Double.toString(datum.getReal());
      case TEXT -> quoted(datum.getText());
      case DATA -> "0x" + HexFormat.of().formatHex(datum.getData().toByteArray());
      case ENTITY -> entity(datum.getEntity().getId());
      case LINK -> link(datum.getLink());
      case PATH -> String.join(" ", takeSeveral(data, 2 * datum.getPath() + 1, 0));
      case LIST -> list(data, datum.getList(), unorderedLevels);
      case MAP -> {
        Map<String, String> map = new TreeMap<>();
        datum
            .getMap()
            .getKeysList()
            .forEach(key -> map.put(quoted(key), take(data, unorderedLevels)));
        yield map.toString();
      }
    };
  }

  private String list(Iterator<Datum> data, int size, int unorderedLevels) {
    List<String> items = takeSeveral(data, size, unorderedLevels - 1);
    return (unorderedLevels > 0 ? items.stream().sorted().toList() : items).toString();
  }

  private String entity(String name) {
    id = id.isEmpty() ? name : id;
    return "(" + quoted(name) + ")";
  }

  private String link(Link link) {
    return "%s-[%s %s]->%s"
        .formatted(
            entity(link.getSource()),
            quoted(link.getType()),
            quoted(link.getKey()),
            entity(link.getTarget()));
  }

  private static String quoted(String text) {
    return "'" + text.replace("\\", "\\\\").replace("'", "\\'") + "'";
  }
}
