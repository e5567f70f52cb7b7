/** Learns from the gateways which snapshots are still open, and what to assume of silent ones. */
@NullMarked
package org.branchgraph.core.collector.fence;

import org.jspecify.annotations.NullMarked;
