/**
 * A node's ordered key-value store, on RocksDB.
 *
 * <p>RocksDB's own write-ahead log is off, because the replicated log already is one. Instead all
 * columns are flushed atomically, so that a crash leaves the store exactly as it was after some
 * batch, and replay continues from the applied indexes stored in that state.
 */
@NullMarked
package org.branchgraph.storage;

import org.jspecify.annotations.NullMarked;
