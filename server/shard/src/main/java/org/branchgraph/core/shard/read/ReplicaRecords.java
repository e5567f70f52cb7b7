package org.branchgraph.core.shard.read;

import org.branchgraph.core.shard.cache.ReplicaRows;
import org.branchgraph.core.shard.state.ShardState;
import org.branchgraph.core.store.Store;

/** Where a replica's records are: in the store, in its cache, and in the state's staged commits. */
public record ReplicaRecords(Store store, ReplicaRows rows, ShardState state) {}
