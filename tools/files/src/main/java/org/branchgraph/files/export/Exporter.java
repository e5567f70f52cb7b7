package org.branchgraph.files.export;

import com.google.common.collect.Iterators;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.UnavailableException;
import org.branchgraph.files.Progress;
import org.branchgraph.pump.Workers;

/**
 * Writes one snapshot of a branch as {@code entities.jsonl} and {@code links.jsonl}, or as Parquet.
 *
 * <p>It reads through transactions that stay open to the end, so the snapshot stays whole even if
 * the export outlasts the retention.
 */
public final class Exporter {
  private static final int READERS = 8;
  static final int IDS_PER_READ = 500;
  private static final int TRIES_MAX = 3;

  /** What was written, and the stamp of the snapshot. */
  public record Result(long entities, long links, long stamp) {}

  /** Of the files. */
  public enum Format {
    JSONL(".jsonl"),
    PARQUET(".parquet");

    final String extension;

    Format(String extension) {
      this.extension = extension;
    }
  }

  private Exporter() {}

  public static Result run(
      Branch branch, long stamp, Path dir, Format format, Consumer<String> progressLines)
      throws IOException {
    var progress = new Progress(progressLines);
    for (int tries = 1; ; tries++) {
      try {
        return write(branch, stamp, dir, format, progress);
      } catch (UnavailableException e) {
        if (tries == TRIES_MAX) {
          throw e;
        }
        progress.note("starting over, because " + e.getMessage());
      }
    }
  }

  private static List<String> next(Iterator<List<String>> batches) {
    synchronized (batches) {
      return Iterators.getNext(batches, List.of());
    }
  }

  private static Result write(Branch branch, long stamp, Path dir, Format format, Progress progress)
      throws IOException {
    try (Transaction scanner = branch.transactionAt(stamp)) {
      scanner.snapshot(); // A bad stamp should leave no folder behind.
      Files.createDirectories(dir);
      try (var entities = new JsonLinesWriter(dir.resolve("entities" + format.extension));
          var links = new JsonLinesWriter(dir.resolve("links" + format.extension), true)) {
        Iterator<List<String>> batches =
            Iterators.partition(scanner.scan(null).map(Entity::id).iterator(), IDS_PER_READ);
        progress.begin("entities written", 0);
        Workers.threads(READERS)
            .forEach(
                Stream.generate(() -> branch.transactionAt(stamp)).limit(READERS).toList(),
                reader -> {
                  try (reader) {
                    reader.snapshot();
                    for (List<String> ids; !(ids = next(batches)).isEmpty(); ) {
                      reader.forEach(ids, entities::write, links::write);
                      progress.add(ids.size());
                    }
                  }
                });
        entities.finish();
        links.finish();
        entities.remark().ifPresent(progress::note);
        links.remark().ifPresent(progress::note);
        // A crash must not leave an earlier export's links beside these entities.
        Files.deleteIfExists(dir.resolve("links" + format.extension));
        return new Result(entities.publish(), links.publish(), stamp);
      }
    }
  }
}
