package org.branchgraph.cli.common;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.branchgraph.cli.query.QueryOptions;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code @Mixin} of commands that talk to a running cluster. */
public final class ClientOptions {
  private static final int BULK_STREAMS = 8;
  private static final Duration TIMEOUT_MAX = Duration.ofDays(24);

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "The cluster's client.json. Default: $BRANCHGRAPH_CONFIG, else that of the local cluster"
              + " last started by `up`.")
  private @Nullable Path config;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description =
          "The time for each call to the cluster, as in 30s or 5m. Default: 10s, and 1m for each"
              + " page of a query's result.")
  private @Nullable Duration timeout;

  /** Connects to the cluster; close the result. */
  public Database connect() throws IOException {
    return Database.connect(load(configFile()));
  }

  /** A short timeout is meant for the query, and not for the calls around it. */
  public Database connectFor(QueryOptions queries) throws IOException {
    Config usual = Config.load(configFile());
    if (timeout != null) {
      queries.timeout = timeout;
    }
    return timeout != null && timeout.compareTo(usual.timeout()) > 0
        ? connect()
        : Database.connect(usual);
  }

  Config load(Path file) {
    Config loaded = Config.load(file);
    return timeout == null ? loaded : loaded.withTimeout(Comparators.min(timeout, TIMEOUT_MAX));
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
  public Database connectForBulk() throws IOException {
    return connectForBulk(configFile());
  }

  Database connectForBulk(Path file) {
    return Database.connect(load(file).withStreams(BULK_STREAMS));
  }

  private static Path defaultConfig() throws IOException {
    String fromEnvironment = System.getenv("BRANCHGRAPH_CONFIG");
    return fromEnvironment == null || fromEnvironment.isEmpty()
        ? LastCluster.dir().resolve("client.json")
        : Path.of(fromEnvironment);
  }
}
