package org.branchgraph.core.catalog;

import com.google.protobuf.Int64Value;

/** The single numbers that the catalog keeps. Their names are part of the stored format. */
public enum CatalogScalar {
  /** Random, and fixed when the cluster is founded. */
  CLUSTER_ID,
  RETENTION,
  /** The shortest that the retention was before a change. */
  SHORTEST_RETENTION,
  HORIZON,
  /** From this stamp on, sweeps leave remains. Those of data formats 1 and 2 left none. */
  REMAINS_SINCE,
  /** See {@link ClusterVersion#marksSince}. */
  MARKS_SINCE,
  LAST_SHARD_ID,
  /** The highest {@link ClusterVersion} that every shard has logged; 0 for the first. */
  VERSION_LOGGED,
  /** How many deleted branches have been purged. */
  PURGES,
  /** How many times a partner has been forgotten. */
  PARTNERS_FORGOTTEN,
  /** The number of the last revival. What clients keep from before one may have been lost. */
  REVIVALS,
  /** The catalog's version up to which {@link ChangeReceipts} may be gone. */
  RECEIPTS_DISCARDED,
  /** The same for the endings of merges. */
  ENDINGS_DISCARDED,
  /** The clock's last era in which the shards were compared for commits that are left in part. */
  ERA_CHECKED,
  /** See {@link OldImports.Survey}. */
  IMPORTS_KEPT;

  /** 0 if it was never set. */
  public long in(CatalogView view) {
    return view.figure(this);
  }

  long storedIn(CatalogView view) {
    Int64Value row = view.get(CatalogTable.FIGURES, name());
    return row == null ? 0 : row.getValue();
  }

  public void set(Catalog.Update update, long value) {
    update.put(CatalogTable.FIGURES, name(), Int64Value.of(value));
  }
}
