package org.branchgraph.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.branchgraph.client.Database;
import picocli.CommandLine.Mixin;

/** A short command that makes a call or two, and prints the result. */
abstract class ClientCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin private ClientOptions client;

  abstract void run(Database db) throws IOException;

  @Override
  public final Integer call() throws IOException {
    try (Database db = client.connect()) {
      run(db);
    }
    return 0;
  }
}
