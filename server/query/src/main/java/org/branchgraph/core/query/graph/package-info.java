/**
 * All that a query knows of the graph.
 *
 * <p>{@link org.branchgraph.core.query.graph.Graph} is the one way to read. {@code StoredGraph}
 * answers it from a transaction, which keeps the snapshot, the read set and the collector's
 * rescues. {@code EditedGraph} lays the query's own writes over that. They reach the transaction
 * only once the query has succeeded, so one that fails has nothing to undo.
 */
@NullMarked
package org.branchgraph.core.query.graph;

import org.jspecify.annotations.NullMarked;
