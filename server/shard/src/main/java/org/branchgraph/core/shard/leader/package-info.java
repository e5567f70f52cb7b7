/**
 * What only a shard's leader does: it locks, validates and stamps commits, batches them into log
 * entries, and finishes the prepares of a coordinator that has died.
 */
@NullMarked
package org.branchgraph.core.shard.leader;

import org.jspecify.annotations.NullMarked;
