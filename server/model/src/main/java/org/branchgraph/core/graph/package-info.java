/**
 * How a graph is laid out as records. A record's key is {@code hash(4) id part rest}, with texts
 * prefixed by a two-byte length. A stored version's key is {@code layer(4) record-key ~stamp(8)},
 * so its first eight bytes are its position, by which shards divide the data, and newer versions
 * sort first.
 */
@NullMarked
package org.branchgraph.core.graph;

import org.jspecify.annotations.NullMarked;
