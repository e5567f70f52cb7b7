package org.branchgraph.cli.graph;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.cli.common.BranchOption;
import org.branchgraph.cli.common.BulkCommand;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.common.MessageOption;
import org.branchgraph.cli.print.Words;
import org.branchgraph.client.Database;
import org.branchgraph.files.Keeper;
import org.branchgraph.files.Keeper.Scope;
import org.branchgraph.files.Keeper.Selection;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands {@code keep} and {@code release}, which choose their entities in the same ways. */
public abstract class KeepCommand extends BulkCommand {
  @Command(name = "keep", description = "Keep entities from collection, whatever links to them.")
  public static final class Keep extends KeepCommand {
    private record Document(long kept) {}

    @Override
    public void run(Database db) {
      long changed = change(db, true);
      output.result(new Document(changed), "Kept " + Words.entities(changed) + " more.");
    }
  }

  @Command(name = "release", description = "Let kept entities be collected once unreachable.")
  public static final class Release extends KeepCommand {
    private record Document(long released) {}

    @Override
    public void run(Database db) {
      long changed = change(db, false);
      output.result(new Document(changed), "Released " + Words.entities(changed) + ".");
    }
  }

  @Parameters(paramLabel = "ID", description = "These entities.")
  private List<String> ids = new ArrayList<>();

  @Option(
      names = "--reached-from",
      paramLabel = "ID",
      description = "This entity and all that it reaches. May repeat.")
  private List<String> reachedFrom = new ArrayList<>();

  @Option(
      names = "--connected-to",
      paramLabel = "ID",
      description =
          "This entity and all that links join to it in either direction, except by way of root."
              + " May repeat.")
  private List<String> connectedTo = new ArrayList<>();

  @Option(names = "--all", description = "Every entity of the branch.")
  private boolean all;

  @Option(
      names = "--type",
      paramLabel = "TYPE",
      description = "Only entities of this type; by itself, all of them.")
  private @Nullable String type;

  @Mixin private BranchOption branch;
  @Mixin private MessageOption message;

  @Override
  public final void checkOptions() {
    selection();
  }

  final long change(Database db, boolean kept) {
    return Keeper.run(message.on(branch.in(db)), selection(), kept, output::progress);
  }

  private Selection selection() {
    List<Selection> given =
        Stream.of(
                new Selection(Scope.NAMED, ids, type),
                new Selection(Scope.REACHED, reachedFrom, type),
                new Selection(Scope.CONNECTED, connectedTo, type))
            .filter(selection -> !selection.ids().isEmpty())
            .toList();
    if (given.isEmpty() && (all || type != null)) {
      return new Selection(Scope.ALL, List.of(), type);
    } else if (given.size() != 1 || all) {
      throw new Failure(
          "choose the entities in one way: by ids, --reached-from, --connected-to, --type or --all");
    }
    return given.getFirst();
  }
}
