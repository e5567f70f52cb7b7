/**
 * Cuts the changes between two snapshots into chunks, and defines the format in which they travel.
 *
 * <p>A run may be far larger than any message, and its transfer may break off. So {@code Cutter}
 * divides it by key range, and each chunk names its run and its {@code ChunkBounds}. If the third
 * of ten is lost, only that range is sent again. The same {@code ChunkFormat} serves on the wire,
 * in sync files and in backups, and whatever is read in it is checked as untrusted input.
 */
@NullMarked
package org.branchgraph.core.sync.chunk;

import org.jspecify.annotations.NullMarked;
