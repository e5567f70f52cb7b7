/**
 * Where a branch's snapshots came from and which of them other clusters hold, so that syncs and
 * merges find a base that both sides share.
 */
@NullMarked
package org.branchgraph.core.sync.lineage;

import org.jspecify.annotations.NullMarked;
