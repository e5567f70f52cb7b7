package org.branchgraph.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.files.Exporter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "export", description = "Write a snapshot as entities.jsonl and links.jsonl.")
final class ExportCommand implements Callable<Integer> {
  @Option(names = "--out", required = true, paramLabel = "DIR", description = "The folder.")
  private Path dir;

  @Mixin private BranchOption branch;
  @Mixin private AtOption at;
  @Mixin private ClientOptions client;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (Database db = client.connectForBulk()) {
      Branch source = branch.in(db);
      Exporter.Result result = Exporter.run(source, at.stampOn(source), dir, output::progress);
      output.result(
          result,
          String.format(
              Locale.ROOT,
              "Exported %s and %s at stamp %d to %s.",
              Words.entities(result.entities()),
              Words.count(result.links(), "link"),
              result.stamp(),
              dir));
    }
    return 0;
  }
}
