package org.branchgraph.cli.cluster;

import org.branchgraph.client.Config;
import org.branchgraph.server.Address;

/** Tells the user where the web console is. */
final class ConsoleAddress {
  private ConsoleAddress() {}

  static String line(String clientAddress, Config config) {
    String url = Address.parse(clientAddress).forBrowsers();
    return "Console: %s (sign in with the token in client.json)"
        .formatted(config.ca().isEmpty() ? url : url.replace("http:", "https:"));
  }
}
