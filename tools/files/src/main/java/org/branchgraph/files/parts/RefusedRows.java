package org.branchgraph.files.parts;

import static org.branchgraph.files.values.BadValue.quote;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.LoadRefusal;
import org.branchgraph.client.Link;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.ImportOptions.Missing;
import org.branchgraph.files.plan.Edits;
import org.branchgraph.files.read.InputFile;
import org.branchgraph.files.rows.JoinedEnds;

/** Finds the file and line of the row for which the cluster has undone the parts' load. */
final class RefusedRows {
  private final LoadRefusal refusal;
  private final ImportOptions options;
  private final PartSteps steps;
  private final Set<String> missing;

  /** Of the ids that a missing end may be a list of, those that some file has. */
  private final Set<String> listed = new HashSet<>();

  RefusedRows(LoadRefusal refusal, ImportOptions options, PartSteps steps) {
    this.refusal = refusal;
    this.options = options;
    this.steps = steps;
    missing = Set.copyOf(refusal.getMissingIdsList());
  }

  /** Throws if this part has such a row. All parts must call it. */
  void blame(PartLoad.Sources files) {
    if (missing.isEmpty() && !refusal.hasRepeatedLink() && refusal.getRepeatedId().isEmpty()) {
      return;
    }
    Set<String> pieces = new HashSet<>();
    missing.stream().map(JoinedEnds::parts).filter(ids -> ids.size() > 1).forEach(pieces::addAll);
    if (options.endSeparator == null && !pieces.isEmpty()) {
      steps.finish("search for listed ends", () -> announce(pieces, files));
      pieces.stream().filter(id -> steps.ledger().has(markOf(id))).forEach(listed::add);
    }
    files.forEach("files searched for the refused row", this::blame);
  }

  private long announce(Set<String> ids, PartLoad.Sources files) {
    files.forEach(
        "files searched for ids",
        source ->
            source
                .rows()
                .read(
                    new LoneFile.Rows(
                        (entity, _) -> {
                          if (ids.contains(entity.id())) {
                            steps.ledger().propose(markOf(entity.id()), "true");
                          }
                        },
                        (_, _) -> {},
                        _ -> {})));
    return 0;
  }

  private static String markOf(String id) {
    return "has id/" + PartImporter.hash(id);
  }

  private void blame(PartLoad.Source source) {
    InputFile file = source.file();
    source
        .rows()
        .read(
            new LoneFile.Rows(
                (entity, line) -> {
                  if (entity.id().equals(refusal.getRepeatedId())) {
                    throw file.error(line, FileLoader.secondRow(entity.id()));
                  }
                },
                (link, line) -> blame(file, link, line),
                _ -> {}));
  }

  private void blame(InputFile file, Link link, long line) {
    for (String end : List.of(link.source(), link.target())) {
      if (missing.contains(end) && JoinedEnds.isList(end, listed::contains)) {
        throw file.error(line, JoinedEnds.advice(end));
      } else if (missing.contains(end) && options.missing != Missing.SKIP) {
        throw file.error(line, FileLoader.missingEnd(end));
      }
    }
    if (refusal.hasRepeatedLink()
        && refusal
            .getRepeatedLink()
            .equals(Edits.encode(link).toBuilder().clearProps().clearOrigins().build())) {
      throw file.error(
          line,
          "the link from %s to %s is listed twice; give parallel links keys of their own, or import without --part"
              .formatted(quote(link.source()), quote(link.target())));
    }
  }
}
