/**
 * Learns from the gateways which snapshots are still open.
 *
 * <p>Say a transaction read an entity before the sweep flagged it, and may yet link to it. Only its
 * gateway knows. So {@code Fences} polls the {@code Gatekeeper} of every node, which asks each of
 * its lanes, and the sweep defers that garbage. The same answers keep the horizon below open
 * snapshots.
 *
 * <p>A silent node may have such a transaction too, so silence defers garbage as well. Both ends
 * run on the control lane.
 */
@NullMarked
package org.branchgraph.core.collector.fence;

import org.jspecify.annotations.NullMarked;
