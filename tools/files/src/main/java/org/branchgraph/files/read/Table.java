package org.branchgraph.files.read;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** An input file in one of the formats. It gives its cells as they are, as often as it is asked. */
public interface Table {
  /** Hands over the rows, and notes on how the file was understood. */
  void read(Consumer<Row> rows, Consumer<String> notes) throws IOException;

  /** Those of its header, if it has one, once it has been read. */
  default List<Column> columns() {
    return List.of();
  }

  /** Where rows differ in their fields: the titles of those that options name by number. */
  default Map<String, String> numberedFields() {
    return Map.of();
  }

  /** Semicolons are a sign of decimal commas. */
  default boolean hasSemicolons() {
    return false;
  }
}
