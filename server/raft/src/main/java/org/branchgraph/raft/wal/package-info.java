/**
 * The write-ahead log that a node's groups share. It stores opaque records.
 *
 * <pre>
 * segment = magic(4) version(4) salt(4) crc(4) batch*
 * batch   = salt(4) sequence(8) length(4) bodyCrc(4) crc(4) record*
 * record  = length(4) crc(4) payload
 * </pre>
 *
 * <p>A batch is what one {@code fdatasync} made durable. Sequences rise by one across all segments.
 * Segment files are used again; a fresh random salt makes their former batches unreadable.
 *
 * <p>A batch is written only once the one before it is durable. So a crash can tear only the last,
 * and a bad batch with a good one anywhere after it is corruption. A corrupt last batch looks torn;
 * the node's peers expose that loss, as they do an old disk.
 */
@NullMarked
package org.branchgraph.raft.wal;

import org.jspecify.annotations.NullMarked;
