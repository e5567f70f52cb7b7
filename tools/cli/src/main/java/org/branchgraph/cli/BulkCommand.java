package org.branchgraph.cli;

import java.io.IOException;
import org.branchgraph.client.Database;

/** A command that moves or reads much, and so connects to every lane of the nodes. */
abstract class BulkCommand extends ClientCommand {
  @Override
  final Database connect(ClientOptions client) throws IOException {
    return client.connectForBulk();
  }
}
