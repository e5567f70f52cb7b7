package org.branchgraph.core.catalog;

import com.google.protobuf.Int64Value;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UInt32Value;

/** A kind of catalog row. Any package may declare one; the name is part of the stored format. */
public record CatalogTable<R extends MessageLite>(String name, Parser<R> parser) {
  /** Keyed by decimal id. */
  public static final CatalogTable<Shard> SHARDS = new CatalogTable<>("shard", Shard.parser());

  /** Keyed by decimal id. A deleted branch keeps its row for as long as its layer is kept. */
  public static final CatalogTable<Branch> BRANCHES = new CatalogTable<>("branch", Branch.parser());

  /** Keyed by {@code branch id/owner/name}, where the owner is such as "tag" or "sync". */
  public static final CatalogTable<Pin> PINS = new CatalogTable<>("pin", Pin.parser());

  /** Keyed by peer address. */
  public static final CatalogTable<NodeRow> NODES = new CatalogTable<>("node", NodeRow.parser());

  /** One row, "0": the members of the catalog's own group, which holds no positions. */
  public static final CatalogTable<Shard> CATALOG_GROUP =
      new CatalogTable<>("catalog", Shard.parser());

  /** Keyed by the hash of the secret. */
  public static final CatalogTable<TokenRow> TOKENS =
      new CatalogTable<>("token", TokenRow.parser());

  /** The certificates that are shut out for good, keyed by their numbers in hexadecimal. */
  public static final CatalogTable<Int64Value> RETIRED_KEYS =
      new CatalogTable<>("retired-key", Int64Value.parser());

  /** Single figures: see {@link CatalogScalar}. */
  static final CatalogTable<Int64Value> FIGURES = new CatalogTable<>("figure", Int64Value.parser());

  /** The ids of live branches by name, kept in step by every change to {@link #BRANCHES}. */
  static final CatalogTable<UInt32Value> NAMES = new CatalogTable<>("name", UInt32Value.parser());

  /** A row's key among those of all tables. */
  String path(String key) {
    return name + '/' + key;
  }
}
