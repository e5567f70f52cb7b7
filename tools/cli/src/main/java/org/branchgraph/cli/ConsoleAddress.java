package org.branchgraph.cli;

import org.branchgraph.server.Address;

/** Tells the user where the web console is. */
final class ConsoleAddress {
  private ConsoleAddress() {}

  static String line(String clientAddress) {
    return "Console: %s (sign in with the token in client.json)"
        .formatted(Address.parse(clientAddress).forBrowsers());
  }
}
