package org.branchgraph.core.merge.rules;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.branchgraph.api.Datum;
import org.branchgraph.api.Link;

/**
 * A row of a rule's query, as a text that tells it from others. Entities and links count by their
 * names, so one that was broken already may be edited. The order within a list does not count.
 */
final class ResultRow {
  static final int BYTES_PER_HASH = 150;

  private final String text;
  private String id = "";

  /** Takes so many values from the data. */
  ResultRow(Iterator<Datum> data, int columns) {
    text = String.join(", ", take(data, columns));
  }

  /** That of its first entity, or of its first link's source; empty if it has neither. */
  String id() {
    return id;
  }

  String text() {
    return text;
  }

  HashCode hash() {
    return Hashing.sha256().hashString(text, UTF_8);
  }

  private List<String> take(Iterator<Datum> data, int count) {
    List<String> texts = new ArrayList<>();
    while (texts.size() < count) {
      texts.add(take(data));
    }
    return texts;
  }

  private String take(Iterator<Datum> data) {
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
      case PATH -> String.join(" ", take(data, 2 * datum.getPath() + 1));
      case LIST -> take(data, datum.getList()).stream().sorted().toList().toString();
      case MAP -> {
        Map<String, String> map = new TreeMap<>();
        datum.getMap().getKeysList().forEach(key -> map.put(quoted(key), take(data)));
        yield map.toString();
      }
    };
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
