package org.branchgraph.core.catalog;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** A kind of catalog row. Any package may declare one; the name is part of the stored format. */
public record Table<R extends MessageLite>(String name, Parser<R> parser) {
  /** Keyed by decimal id. */
  public static final Table<Shard> SHARDS = new Table<>("shard", Shard.parser());

  /** Keyed by decimal id. A deleted branch keeps its row for as long as its layer is kept. */
  public static final Table<Branch> BRANCHES = new Table<>("branch", Branch.parser());

  /** Keyed by {@code branch id/owner/name}, where the owner is such as "tag" or "sync". */
  public static final Table<Pin> PINS = new Table<>("pin", Pin.parser());
}
