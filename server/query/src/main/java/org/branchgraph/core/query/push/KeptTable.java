package org.branchgraph.core.query.push;

import java.util.concurrent.atomic.AtomicLong;
import org.branchgraph.core.query.table.Table;
/** All entities of a view in a range of hashes. */
final class KeptTable {
  final ViewName view;
  final HashRange range;
  final Table rows;

  /** How many entities have been read into patches only because its own layer has changed. */
  final AtomicLong drift = new AtomicLong();

  KeptTable(ViewName view, HashRange range, Table rows) {
    this.view = view;
    this.range = range;
    this.rows = rows;
  }

  /** Tables with equal names have the same rows in the same order. */
  record Name(ViewName view, HashRange range) {}

  Name name() {
    return new Name(view, range);
  }
}
