package org.branchgraph.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.files.Exporter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "export", description = "Write a snapshot as entities.jsonl and links.jsonl.")
final class ExportCommand extends BulkCommand {
  @Option(names = "--out", required = true, paramLabel = "DIR", description = "The folder.")
  private Path dir;

  @Mixin private BranchOption branch;
  @Mixin private AtOption at;

  @Override
  void run(Database db) throws IOException {
    Branch source = branch.in(db);
    Exporter.Result result = Exporter.run(source, at.stampOn(source), dir, output::progress);
    output.result(
        result,
        String.format(
            Locale.ROOT,
            "Exported %s and %s at stamp %s to %s.",
            Words.entities(result.entities()),
            Words.count(result.links(), "link"),
            result.stamp(),
            dir));
  }
}
