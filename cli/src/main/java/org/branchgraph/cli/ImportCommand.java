package org.branchgraph.cli;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.branchgraph.client.Database;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.Importer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "import",
    sortOptions = false,
    description = {
      "Load entities and links from CSV, TSV, JSON Lines or Parquet.",
      "Columns are id,type and source,type,target[,key], or Neo4j's or Neptune's; the others become"
          + " props. Nothing is written if a row is bad. After a crash, run it again to resume."
    })
final class ImportCommand extends BulkCommand {
  private final ImportOptions options = new ImportOptions();

  @Mixin private BranchOption branch;

  @Option(names = "--entities", paramLabel = "FILE", description = "Entities. Repeats.")
  void entities(List<Path> files) {
    options.entities = files;
  }

  @Option(names = "--links", paramLabel = "FILE", description = "Links. Repeats.")
  void links(List<Path> files) {
    options.links = files;
  }

  @Option(names = "--id-column", paramLabel = "NAME", description = "Default: id.")
  void idColumn(String name) {
    options.idColumn = name;
  }

  @Option(names = "--source-column", paramLabel = "NAME", description = "Default: source.")
  void sourceColumn(String name) {
    options.sourceColumn = name;
  }

  @Option(names = "--target-column", paramLabel = "NAME", description = "Default: target.")
  void targetColumn(String name) {
    options.targetColumn = name;
  }

  @Option(names = "--no-header", description = "The columns have no names, and are 1, 2, ...")
  void noHeader(boolean absent) {
    options.header = !absent;
  }

  @Option(
      names = "--prop-case",
      paramLabel = "auto|keep|lower",
      description =
          "How a header names props. Default: as it is spelled, but in lower case if all of it is capitalized, unlike the id or source column that was asked for.")
  void propCase(ImportOptions.PropCase propCase) {
    options.propCase = propCase;
  }

  @Option(names = "--type", paramLabel = "TYPE", description = "For entities that name none.")
  void type(String type) {
    options.type = type;
  }

  @Option(
      names = "--link-type",
      paramLabel = "TYPE",
      description = "For links that name none. Default: link.")
  void linkType(String type) {
    options.linkType = type;
  }

  @Option(
      names = "--null",
      paramLabel = "VALUE",
      description = "Means nothing: a link to it is no link. Repeats.")
  void nulls(List<String> values) {
    options.nulls = values;
  }

  @Option(
      names = "--missing",
      paramLabel = "refuse|skip|create",
      description = "For links to unknown entities. Default: refuse.")
  void missing(ImportOptions.Missing missing) {
    options.missing = missing;
  }

  @Option(
      names = "--no-attach",
      description = "Add no links from root. What it does not reach is collected.")
  void noAttach(boolean unattached) {
    options.attach = !unattached;
  }

  @Option(
      names = "--delimiter",
      paramLabel = "CHAR",
      description = "One character, or 'tab'. Default: whichever fits.")
  void delimiter(String text) {
    String delimiter = text.equals("tab") || text.equals("\\t") ? "\t" : text;
    if (!delimiter.matches("[^\"\r\n]") || delimiter.length() > 1) {
      throw new Failure("--delimiter takes one character other than a quote, or 'tab'");
    }
    options.delimiter = delimiter.charAt(0);
  }

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Such as windows-1252 or UTF-16. Default: UTF-8.")
  void encoding(Charset encoding) {
    options.encoding = encoding;
  }

  @Option(names = "--decimal-comma", description = "Read 1,234 as a little over one.")
  void decimalComma(boolean decimalComma) {
    options.decimalComma = decimalComma;
  }

  @Option(
      names = "--text-column",
      paramLabel = "NAME",
      description = "Keep a CSV column as text. Repeats.")
  void textColumns(List<String> names) {
    options.textColumns = names;
  }

  @Override
  void checkOptions() {
    if (options.entities.isEmpty() && options.links.isEmpty()) {
      throw new Failure("nothing to import; pass --entities FILE, --links FILE, or both");
    }
    Limits.checkName("type", options.type);
    Limits.checkName("link type", options.linkType);
  }

  @Override
  void run(Database db) throws IOException {
    Importer.Result result =
        Importer.run(
            db,
            branch.in(db),
            options,
            LastCluster.stateDir().resolve("imports"),
            output::progress);
    output.result(
        result,
        String.format(
            Locale.ROOT,
            "Imported %s and %s, and attached %,d to root.%s",
            Words.entities(result.entities()),
            Words.count(result.links(), "link"),
            result.attached(),
            result.skipped() == 0
                ? ""
                : " Skipped " + Words.count(result.skipped(), "link") + "."));
  }
}
