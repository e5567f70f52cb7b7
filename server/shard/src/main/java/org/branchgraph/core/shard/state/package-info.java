/**
 * A shard's state machine. Every replica applies the same log entries here, so nothing in it may
 * depend on a clock or on the node's copy of the catalog.
 */
@NullMarked
package org.branchgraph.core.shard.state;

import org.jspecify.annotations.NullMarked;
