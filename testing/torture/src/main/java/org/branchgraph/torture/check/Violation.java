package org.branchgraph.torture.check;

/** A broken promise, with the evidence. */
public record Violation(Promise promise, String evidence) {
  @Override
  public String toString() {
    return promise + ": " + evidence;
  }
}
