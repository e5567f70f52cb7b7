package org.branchgraph.cli.graph;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.branchgraph.cli.common.AtOption;
import org.branchgraph.cli.common.BranchOption;
import org.branchgraph.cli.common.BulkCommand;
import org.branchgraph.cli.common.UsageException;
import org.branchgraph.cli.print.Words;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.files.Part;
import org.branchgraph.files.export.Exporter;
import org.branchgraph.files.export.PartExporter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = "Write a snapshot as entities.jsonl and links.jsonl, or as Parquet.")
public final class ExportCommand extends BulkCommand {
  @Option(names = "--out", required = true, paramLabel = "DIR", description = "The folder.")
  private Path dir;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description =
          "Write only this one of N parts, into the folders entities and links. Needs --at TAG. Run again, it resumes.")
  private @Nullable String part;

  @Option(names = "--format", description = "jsonl or parquet. Default: jsonl.")
  private Exporter.Format format = Exporter.Format.JSONL;

  @Mixin private BranchOption branch;
  @Mixin private AtOption at;

  @Override
  public void checkOptions() {
    super.checkOptions();
    if (dir.toString().endsWith(".parquet") && format != Exporter.Format.PARQUET) {
      throw new UsageException("--out names a folder, and Parquet needs --format parquet");
    }
  }

  @Override
  public void run(Database db) throws IOException {
    Branch source = branch.in(db);
    Exporter.Result result =
        part == null
            ? Exporter.run(source, at.stampOn(source), dir, format, output::progress)
            : PartExporter.run(
                source, at.stampOn(source), Part.parse(part), dir, format, output::progress);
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
