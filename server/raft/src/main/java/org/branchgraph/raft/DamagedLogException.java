package org.branchgraph.raft;

import java.io.IOException;

/** The log has lost something that it had made durable. The node must not go on from it. */
public final class DamagedLogException extends IOException {
  private static final long serialVersionUID = 1;

  public DamagedLogException(String message) {
    super(message);
  }
}
