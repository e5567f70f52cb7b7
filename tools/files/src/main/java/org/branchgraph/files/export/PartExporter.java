package org.branchgraph.files.export;

import com.google.common.collect.Iterators;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.Snapshot;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Entity;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.client.Transaction;
import org.branchgraph.files.Part;
import org.branchgraph.files.Progress;
import org.branchgraph.files.Retry;
import org.branchgraph.files.export.Exporter.Result;
import org.branchgraph.pump.Workers;
import org.jspecify.annotations.Nullable;

/**
 * Writes one part of a snapshot: the entities in a range of hashes, with their outgoing links.
 *
 * <p>The range is cut into pieces. Each is read by one thread in a transaction of its own, and then
 * gets a mark in the {@link ExportFolder}, so a second run writes only the rest. Between the
 * transactions, a tag keeps the snapshot.
 */
public final class PartExporter {
  private static final int PIECES_AT_ONCE = 8;

  private final Branch branch;
  private final long stamp;
  private final Part part;
  private final ExportFolder folder;

  // Absent for JSON Lines.
  private @Nullable ExportedParquet entityTable;
  private @Nullable ExportedParquet linkTable;

  private PartExporter(Branch branch, long stamp, Part part, ExportFolder folder) {
    this.branch = branch;
    this.stamp = stamp;
    this.part = part;
    this.folder = folder;
  }

  /** Returns the counts of the whole part, with what earlier runs wrote of it. */
  public static Result run(
      Branch branch,
      long stamp,
      Part part,
      Path dir,
      Exporter.Format format,
      Consumer<String> progressLines)
      throws IOException {
    if (!Retry.patiently(branch::tags).containsValue(stamp)) {
      throw new InvalidArgumentException(
          "an export in parts needs a tag to keep its snapshot; make one with 'tag create', and pass it to every part with --at");
    }
    // A rebase gives the name another id, and leaves the tag where it is.
    Snapshot tagged =
        Retry.patiently(() -> branch.database().inspector().snapshots(List.of(branch.ref()), stamp))
            .get(0)
            .getSnapshot();
    var folder = new ExportFolder(dir, tagged.getBranch(), stamp, part, format);
    var exporter = new PartExporter(branch, stamp, part, folder);
    var progress = new Progress(progressLines);
    if (format == Exporter.Format.PARQUET) {
      var survey = new ExportSurvey(branch, stamp, part, folder.survey());
      survey.run(progress);
      exporter.entityTable = survey.entities.table();
      exporter.linkTable = survey.links.table();
    }
    return exporter.writeAll(progress);
  }

  private Result writeAll(Progress progress) throws IOException {
    var sum = new AtomicReference<>(ExportMark.NOTHING);
    progress.begin("pieces written", ExportFolder.PIECES);
    Workers.threads(PIECES_AT_ONCE)
        .forEach(
            IntStream.range(0, ExportFolder.PIECES).boxed().toList(),
            piece -> {
              sum.accumulateAndGet(Retry.patiently(() -> writeUnlessDone(piece)), ExportMark::plus);
              progress.add(1);
            });
    ExportMark all = Objects.requireNonNull(sum.get());
    all.writeTo(folder.doneMark());
    return new Result(all.entities(), all.links(), stamp);
  }

  private ExportMark writeUnlessDone(int piece) {
    try {
      if (ExportMark.in(folder.pieceMark(piece)) instanceof ExportMark done
          && PartialFile.isPublished(folder.entities(piece), done.entityBytes())
          && PartialFile.isPublished(folder.links(piece), done.linkBytes())) {
        return done;
      }
      Files.deleteIfExists(folder.doneMark());
      ExportMark written = write(piece);
      written.writeTo(folder.pieceMark(piece));
      return written;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ExportMark write(int piece) throws IOException {
    int range = (part.number() - 1) * ExportFolder.PIECES + piece;
    try (Transaction reader = branch.transactionAt(stamp);
        var entities = new JsonLinesWriter(folder.entities(piece), entityTable);
        var links = new JsonLinesWriter(folder.links(piece), linkTable)) {
      Stream<Entity> found = reader.scan(null, range, part.count() * ExportFolder.PIECES);
      Iterators.partition(found.map(Entity::id).iterator(), Exporter.IDS_PER_READ)
          .forEachRemaining(ids -> reader.forEach(ids, entities::write, links::write));
      var counts =
          new ExportMark(
              entities.publish(),
              links.publish(),
              Files.size(folder.entities(piece)),
              Files.size(folder.links(piece)));
      folder.syncPieces();
      return counts;
    }
  }
}
