package org.branchgraph.core.query.run;

import java.util.List;

/** Fetches in one go what will be read for each of some rows. */
interface Prefetch {
  Prefetch NONE = _ -> {};

  void forRows(List<Object[]> rows);

  static Prefetch all(List<? extends Prefetch> parts) {
    List<Prefetch> each = List.copyOf(parts);
    return rows -> each.forEach(part -> part.forRows(rows));
  }
}
