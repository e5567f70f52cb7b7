package org.branchgraph.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code @Mixin} of commands that talk to a running cluster. */
public final class ClientOptions {
  private static final int BULK_STREAMS = 8;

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

  /** With several connections to each node, so that a long job reaches all its lanes. */
  Database connectForBulk() throws IOException {
    return connectForBulk(configFile());
  }

  static Database connectForBulk(Path config) {
    return Database.connect(Config.load(config).withStreams(BULK_STREAMS));
  }

  private static Path defaultConfig() throws IOException {
    String fromEnvironment = System.getenv("BRANCHGRAPH_CONFIG");
    return fromEnvironment == null || fromEnvironment.isEmpty()
        ? LastCluster.dir().resolve("client.json")
        : Path.of(fromEnvironment);
  }
}
