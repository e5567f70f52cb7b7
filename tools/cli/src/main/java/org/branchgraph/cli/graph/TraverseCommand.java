package org.branchgraph.cli.graph;

import java.util.List;
import org.branchgraph.cli.common.AtOption;
import org.branchgraph.cli.common.BranchOption;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.print.Printable;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.Traversal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "traverse", description = "List the ids that an entity reaches, nearest first.")
public final class TraverseCommand extends ClientCommand {
  private enum Direction {
    OUT,
    IN
  }

  private record Document(int count, List<String> ids) {}

  @Parameters(paramLabel = "ID")
  private String start;

  @Option(
      names = "--direction",
      paramLabel = "out|in",
      description = "With the links, or against them. Default: out.")
  private Direction direction = Direction.OUT;

  @Option(names = "--type", paramLabel = "TYPE", description = "Follow only links of this type.")
  private @Nullable String type;

  @Option(names = "--max-depth", paramLabel = "N", description = "Follow at most N links in a row.")
  private @Nullable Integer maxDepth;

  @Option(names = "--limit", paramLabel = "N", description = "Stop after N ids.")
  private @Nullable Long limit;

  @Mixin private BranchOption branch;
  @Mixin private AtOption at;

  @Override
  public void checkOptions() {
    if ((maxDepth != null && maxDepth < 0) || (limit != null && limit < 1)) {
      throw new Failure("give a --max-depth of 0 or more, and a --limit of 1 or more");
    }
  }

  @Override
  public void run(Database db) {
    Branch source = branch.in(db);
    try (Transaction tx = source.transactionAt(at.stampOn(source))) {
      if (tx.get(start).isEmpty()) {
        throw GetCommand.noSuchEntity(start, source);
      }
      if (output.isJson()) {
        List<String> ids = tx.traverse(walk()).toList();
        output.result(new Document(ids.size(), ids), "");
      } else {
        tx.traverse(walk()).forEach(id -> output.out().print(Printable.line(id) + "\n"));
      }
    }
  }

  private Traversal walk() {
    Traversal walk = direction == Direction.OUT ? Traversal.out(start) : Traversal.in(start);
    walk = type == null ? walk : walk.type(type);
    walk = maxDepth == null ? walk : walk.maxDepth(maxDepth);
    return limit == null ? walk : walk.limit(limit);
  }
}
