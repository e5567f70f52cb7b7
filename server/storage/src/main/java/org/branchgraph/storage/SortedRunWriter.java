package org.branchgraph.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes a sorted run as {@link SortedTable}s of about one size. */
final class SortedRunWriter extends SeriesWriter<SortedTableWriter> {
  private final long tableBytes;

  SortedRunWriter(FileSeries series, long tableBytes) {
    super(series);
    this.tableBytes = tableBytes;
  }

  /** A deletion has no value. Returns the size of the present table. */
  long add(byte[] key, byte @Nullable [] value) throws IOException {
    SortedTableWriter table = fileFor(key);
    table.add(key, value);
    return table.bytes();
  }

  @Override
  SortedTableWriter begin(TableFolder.Output output) {
    return new SortedTableWriter(output);
  }

  @Override
  boolean endsBetween(SortedTableWriter table, byte[] last, byte[] next) {
    return table.bytes() >= tableBytes;
  }

  @Override
  long complete(SortedTableWriter table) throws IOException {
    table.finish();
    return table.bytes();
  }
}
