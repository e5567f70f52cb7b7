/** A node's ordered key-value store, on RocksDB. */
@NullMarked
package org.branchgraph.storage;

import org.jspecify.annotations.NullMarked;
