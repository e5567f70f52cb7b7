/**
 * What replicas keep in memory, since a seek in the store costs more than all the rest of a commit.
 *
 * <p>Say a client reads {@code reach/1} in a fork. If the fork never wrote it, the {@code
 * LayerFilter} says so. Otherwise {@code ReplicaRows} loads its <em>row</em>, the newest version of
 * each record, into the node's {@code RowCache}. The replica updates that row with every write that
 * it applies, so it is never stale.
 *
 * <p>A row knows only the present. {@code RecentPast} adds the versions that busy entities have
 * just replaced, and {@code AnswerCache} keeps answers about what forks inherit, which no write
 * outdates. All of it can be dropped, and is then read from the store again.
 *
 * <p>The node's replicas share the memory, but each entry belongs to one lane.
 */
@NullMarked
package org.branchgraph.core.shard.cache;

import org.jspecify.annotations.NullMarked;
