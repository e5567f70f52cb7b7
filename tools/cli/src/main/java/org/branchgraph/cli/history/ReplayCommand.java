package org.branchgraph.cli.history;

import org.branchgraph.api.CommitRange;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.cli.common.BranchOption;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that make one new commit out of past ones. */
public abstract class ReplayCommand extends ClientCommand {
  @Mixin MergeOptions options;

  private int exitCode;

  abstract MergeRequest.Builder request(Database db);

  @Override
  public final void run(Database db) {
    exitCode = options.run(db, request(db).build(), "SOURCE", output);
  }

  @Override
  public final int exitCode() {
    return exitCode;
  }

  static CommitRange range(Branch branch, String text) {
    String[] ends = text.split("\\.\\.", 2);
    long first = branch.stampOf(ends[0]);
    return ends.length == 1
        ? CommitRange.newBuilder().setFirst(first).setLast(first).build()
        : CommitRange.newBuilder().setAfter(first).setLast(branch.stampOf(ends[1])).build();
  }

  @Command(
      name = "revert",
      description = "Undo commits by a new one, and keep what came after them.")
  public static final class Revert extends ReplayCommand {
    @Parameters(
        paramLabel = "STAMP|A..B",
        description = "One commit, or those after A and up to B, which are stamps, tags or times.")
    private String commits;

    @Option(
        names = "--all",
        description = "Undo the whole range, also what others may have committed during an import.")
    private boolean all;

    @Mixin private BranchOption branch;

    @Override
    MergeRequest.Builder request(Database db) {
      Branch target = branch.in(db);
      return options
          .request(target.name(), target.name())
          .setSource(target.ref())
          .setRevert(range(target, commits))
          .setRevertAll(all);
    }
  }

  @Command(name = "reset", description = "Give a branch an earlier state again, by a new commit.")
  public static final class Reset extends ReplayCommand {
    @Option(
        names = "--to",
        required = true,
        paramLabel = "WHEN",
        description = "A stamp, a tag, or an ISO 8601 time with a zone.")
    private String when;

    @Mixin private BranchOption branch;

    @Override
    MergeRequest.Builder request(Database db) {
      Branch target = branch.in(db);
      return options
          .request(target.name(), target.name())
          .setSource(target.ref())
          .setResetTo(target.stampOf(when));
    }
  }

  @Command(name = "cherry-pick", description = "Apply commits of one branch to another, as one.")
  public static final class CherryPick extends ReplayCommand {
    @Parameters(
        paramLabel = "B@STAMP",
        description = "A branch and one commit, or as B@A..Z those after A and up to Z.")
    private String commits;

    @Option(
        names = "--into",
        required = true,
        paramLabel = "C",
        description = "The branch to change.")
    private String target;

    @Override
    public void checkOptions() {
      if (commits.indexOf('@') < 1) {
        throw new Failure("name the commit as BRANCH@STAMP; `branchgraph log` lists the stamps");
      }
    }

    @Override
    MergeRequest.Builder request(Database db) {
      String[] parts = commits.split("@", 2);
      Branch source = db.branch(parts[0]);
      return options
          .request(source.name(), target)
          .setSource(source.ref())
          .setPick(range(source, parts[1]));
    }
  }
}
