package org.branchgraph.cli.branch;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.cli.common.AtOption;
import org.branchgraph.cli.common.BranchOption;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.print.TextTable;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code tag} commands. */
@Command(
    name = "tag",
    description = "Name a branch's state, and keep it past retention.",
    subcommands = {TagCommand.Create.class, TagCommand.ListAll.class, TagCommand.Delete.class})
public final class TagCommand {
  record Row(String name, long stamp) {}

  @Command(name = "create", description = "Tag a branch as it is now, or as it was.")
  static final class Create extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The tag.")
    private String name;

    @Mixin private BranchOption branch;
    @Mixin private AtOption at;

    @Override
    public void run(Database db) {
      Branch tagged = branch.in(db);
      long stamp = at.givenOn(tagged);
      if (stamp == 0) {
        stamp = tagged.tag(name);
      } else {
        tagged.tag(name, stamp);
      }
      output.result(
          new Row(name, stamp), "%s@%s is stamp %s.".formatted(tagged.name(), name, stamp));
    }
  }

  @Command(name = "list", description = "List a branch's tags.")
  static final class ListAll extends ClientCommand {
    @Mixin private BranchOption branch;

    @Override
    public void run(Database db) {
      List<Row> rows = new ArrayList<>();
      branch.in(db).tags().forEach((name, stamp) -> rows.add(new Row(name, stamp)));
      var table = new TextTable("TAG", "STAMP");
      rows.forEach(row -> table.row(row.name(), row.stamp()));
      output.result(Map.of("tags", rows), table.toString());
    }
  }

  @Command(name = "delete", description = "Delete a tag. Its state then expires like any other.")
  static final class Delete extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The tag.")
    private String name;

    @Mixin private BranchOption branch;

    @Override
    public void run(Database db) {
      branch.in(db).deleteTag(name);
      output.result(Map.of("deleted", name), "Deleted the tag " + name + ".");
    }
  }
}
