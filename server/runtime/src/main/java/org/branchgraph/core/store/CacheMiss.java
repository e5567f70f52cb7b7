package org.branchgraph.core.store;

/** Ends a cursor of {@link Store#scanWithoutWaiting} that might have to wait for the disk. */
public final class CacheMiss extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CacheMiss() {
    super("a read needs the disk", null, false, false);
  }
}
