package org.branchgraph.cli.common;

import java.io.IOException;
import org.branchgraph.client.Database;

/** A command that moves or reads much, and so connects to every lane of the nodes. */
public abstract class BulkCommand extends ClientCommand {
  @Override
  public final Database connect(ClientOptions client) throws IOException {
    return client.connectForBulk();
  }
}
