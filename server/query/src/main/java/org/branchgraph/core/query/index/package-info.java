/**
 * A query's side of the indexes on props: their definitions, and the search of all shards of all
 * layers of a branch. What a search finds is only a superset, which the plan's filter then tests.
 * Where an index cannot answer, the caller scans. {@link org.branchgraph.core.shard.index} has the
 * replicas' side.
 */
@NullMarked
package org.branchgraph.core.query.index;

import org.jspecify.annotations.NullMarked;
