/**
 * A node's ordered key-value store: the graph's records in tables of its own, and the other columns
 * in RocksDB. docs/design/storage.md describes it.
 *
 * <p>It has no write-ahead log, because the replicated log already is one. Instead all columns are
 * flushed atomically, so that a crash leaves the store exactly as it was after some batch, and
 * replay continues from the applied indexes stored in that state.
 *
 * <p>{@code TieredStore} has the data path, which the simulation runs too. {@code RocksStore} puts
 * it on real files and RocksDB. Both are thread-safe.
 */
@NullMarked
package org.branchgraph.storage;

import org.jspecify.annotations.NullMarked;
