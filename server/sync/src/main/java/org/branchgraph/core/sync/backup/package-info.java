/**
 * Backups, which are the chunks of a sync with a manifest of branches and tags, and restoring them.
 *
 * <p>Say {@code main} was backed up last night. Tonight {@code BackupPlanner} plans a run from that
 * snapshot to the present, and {@code ManifestWriter} lists what the catalog knows. A restore takes
 * in the chunks of both nights as any sync would, which makes mirrors. {@code Restorer} then
 * declares those writable and gives them their names in one update of the catalog, so no record
 * moves a second time.
 */
@NullMarked
package org.branchgraph.core.sync.backup;

import org.jspecify.annotations.NullMarked;
