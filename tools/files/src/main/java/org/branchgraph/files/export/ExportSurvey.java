package org.branchgraph.files.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.collect.Iterators;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Transaction;
import org.branchgraph.files.Part;
import org.branchgraph.files.Progress;
import org.branchgraph.files.Retry;
import org.branchgraph.files.values.JsonValues;
import org.branchgraph.pump.Workers;

/**
 * Finds the columns that all parts of an export in Parquet have. Readers take one file's schema for
 * the whole folder, and only the whole snapshot can tell one that fits all.
 *
 * <p>What each range of hashes holds is saved in the export's folder. So parts that share the
 * folder share this work, and none waits for another.
 */
final class ExportSurvey {
  private static final int RANGES_AT_ONCE = 8;

  final ExportSchema entities = new ExportSchema(false);
  final ExportSchema links = new ExportSchema(true);

  private final Branch branch;
  private final long stamp;
  private final Part part;
  private final Path folder;
  private final int ranges;

  ExportSurvey(Branch branch, long stamp, Part part, Path folder) {
    this.branch = branch;
    this.stamp = stamp;
    this.part = part;
    this.folder = folder;
    ranges = Math.max(ExportFolder.PIECES, RANGES_AT_ONCE * part.count());
  }

  void run(Progress progress) throws IOException {
    Files.createDirectories(folder);
    int first = (int) ((part.number() - 1L) * ranges / part.count());
    progress.begin("ranges surveyed for their columns", ranges);
    Workers.threads(RANGES_AT_ONCE)
        .forEach(
            IntStream.range(0, ranges).mapToObj(i -> (first + i) % ranges).toList(),
            range -> {
              List<?> notes = Retry.patiently(() -> notesOn(range));
              entities.add((List<?>) notes.getFirst());
              links.add((List<?>) notes.getLast());
              progress.add(1);
            });
    entities.remark().ifPresent(progress::note);
    links.remark().ifPresent(progress::note);
  }

  private List<?> notesOn(int range) {
    Path file = folder.resolve(Integer.toString(range));
    try {
      // A crash, or a copy under way, leaves one that lacks its end.
      String line = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
      if (line.endsWith("\n") && JsonValues.parse(line) instanceof List<?> saved) {
        return saved;
      }
      List<?> notes = read(range);
      Path draft = folder.resolve("." + UUID.randomUUID());
      Files.move(Files.writeString(draft, JsonValues.format(notes) + "\n"), file, ATOMIC_MOVE);
      return notes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<?> read(int range) {
    var ofEntities = new ExportSchema(false);
    var ofLinks = new ExportSchema(true);
    try (Transaction reader = branch.transactionAt(stamp)) {
      Iterators.partition(
              reader.scan(null, range, ranges).map(Entity::id).iterator(), Exporter.IDS_PER_READ)
          .forEachRemaining(ids -> reader.forEach(ids, ofEntities::note, ofLinks::note));
    }
    return List.of(ofEntities.notes(), ofLinks.notes());
  }
}
