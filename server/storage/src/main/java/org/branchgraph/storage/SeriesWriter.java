package org.branchgraph.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes keys in ascending order to one file of a series after another. */
abstract class SeriesWriter<F extends Closeable> implements Closeable {
  private final FileSeries series;
  private final List<FileEntry> written = new ArrayList<>();
  private final List<Long> numbers = new ArrayList<>();
  private @Nullable F file;
  private byte[] firstKey = {};
  private byte[] lastKey = {};

  SeriesWriter(FileSeries series) {
    this.series = series;
  }

  abstract F begin(TableFolder.Output output);

  abstract boolean endsBetween(F current, byte[] last, byte[] next);

  /** Makes the file whole and its bytes durable, and returns how many they are. */
  abstract long complete(F current) throws IOException;

  /** The file that the key goes to. */
  final F fileFor(byte[] key) throws IOException {
    if (file != null && endsBetween(file, lastKey, key)) {
      endFile(file);
    }
    if (file == null) {
      numbers.add(series.nextNumber());
      file = begin(series.folder.create(series.pathOf(number())));
      firstKey = key;
    }
    lastKey = key;
    return file;
  }

  /** Of the present file. */
  final long number() {
    return numbers.getLast();
  }

  private void endFile(F current) throws IOException {
    Interval keys = new Interval(firstKey, Interval.after(lastKey));
    written.add(new FileEntry(number(), complete(current), keys));
    file = null;
    current.close();
  }

  /** The files' bytes are durable then, but not their names. */
  final List<FileEntry> finish() throws IOException {
    if (file != null) {
      endFile(file);
    }
    return written;
  }

  /** Keeps {@link #close} from deleting the files. */
  final void handOver() {
    numbers.clear();
  }

  @Override
  public final void close() throws IOException {
    F unfinished = file;
    file = null;
    try (unfinished) {
      while (!numbers.isEmpty()) {
        series.folder.delete(series.pathOf(numbers.removeLast()));
      }
    }
  }
}
