package org.branchgraph.api;

/** Names that mirrors go under, which both ends of a sync must agree on. */
public final class Origins {
  /** Where backups are loaded. These mirrors keep every snapshot until they are restored. */
  public static final String RESTORING = "restoring";

  private Origins() {}
}
