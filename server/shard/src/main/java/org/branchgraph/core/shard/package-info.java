/**
 * A shard's replicas, and the way to them. The leader checks, stamps and logs commits, many to an
 * entry; every replica applies them, and serves reads up to the stamp that it has closed. A commit
 * on several shards is committed once all of them have logged its prepare.
 */
@NullMarked
package org.branchgraph.core.shard;

import org.jspecify.annotations.NullMarked;
