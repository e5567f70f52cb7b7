package org.branchgraph.files;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** An input file that has been looked over, and is ready to be read. */
interface Table {
  /** The columns whose type follows from their cells, by name, in groups that belong together. */
  default List<Map<String, Survey>> surveys() {
    return List.of();
  }

  /** Hands over the rows, and notes on how the file was understood. */
  void read(Surveys all, Consumer<Row> rows, Consumer<String> notes) throws IOException;
}
