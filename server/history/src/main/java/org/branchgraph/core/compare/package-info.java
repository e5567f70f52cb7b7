/**
 * What differs between two views, and all that is built on that: diff, digest, history and check.
 *
 * <p>Reading both graphs would take as long for one change as for a million. So {@code ViewDiff}
 * reads only the layers, or stretches of layers, that one view has and the other lacks. Say a fork
 * has set ten props and its parent three since: it finds those thirteen keys, and looks up only
 * them in what both share. {@code Difference} then puts the records into users' terms. Sync and
 * merge use the same two.
 *
 * <p>A call returns one page and where to go on, so any node can serve the next. {@code Snapshots}
 * makes sure that pruning has spared what was read. Calls run in fibers, and long scans on workers.
 */
@NullMarked
package org.branchgraph.core.compare;

import org.jspecify.annotations.NullMarked;
