package org.branchgraph.cli.history;

import java.util.List;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeResult;
import org.branchgraph.cli.print.TextTable;
import org.branchgraph.cli.print.Words;
import org.jspecify.annotations.Nullable;

/** What a merge of any kind did, as a document and for people. */
record MergeReport(
    @Nullable Long stamp, List<Conflict> conflicts, long conflictCount, long entities, long links) {
  record Conflict(String kind, String id, String name, String base, String source, String target) {
    static Conflict of(MergeConflict each) {
      return new Conflict(
          each.getKind(),
          each.getId(),
          each.getName(),
          each.getBase(),
          each.getSource(),
          each.getTarget());
    }
  }

  static MergeReport of(MergeResult result) {
    return new MergeReport(
        result.getStamp() == 0 ? null : result.getStamp(),
        result.getConflictsList().stream().map(Conflict::of).toList(),
        result.getConflictCount(),
        result.getEntities(),
        result.getLinks());
  }

  /** The two names head the columns of the conflicts. */
  String text(String source, String target, MergeOptions options) {
    TextTable table = new TextTable("CONFLICT", "ENTITY", "NAME", "BASE", source, target);
    conflicts.forEach(
        each ->
            table.row(
                each.kind(), each.id(), each.name(), each.base(), each.source(), each.target()));
    return (conflicts.isEmpty() ? "" : table.toString()) + summary(target, options);
  }

  boolean isStopped(MergeOptions options) {
    return conflictCount > 0 && (options.prefer == null || breaksRule());
  }

  private boolean breaksRule() {
    return conflicts.stream().anyMatch(each -> each.kind().equals("rule"));
  }

  private String summary(String target, MergeOptions options) {
    if (breaksRule()) {
      return "Nothing was changed, since the result would not pass the rules of %s; mend the source."
          .formatted(target);
    } else if (isStopped(options)) {
      return "Conflicts: %s. Nothing was changed; settle them, or pass --prefer source|target."
          .formatted(conflictCount);
    }
    return "%s %s and %s of %s%s."
        .formatted(
            options.dryRun ? "Would change" : "Changed",
            Words.entities(entities),
            Words.count(links, "link"),
            target,
            options.dryRun ? "" : " at stamp " + stamp);
  }
}
