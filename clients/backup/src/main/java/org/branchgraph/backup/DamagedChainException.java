package org.branchgraph.backup;

/** The last chain would not restore, so the older ones were not removed. */
public final class DamagedChainException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  DamagedChainException(String problem) {
    super("the last chain does not restore, since " + problem);
  }
}
