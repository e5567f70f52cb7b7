package org.branchgraph.cli.history;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.cli.common.AtOption;
import org.branchgraph.cli.common.BulkCommand;
import org.branchgraph.cli.common.LabelOption;
import org.branchgraph.cli.print.TextTable;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.pump.Inspector;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "digest",
    description = "Hash a branch's visible state. Equal graphs have equal digests on any cluster.")
public final class DigestCommand extends BulkCommand {
  @Option(
      names = "--branch",
      paramLabel = "B",
      description = "The branch, or a glob; may be repeated. Default: main.")
  private List<String> branches = List.of("main");

  @Mixin private LabelOption labels;
  @Mixin private AtOption at;

  @Override
  public void run(Database db) {
    Inspector inspector = db.inspector();
    Map<String, Inspector.Digest> digests = new LinkedHashMap<>();
    byStamp(db).forEach((stamp, some) -> digests.putAll(inspector.digests(some, stamp)));
    TextTable table = new TextTable("BRANCH", "DIGEST", "ENTITIES", "LINKS", "STAMP");
    digests.forEach(
        (name, each) ->
            table.row(name, each.digest(), each.entities(), each.links(), each.stamp()));
    Inspector.Digest only = branches.size() == 1 ? digests.get(branches.getFirst()) : null;
    output.result(only != null ? only : Map.of("branches", digests), table.toString());
  }

  /** Each branch has its own tags. */
  private Map<Long, List<String>> byStamp(Database db) {
    List<String> selected = labels.narrow(db, branches);
    if (!at.isGiven()) {
      return Map.of(0L, selected);
    }
    return db.inspector().snapshots(selected, 0).stream()
        .map(named -> db.branch(named.getName()))
        .collect(groupingBy(at::givenOn, LinkedHashMap::new, mapping(Branch::ref, toList())));
  }
}
