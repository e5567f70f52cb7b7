package org.branchgraph.core.query.push;

import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.core.image.HashRange;
import org.branchgraph.core.query.table.EntityTable;

/** All entities of a view in a range of hashes. */
final class KeptTable {
  final ViewName view;
  final HashRange range;
  final EntityTable rows;

  /** How many entities have been read into patches only because its own layer has changed. */
  private final AtomicLong drift = new AtomicLong();

  KeptTable(ViewName view, HashRange range, EntityTable rows) {
    this.view = view;
    this.range = range;
    this.rows = rows;
  }

  /** Counts such reads, and says whether a new table would have cost less by now. */
  boolean isWornOutBy(int reads) {
    return reads > 0 && drift.addAndGet(reads) > rows.size();
  }

  /** Tables with equal names have the same rows in the same order. */
  record Name(ViewName view, HashRange range) {}

  Name name() {
    return new Name(view, range);
  }
}
