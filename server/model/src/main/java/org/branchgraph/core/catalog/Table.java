package org.branchgraph.core.catalog;

import com.google.protobuf.Int64Value;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UInt32Value;

/** A kind of catalog row. Any package may declare one; the name is part of the stored format. */
public record Table<R extends MessageLite>(String name, Parser<R> parser) {
  /** Keyed by decimal id. */
  public static final Table<Shard> SHARDS = new Table<>("shard", Shard.parser());

  /** Keyed by decimal id. A deleted branch keeps its row for as long as its layer is kept. */
  public static final Table<Branch> BRANCHES = new Table<>("branch", Branch.parser());

  /** Keyed by {@code branch id/owner/name}, where the owner is such as "tag" or "sync". */
  public static final Table<Pin> PINS = new Table<>("pin", Pin.parser());

  /** Keyed by peer address. */
  public static final Table<NodeRow> NODES = new Table<>("node", NodeRow.parser());

  /** One row, "0": the members of the catalog's own group, which holds no positions. */
  public static final Table<Shard> CATALOG_GROUP = new Table<>("catalog", Shard.parser());

  /** Keyed by the hash of the secret. */
  public static final Table<TokenRow> TOKENS = new Table<>("token", TokenRow.parser());

  /** Single figures: see {@link Figure}. */
  static final Table<Int64Value> FIGURES = new Table<>("figure", Int64Value.parser());

  /** The ids of live branches by name, kept in step by every change to {@link #BRANCHES}. */
  static final Table<UInt32Value> NAMES = new Table<>("name", UInt32Value.parser());

  /** A row's key among those of all tables. */
  String path(String key) {
    return name + '/' + key;
  }
}
