package org.branchgraph.cli.graph;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.branchgraph.cli.common.BranchOption;
import org.branchgraph.cli.common.BulkCommand;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.common.MessageOption;
import org.branchgraph.cli.print.Words;
import org.branchgraph.client.Branch;
import org.branchgraph.client.BulkLoads;
import org.branchgraph.client.Database;
import org.branchgraph.client.UnavailableException;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.files.ImportOptions;
import org.branchgraph.files.ImportOptions.DecimalMark;
import org.branchgraph.files.ImportOptions.Existing;
import org.branchgraph.files.Importer;
import org.branchgraph.files.Part;
import org.branchgraph.files.Retry;
import org.branchgraph.files.parts.PartImporter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "import",
    sortOptions = false,
    description = {
      "Load entities and links from CSV, TSV, JSON Lines or Parquet.",
      "Columns are id,type and source,type,target[,key], or Neo4j's or Neptune's; the others become"
          + " props. Nothing is written if a row is bad. After a crash, run it again to resume."
    })
public final class ImportCommand extends BulkCommand {
  /** The options in which the parts of one import may differ. */
  private static final Set<String> OWN_TO_A_PART =
      Set.of("--part", "--entities", "--links", "--missing");

  private final ImportOptions options = new ImportOptions();

  private record PartDocument(@JsonUnwrapped PartImporter.Result result, long stamp) {}

  @Spec private CommandSpec spec;
  @Mixin private BranchOption branch;
  @Mixin private MessageOption message;

  @Option(
      names = "--entities",
      paramLabel = "FILE",
      description = "Entities: a file, or a folder of parts. Repeats.")
  void entities(List<Path> files) {
    options.entities = files;
  }

  @Option(names = "--links", paramLabel = "FILE", description = "Links, likewise. Repeats.")
  void links(List<Path> files) {
    options.links = files;
  }

  @Option(names = "--id-column", paramLabel = "NAME", description = "Default: id.")
  void idColumn(String name) {
    options.idColumn = name;
  }

  @Option(names = "--source-column", paramLabel = "NAME", description = "Default: source or from.")
  void sourceColumn(String name) {
    options.sourceColumn = name;
  }

  @Option(names = "--target-column", paramLabel = "NAME", description = "Default: target or to.")
  void targetColumn(String name) {
    options.targetColumn = name;
  }

  @Option(names = "--type-column", paramLabel = "NAME", description = "Default: type.")
  void typeColumn(String name) {
    options.typeColumn = name;
  }

  @Option(
      names = "--link-type-column",
      paramLabel = "NAME",
      description = "Default: type, unless that describes the entities.")
  void linkTypeColumn(String name) {
    options.linkTypeColumn = name;
  }

  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "NAME",
      description = "Names for the columns of a file without a header.")
  void columns(List<String> names) {
    options.columns = names;
  }

  @Option(
      names = "--rename",
      paramLabel = "OLD=NEW",
      description = "Give a column another name. Repeats.")
  void renames(Map<String, String> names) {
    options.renames = names;
  }

  @Option(
      names = "--ignore-column",
      paramLabel = "NAME",
      description = "Leave a column out. Repeats.")
  void ignoredColumns(List<String> names) {
    options.ignoredColumns = names;
  }

  @Option(
      names = "--link-column",
      paramLabel = "NAME",
      description =
          "In a table of both entities and links, a column that describes the link and not the entity. Repeats.")
  void linkColumns(List<String> names) {
    options.linkColumns = names;
  }

  @Option(
      names = "--replace",
      description =
          "The files correct an earlier import: remove the links of their sources that the table made and no longer lists, and the props whose cells are empty.")
  private boolean replace;

  @Option(
      names = "--replace-all",
      description =
          "The same, and the files are all there is of their types: also delete the entities of those types, and the table's links, that they do not list.")
  private boolean replaceAll;

  @Option(
      names = "--add",
      description =
          "The files add to an earlier import: keep its links. A river's row still moves its own. With --replace or --update, it keeps only the links in doubt.")
  private boolean add;

  @Option(
      names = "--update",
      description =
          "The files correct the props of the links that they list, and leave all others. A river's row still moves its own.")
  private boolean update;

  @Option(
      names = "--table",
      paramLabel = "NAME",
      description =
          "The name that the links store; an import removes only those of its own table. Default: links, or for a river such as to:COLUMN.")
  void table(String name) {
    if (name.isEmpty()) {
      throw new Failure("--table cannot be empty");
    }
    options.table = name;
  }

  @Option(
      names = "--remove-links",
      paramLabel = "FILE",
      description =
          "Of the links in doubt that a refused import has listed, remove those in this file and keep the others.")
  void removeLinks(Path file) {
    options.removeLinks = file;
  }

  @Option(
      names = "--adopt",
      description =
          "The listed links that store no table, such as those of releases before 0.4.0, are this table's.")
  void adopt(boolean adopt) {
    options.adopt = adopt;
  }

  @Option(
      names = "--retype",
      description = "A row may give another type to an entity that has one.")
  void retype(boolean retype) {
    options.retype = retype;
  }

  @Option(
      names = "--split-ends",
      paramLabel = "CHAR",
      description =
          "What parts several ends in one cell: a mark, 'space', or 'none' if each cell is one id.")
  void splitEnds(String text) {
    options.endSeparator = text.equals("space") ? " " : text.equals("none") ? "" : text;
  }

  @Option(names = "--one-header", description = "A row that looks like a second header is a row.")
  void oneHeader(boolean one) {
    options.oneHeader = one;
  }

  @Option(
      names = "--apostrophes",
      paramLabel = "keep|remove",
      description = "For those that keep a cell from being a formula, as in '-12.")
  void apostrophes(ImportOptions.Apostrophes apostrophes) {
    options.apostrophes = apostrophes;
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
      description = "Add no links from root, and keep only the rows that an export marked as kept.")
  void noAttach(boolean unattached) {
    options.attach = !unattached;
  }

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description =
          "Load this one of N shares of the files into an empty branch, while the others run too. Needs --keep-all or --no-attach.")
  private @Nullable String part;

  @Option(
      names = "--keep-all",
      description = "With --part: add no links from root, and keep every entity.")
  private boolean keepAll;

  @Option(
      names = "--delimiter",
      paramLabel = "CHAR",
      description = "One character, 'tab' or 'space'. Default: whichever fits.")
  void delimiter(String text) {
    String delimiter =
        text.equals("tab") || text.equals("\\t") ? "\t" : text.equals("space") ? " " : text;
    if (!delimiter.matches("[^\"\r\n]") || delimiter.length() > 1) {
      throw new Failure("--delimiter takes one character other than a quote, 'tab' or 'space'");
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

  @Option(
      names = "--quotes",
      paramLabel = "double|backslash|none",
      description = "How a quoted cell holds a quote, or that no cell is quoted.")
  void quotes(ImportOptions.Quotes quotes) {
    options.quotes = quotes;
  }

  @Option(
      names = "--skip-lines",
      paramLabel = "N",
      description = "The table begins after this many lines.")
  void skipLines(int count) {
    options.skipLines = count;
  }

  @Option(
      names = "--comment",
      paramLabel = "TEXT",
      description = "Leave out the lines that begin so.")
  void comment(String start) {
    options.comment = start;
  }

  @Option(
      names = "--decimal-comma",
      description = "Read 1,234 as a little over one, and 1.234 as over a thousand.")
  private boolean decimalComma;

  @Option(names = "--decimal-point", description = "The other way round.")
  private boolean decimalPoint;

  @Option(
      names = "--number-column",
      paramLabel = "NAME",
      description = "Read a column as numbers, also if they look like codes. Repeats.")
  void numberColumns(List<String> names) {
    options.numberColumns = names;
  }

  @Option(
      names = "--text-column",
      paramLabel = "NAME",
      description = "Keep a column as text. Repeats.")
  void textColumns(List<String> names) {
    options.textColumns = names;
  }

  @Option(
      names = "--abandon",
      description = "Undo what a stopped import has loaded into an empty branch, and free it.")
  private boolean abandon;

  @Override
  public void checkOptions() {
    boolean hasFiles = !options.entities.isEmpty() || !options.links.isEmpty();
    if (abandon && hasFiles) {
      throw new Failure("--abandon takes no files");
    } else if (!abandon && !hasFiles) {
      throw new Failure("nothing to import; pass --entities FILE, --links FILE, or both");
    }
    Limits.checkName("type", options.type);
    Limits.checkName("link type", Objects.requireNonNullElse(options.linkType, ""));
    replace |= replaceAll;
    Limits.checkName("table name", Objects.requireNonNullElse(options.table, ""));
    if (replace && update) {
      throw new Failure("pass only one of --replace and --update");
    }
    options.keepLinksInDoubt = add;
    if (decimalComma && decimalPoint) {
      throw new Failure("pass only one of --decimal-comma and --decimal-point");
    }
    if ((options.skipLines != null && options.skipLines < 0) || "".equals(options.comment)) {
      throw new Failure("--skip-lines cannot be negative, nor --comment empty");
    }
    if (part != null && keepAll != options.attach) {
      throw new Failure(
          "no part can tell what root does not reach, so --part attaches nothing; pass either --keep-all to keep every entity, or --no-attach to keep only those that an export marked");
    } else if (part == null && keepAll) {
      throw new Failure(
          "--keep-all goes with --part; a whole import keeps every entity by default");
    }
    options.header &= options.columns.isEmpty();
    options.existing =
        replaceAll
            ? Existing.REPLACE_ALL
            : replace
                ? Existing.REPLACE
                : update ? Existing.UPDATE : add ? Existing.ADD : Existing.ASK;
    options.decimalMark =
        decimalComma ? DecimalMark.COMMA : decimalPoint ? DecimalMark.POINT : null;
  }

  @Override
  public void run(Database db) throws IOException {
    Branch target = message.on(Retry.patiently(() -> lookUp(db)));
    if (abandon) {
      boolean undone = BulkLoads.abandon(target);
      output.result(
          Map.of("undone", undone),
          undone ? "The load is undone." : "No import is loading the branch.");
      return;
    } else if (part != null) {
      runPart(target, Part.parse(part));
      return;
    }
    options.message = message.text;
    Importer.Result result = Importer.run(target, options, output::progress);
    output.result(
        result,
        String.format(
            Locale.ROOT,
            "Imported %s and %s, and attached %,d to root.%s%s%s",
            Words.entities(result.entities()),
            Words.count(result.links(), "link"),
            result.attached(),
            result.skipped() == 0 ? "" : " Skipped " + Words.count(result.skipped(), "link") + ".",
            result.removed() == 0
                ? ""
                : " Removed " + Words.count(result.removed(), "old link") + ".",
            result.deleted() == 0 ? "" : " Deleted " + Words.entities(result.deleted()) + "."));
  }

  /**
   * A cluster that is stopped looks the same as one that is failing over, so say what is awaited.
   */
  private Branch lookUp(Database db) {
    try {
      return branch.in(db);
    } catch (UnavailableException e) {
      output.progress("waiting for the cluster: " + e.getMessage());
      throw e;
    }
  }

  private void runPart(Branch target, Part share) throws IOException {
    PartImporter.Result result =
        PartImporter.run(target, options, sharedOptions(), share, output::progress);
    output.result(
        new PartDocument(result, Retry.patiently(target::latestStamp)),
        "The import is finished. Part %s had %s and %s."
            .formatted(
                share, Words.entities(result.entities()), Words.count(result.links(), "link")));
  }

  /** Those that were given and say how to read the files, in one order. */
  private String sharedOptions() {
    return spec.commandLine().getParseResult().matchedOptionsSet().stream()
        .filter(option -> !option.inherited() && !OWN_TO_A_PART.contains(option.longestName()))
        .filter(
            option ->
                spec.mixins().values().stream()
                    .noneMatch(mixin -> mixin.options().contains(option)))
        .map(
            option ->
                option.longestName()
                    + (option.arity().max() == 0 ? "" : option.originalStringValues()))
        .sorted()
        .toList()
        .toString();
  }
}
