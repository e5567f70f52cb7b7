/**
 * Both ends of sync. The source plans runs and cuts them into chunks. The partner keeps a copy of
 * each branch in a layer of its own, writes chunks into it under the source's stamps, and publishes
 * those stamps when a run is complete. All job state is in the partner's catalog, and every step
 * may be repeated by any node.
 */
@NullMarked
package org.branchgraph.core.sync;

import org.jspecify.annotations.NullMarked;
