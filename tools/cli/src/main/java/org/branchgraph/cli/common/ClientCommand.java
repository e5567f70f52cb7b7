package org.branchgraph.cli.common;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.branchgraph.cli.print.Output;
import org.branchgraph.client.Database;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that works on a running cluster, and succeeds unless it throws. */
public abstract class ClientCommand implements Callable<Integer> {
  @Mixin public Output output;
  @Mixin private ClientOptions client;
  @Spec private CommandSpec command;

  public abstract void run(Database db) throws IOException;

  /** Refuses options that make no sense, before the cluster is looked for. */
  public void checkOptions() {}

  public Database connect(ClientOptions client) throws IOException {
    return client.connect();
  }

  public final Database connectAgain() throws IOException {
    return connect(client);
  }

  public final Database connectWithToken() throws IOException {
    return client.connect();
  }

  public final Database connectToPartner(Path config) {
    return client.connectForBulk(config);
  }

  @Override
  public final Integer call() throws IOException {
    try {
      checkOptions();
    } catch (Failure e) {
      throw new UsageException(String.valueOf(e.getMessage()));
    }
    try (Database db = connect(client);
        var _ = new LoadNotice(db, command, output)) {
      run(db);
    }
    return exitCode();
  }

  /** For a command whose result can be bad news. */
  public int exitCode() {
    return 0;
  }
}
