package org.branchgraph.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.branchgraph.client.Database;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code @Mixin} of commands that talk to a running cluster. */
public final class ClientOptions {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "The cluster's client.json. Default: $BRANCHGRAPH_CONFIG, else that of the local cluster"
              + " last started by `up`.")
  private @Nullable Path config;

  /** Connects to the cluster; close the result. */
  public Database connect() throws IOException {
    return Database.connect(configFile());
  }

  /** Returns the client.json to use, which exists. */
  public Path configFile() throws IOException {
    Path file = config != null ? config : defaultConfig();
    if (!Files.exists(file)) {
      throw new Failure(
          file + " does not exist; start a cluster with `branchgraph up`, or pass --config FILE");
    }
    return file;
  }

  private static Path defaultConfig() throws IOException {
    String fromEnvironment = System.getenv("BRANCHGRAPH_CONFIG");
    return fromEnvironment == null || fromEnvironment.isEmpty()
        ? LastCluster.dir().resolve("client.json")
        : Path.of(fromEnvironment);
  }
}
