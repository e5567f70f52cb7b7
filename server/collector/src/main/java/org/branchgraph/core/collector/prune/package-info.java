/**
 * Frees space. The horizon rises behind retention and every open snapshot; the leader of each shard
 * then logs the removal of the versions that are visible only below it, and at no fork or pin.
 */
@NullMarked
package org.branchgraph.core.collector.prune;

import org.jspecify.annotations.NullMarked;
