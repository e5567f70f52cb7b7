package org.branchgraph.core.transaction.plan;

import org.jspecify.annotations.Nullable;

/** What a plan knows of one entity that its edits name. */
final class Subject {
  final String id;

  /** Whether it must exist before the commit; null if that is not for a check to say. */
  @Nullable Boolean expected;

  /** Whether it exists after the edits so far, if they tell. */
  @Nullable Boolean exists;

  private boolean getsProps;
  private long propBytes;

  Subject(String id) {
    this.id = id;
  }

  void addPropBytes(long bytes) {
    getsProps = true;
    propBytes += bytes;
  }

  /** If it gets props, at least the bytes of its records that were written or read. */
  long propBytes() {
    return propBytes;
  }

  /** Whether it gets props although the plan has not seen those that it has. */
  boolean isSetBlindly() {
    return getsProps && expected != null && expected;
  }
}
