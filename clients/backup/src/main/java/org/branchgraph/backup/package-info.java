/**
 * Keeps backups in a repository, so that a timer can make them with no state of its own.
 *
 * <p>Monday's backup is full, and each later one holds what changed since the one before. Together
 * they are a chain, and a restore reads the chain up to the backup that it wants.
 *
 * <p>A backup writes its chunks first and its index last, and exists once the index does. Removal
 * takes whole chains, and their indexes first. So a command that dies at any point leaves no backup
 * that is listed and cannot be restored.
 *
 * <p>Chunks are read and written by several threads. All else runs on the caller's.
 */
@NullMarked
package org.branchgraph.backup;

import org.jspecify.annotations.NullMarked;
