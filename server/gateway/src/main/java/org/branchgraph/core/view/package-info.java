/**
 * What a branch looks like at a stamp: its own layer over the immutable layers that it inherits.
 *
 * <p>If {@code wet} was forked from {@code calibrated}, and that from {@code main}, a {@link
 * org.branchgraph.core.view.View} of {@code wet} has three layers, each with its own stamp. A read
 * asks each for the same spans, and for every record the nearest layer wins, tombstones included.
 * Pages end where a shard has no more room, and the result ends where the shortest page does.
 *
 * <p>{@code LayerReader} reads one layer from its shards, and charges the reply to the caller.
 * {@code ScanQueue} reads many, a few at a time, so that the memory of a read does not grow with
 * the depth of its fork. {@code InheritedRead} first takes what it can from {@code InheritedCache},
 * and leaves out the layers that {@code LayerFilters} know to have nothing. What it then lacks of a
 * few entities goes through {@code PointReader}, in one round and without a fiber.
 *
 * <p>Readers belong to one lane. The cache and the filters belong to the node and are thread-safe.
 * They are filled in the background through {@code SpareReader}, which never waits for memory.
 */
@NullMarked
package org.branchgraph.core.view;

import org.jspecify.annotations.NullMarked;
