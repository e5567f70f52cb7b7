package org.branchgraph.cli.history;

import java.security.SecureRandom;
import org.branchgraph.api.MergeProgress;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.cli.common.MessageOption;
import org.branchgraph.cli.common.UsageException;
import org.branchgraph.cli.print.Output;
import org.branchgraph.client.Database;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code @Mixin} of commands that are merges of some kind. */
final class MergeOptions {
  @Option(
      names = "--prefer",
      paramLabel = "SIDE",
      description =
          "Who wins conflicts: source, which is what is being applied, or target. Of two branches, either's name will do.")
  @Nullable String prefer;

  @Option(names = "--dry-run", description = "Report what would happen, and change nothing.")
  boolean dryRun;

  @Mixin private MessageOption message;

  /** Takes the branches' names. */
  MergeRequest.Builder request(String source, String target) {
    return MergeRequest.newBuilder()
        .setSource(source)
        .setTarget(target)
        .setPrefer(source.equals(target) ? side("source", "target") : side(source, target))
        .setDryRun(dryRun)
        .setMessage(message.text)
        .setRequestId(new SecureRandom().nextLong());
  }

  /** Sees the merge through and prints its result. Returns the exit code. */
  int run(Database db, MergeRequest request, String sourceTitle, Output output) {
    MergeReport report =
        MergeReport.of(
            db.merge(request, progress -> output.progress(text(progress, request.getTarget()))));
    output.result(report, report.text(sourceTitle, request.getTarget(), this));
    return report.isStopped(this) ? 1 : 0;
  }

  private static String text(MergeProgress progress, String target) {
    int percent = (int) (100 * progress.getShare());
    return switch (progress.getPhase()) {
      case COMPARING -> "comparing: " + percent + "%";
      case WRITING -> "writing to " + target + ": " + percent + "%";
      case WAITING, UNRECOGNIZED -> "waiting for its turn";
    };
  }

  private MergeRequest.Side side(String source, String target) {
    if (prefer == null) {
      return MergeRequest.Side.NEITHER;
    } else if (prefer.equals(source) || (prefer.equals("source") && !prefer.equals(target))) {
      return MergeRequest.Side.SOURCE;
    } else if (prefer.equals(target) || prefer.equals("target")) {
      return MergeRequest.Side.TARGET;
    }
    throw new UsageException(
        "--prefer is '%s'; give source".formatted(prefer)
            + (source.equals("source")
                ? " or target"
                : ", target, '%s' or '%s'".formatted(source, target)));
  }
}
