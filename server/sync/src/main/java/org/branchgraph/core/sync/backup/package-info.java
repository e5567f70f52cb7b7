/**
 * Backups, which are the chunks of a sync with a manifest of branches and tags, and restoring them.
 */
@NullMarked
package org.branchgraph.core.sync.backup;

import org.jspecify.annotations.NullMarked;
