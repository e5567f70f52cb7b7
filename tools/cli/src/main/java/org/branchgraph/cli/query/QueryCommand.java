package org.branchgraph.cli.query;

import com.google.common.base.Enums;
import com.google.common.collect.Iterators;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.ClientOptions;
import org.branchgraph.cli.common.UsageException;
import org.branchgraph.cli.print.Output;
import org.branchgraph.cli.print.Printable;
import org.branchgraph.cli.print.Words;
import org.branchgraph.client.Database;
import org.branchgraph.client.QueryResult;
import org.branchgraph.files.export.ResultFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "query", description = "Run a Cypher query as one transaction.")
public final class QueryCommand extends ClientCommand {
  @Parameters(paramLabel = "TEXT")
  private String text;

  @Mixin private QueryOptions options;

  @Option(
      names = "--format",
      description = "csv or parquet. Default: by the name of --out, or else a table.")
  private @Nullable Format format;

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "Write the result there. It appears only once it is whole.")
  private @Nullable Path file;

  /** Of a result that other programs read. */
  enum Format {
    CSV,
    PARQUET
  }

  private record Written(List<String> columns, long rowCount, String file) {}

  @Override
  public void checkOptions() {
    options.parameters();
    if (file != null && format == null) {
      String ending = MoreFiles.getFileExtension(file).toUpperCase(Locale.ROOT);
      format = Enums.getIfPresent(Format.class, ending).orNull();
      if (format == null) {
        throw new UsageException("--out needs --format csv or parquet, or a name that ends so");
      }
    } else if (file == null && format != null && (format == Format.PARQUET || output.isJson())) {
      throw new UsageException(
          format == Format.PARQUET
              ? "Parquet needs --out FILE"
              : "with --json, a CSV needs --out FILE");
    }
    if (file != null
        && (Files.isDirectory(file)
            || !Files.isDirectory(file.toAbsolutePath().resolveSibling("")))) {
      throw new UsageException("--out needs the name of a file in a folder that exists");
    }
  }

  @Override
  public Database connect(ClientOptions client) throws IOException {
    return client.connectFor(options);
  }

  @Override
  public void run(Database db) throws IOException {
    try (QueryResult result = options.run(db, text, options.parameters())) {
      if (format == null) {
        QueryPrinter.print(result, output);
      } else {
        write(result);
      }
    }
  }

  private void write(QueryResult result) throws IOException {
    List<String> columns = result.columns();
    if (columns.isEmpty()) {
      output.result(
          new Written(columns, 0, ""), "The query has run, and returns nothing to write.");
      return;
    }
    var warnings = new QueryWarnings(result);
    Iterator<List<?>> rows =
        Iterators.transform(result.iterator(), row -> QueryPrinter.trees(warnings.noting(row)));
    if (file == null) {
      ResultFiles.writeCsv(
          columns, rows, output.out(), Output.isTerminal() ? Printable::lines : text -> text);
    } else {
      long count =
          format == Format.CSV
              ? ResultFiles.writeCsv(columns, rows, file)
              : ResultFiles.writeParquet(columns, rows, file);
      output.result(
          new Written(columns, count, file.toString()),
          "Wrote " + Words.count(count, "row") + " to " + file + ".");
    }
    warnings.print(output);
  }
}
