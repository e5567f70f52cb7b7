package org.branchgraph.api;

/** What nodes say of loads, and tools must recognise. */
public final class LoadMessages {
  /** Begins a shard's refusal of a call on a branch that a load holds. */
  public static final String HELD = "an import is loading the branch";

  private LoadMessages() {}
}
