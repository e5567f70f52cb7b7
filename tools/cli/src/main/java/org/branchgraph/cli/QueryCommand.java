package org.branchgraph.cli;

import java.io.IOException;
import org.branchgraph.client.Database;
import org.branchgraph.client.QueryResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "query", description = "Run a Cypher query as one transaction.")
final class QueryCommand extends ClientCommand {
  @Parameters(paramLabel = "TEXT")
  private String text;

  @Mixin private QueryOptions options;

  @Override
  void checkOptions() {
    options.parameters();
  }

  @Override
  Database connect(ClientOptions client) throws IOException {
    return client.connectFor(options);
  }

  @Override
  void run(Database db) {
    try (QueryResult result = options.run(db, text, options.parameters())) {
      QueryPrinter.print(result, output);
    }
  }
}
