package org.branchgraph.core.catalog;

import com.google.protobuf.Int64Value;

/** The single numbers that the catalog keeps. Their names are part of the stored format. */
public enum Figure {
  /** Random, and fixed when the cluster is founded. */
  CLUSTER_ID,
  RETENTION,
  HORIZON,
  LAST_SHARD_ID,
  /** 1 if every import has kept its entities. Release 0.1.0 kept none. */
  IMPORTS_KEPT;

  /** 0 if it was never set. */
  public long in(CatalogView view) {
    Int64Value row = view.get(Table.FIGURES, name());
    return row == null ? 0 : row.getValue();
  }

  public void set(Catalog.Update update, long value) {
    update.put(Table.FIGURES, name(), Int64Value.of(value));
  }
}
