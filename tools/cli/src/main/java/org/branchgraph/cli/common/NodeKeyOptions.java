package org.branchgraph.cli.common;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.server.Address;
import org.branchgraph.server.Credentials;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code @Mixin} of the commands that must work while no node accepts a token. */
public final class NodeKeyOptions {
  @Option(
      names = "--node-key",
      paramLabel = "FILE",
      description =
          "A host's node-key.pem, in place of the token. For nodes that have booted, and have not heard"
              + " the catalog since.")
  private @Nullable Path key;

  @Option(
      names = "--via",
      paramLabel = "ADDRESS",
      description = "Ask this node, such as one on the host of --node-key. Default: any.")
  private @Nullable String via;

  public Database connect(ClientOptions client) throws IOException {
    Config config = client.load(client.configFile());
    if (key != null) {
      config = config.withToken(Credentials.nodeToken(key));
    }
    return Database.connect(
        via == null ? config : config.withNodes(List.of(Address.parse(via).forClients())));
  }
}
