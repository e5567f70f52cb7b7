/**
 * Garbage collection: it removes the entities that no root reaches, and the versions that nobody
 * can read.
 *
 * <p>Say a user unlinks a subtree from {@code root}. Once that is older than the retention, a
 * pass's {@code mark} leaves the subtree unmarked. The {@code sweep} flags its entities, uses a
 * {@code fence} to learn of transactions that may have read them, and deletes them in an ordinary
 * commit. Later {@code prune} frees the space of their old versions.
 *
 * <p>A mark only names suspects. The deleting commit checks everything again, so neither a wrong
 * mark nor a second {@code Coordinator} removes what lives.
 *
 * <p>Passes run on the control lane, and their scans on workers. docs/design/collector.md has the
 * steps in full.
 */
@NullMarked
package org.branchgraph.core.collector;

import org.jspecify.annotations.NullMarked;
