package org.branchgraph.files;

import static org.branchgraph.files.BadValue.quote;
import static org.branchgraph.files.Graph.ROOT;

import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.branchgraph.api.LoadRefusal;
import org.branchgraph.api.LoadState;
import org.branchgraph.client.Branch;
import org.branchgraph.files.ImportOptions.Missing;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.pump.LoadSpool;
import org.branchgraph.pump.Workers;

/** One part's rows on their way into a {@link BulkLoad}. Any thread may add files. */
final class PartLoad {
  static final int CALLS_AT_ONCE = 4;

  final LoadSpool spool;

  /** Entities that must exist though no link names them, which only commits can check. */
  final LongAdder loneEnds = new LongAdder();

  private final ImportOptions options;

  PartLoad(ImportOptions options, Scratch scratch) {
    this.options = options;
    spool = new LoadSpool(new SpoolFile(scratch));
  }

  /** Takes a file's rows. Root's is left to a commit, and only reported. */
  LoneFile.Rows sink(LoneFile file, Runnable hasRoot) {
    return new LoneFile.Rows(
        (entity, _) -> {
          if (entity.id().equals(ROOT)) {
            hasRoot.run();
          } else {
            var creation = file.writeOf(entity).edit().orElseThrow().getCreate();
            spool.add(options.attach ? creation.toBuilder().setKept(true).build() : creation);
          }
        },
        (link, _) -> spool.add(Edits.encode(link)),
        _ -> loneEnds.increment());
  }

  static LoadState send(BulkLoad load, LoadSpool spool, Progress progress) {
    progress.begin("bytes sent", spool.bytes());
    return load.send(spool, Workers.threads(CALLS_AT_ONCE), progress::add);
  }

  static void commitRoot(Branch branch, LoneFile rows) {
    try (Workspace workspace = Retry.patiently(() -> new Workspace(branch))) {
      rows.entities(
          (entity, _) -> {
            if (entity.id().equals(ROOT)) {
              workspace.commit(rows.writeOf(entity).edit().stream().toList());
            }
          });
    }
  }

  /** Throws at the first row that the refusal is about, if this file has one. */
  void blame(InputFile file, LoneFile rows, LoadRefusal refusal) {
    Set<String> missing =
        options.missing == Missing.SKIP ? Set.of() : Set.copyOf(refusal.getMissingIdsList());
    org.branchgraph.api.Link repeated = refusal.getRepeatedLink();
    rows.read(
        new LoneFile.Rows(
            (entity, line) -> {
              if (entity.id().equals(refusal.getRepeatedId())) {
                throw file.error(line, FileLoader.secondRow(entity.id()));
              }
            },
            (link, line) -> {
              for (String end : List.of(link.source(), link.target())) {
                if (missing.contains(end)) {
                  throw file.error(line, FileLoader.missingEnd(end));
                }
              }
              if (repeated.equals(
                  Edits.encode(link).toBuilder().clearProps().clearOrigins().build())) {
                throw file.error(
                    line,
                    "the link from %s to %s is listed twice; give parallel links keys of their own, or import without --part"
                        .formatted(quote(link.source()), quote(link.target())));
              }
            },
            _ -> {}));
  }
}
