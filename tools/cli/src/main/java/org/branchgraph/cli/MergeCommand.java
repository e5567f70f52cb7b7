package org.branchgraph.cli;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Callable;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeProgress;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.client.Database;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "merge", description = "Merge a branch's changes into another, in one commit.")
final class MergeCommand implements Callable<Integer> {
  private record Conflict(
      String kind, String id, String name, String base, String source, String target) {}

  private record Document(
      @Nullable Long stamp,
      List<Conflict> conflicts,
      long conflictCount,
      long entities,
      long links) {}

  @Parameters(paramLabel = "B", description = "The branch whose changes are taken.")
  private String source;

  @Option(
      names = "--into",
      required = true,
      paramLabel = "C",
      description = "The branch to change.")
  private String target;

  @Option(
      names = "--prefer",
      paramLabel = "SIDE",
      description = "Who wins conflicts: source, target, or either branch's name.")
  private @Nullable String prefer;

  @Option(names = "--dry-run", description = "Report what would happen, and change nothing.")
  private boolean dryRun;

  @Option(
      names = "--from-fork-point",
      description = "Take the fork point as the base, if the true one is refused.")
  private boolean fromForkPoint;

  @Option(
      names = "--allow-unrelated",
      description =
          "Take an empty base if the two have no common history, or none that can be shown.")
  private boolean allowUnrelated;

  @Mixin private SelectionOptions only;
  @Mixin private ClientOptions client;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    MergeRequest request =
        MergeRequest.newBuilder()
            .setSource(source)
            .setTarget(target)
            .setPrefer(side())
            .setDryRun(dryRun)
            .setOnly(only.selection())
            .setFromForkPoint(fromForkPoint)
            .setAllowUnrelated(allowUnrelated)
            .setRequestId(new SecureRandom().nextLong())
            .build();
    try (Database db = client.connect()) {
      MergeResult result = db.merge(request, this::show);
      boolean stopped = result.getConflictCount() > 0 && prefer == null;
      List<Conflict> conflicts =
          result.getConflictsList().stream().map(MergeCommand::conflict).toList();
      output.result(
          new Document(
              result.getStamp() == 0 ? null : result.getStamp(),
              conflicts,
              result.getConflictCount(),
              result.getEntities(),
              result.getLinks()),
          table(conflicts) + summary(result, stopped));
      return stopped ? 1 : 0;
    }
  }

  private void show(MergeProgress progress) {
    int percent = (int) (100 * progress.getShare());
    output.progress(
        switch (progress.getPhase()) {
          case COMPARING -> "comparing: " + percent + "%";
          case WRITING -> "writing to " + target + ": " + percent + "%";
          case WAITING, UNRECOGNIZED -> "waiting for its turn";
        });
  }

  private MergeRequest.Side side() {
    if (prefer == null) {
      return MergeRequest.Side.NEITHER;
    } else if (prefer.equals(source) || (prefer.equals("source") && !prefer.equals(target))) {
      return MergeRequest.Side.SOURCE;
    } else if (prefer.equals(target) || prefer.equals("target")) {
      return MergeRequest.Side.TARGET;
    }
    throw new UsageException(
        "--prefer is '%s'; give source, target, '%s' or '%s'".formatted(prefer, source, target));
  }

  private String table(List<Conflict> conflicts) {
    TextTable table = new TextTable("CONFLICT", "ENTITY", "NAME", "BASE", source, target);
    conflicts.forEach(
        each ->
            table.row(
                each.kind(), each.id(), each.name(), each.base(), each.source(), each.target()));
    return conflicts.isEmpty() ? "" : table.toString();
  }

  private String summary(MergeResult result, boolean stopped) {
    if (stopped) {
      return "Conflicts: %s. Nothing was changed; settle them, or pass --prefer source|target."
          .formatted(result.getConflictCount());
    }
    return "%s %s and %s of %s%s."
        .formatted(
            dryRun ? "Would change" : "Changed",
            Words.entities(result.getEntities()),
            Words.count(result.getLinks(), "link"),
            target,
            dryRun ? "" : " at stamp " + result.getStamp());
  }

  private static Conflict conflict(MergeConflict each) {
    return new Conflict(
        each.getKind(),
        each.getId(),
        each.getName(),
        each.getBase(),
        each.getSource(),
        each.getTarget());
  }
}
