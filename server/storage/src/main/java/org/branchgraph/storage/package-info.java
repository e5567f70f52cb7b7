/**
 * A node's ordered key-value store: the graph's records in tables of its own, and the other columns
 * in RocksDB. docs/design/storage.md describes it.
 *
 * <p>It has no write-ahead log, because the replicated log already is one. Instead all columns are
 * flushed atomically, so that a crash leaves the store exactly as it was after some batch, and
 * replay continues from the applied indexes stored in that state.
 */
@NullMarked
package org.branchgraph.storage;

import org.jspecify.annotations.NullMarked;
