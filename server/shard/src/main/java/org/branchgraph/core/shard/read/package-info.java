/**
 * Reads that any replica serves from its own state, at a stamp below which nothing more can commit.
 */
@NullMarked
package org.branchgraph.core.shard.read;

import org.jspecify.annotations.NullMarked;
