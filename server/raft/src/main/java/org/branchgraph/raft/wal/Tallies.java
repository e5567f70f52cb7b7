package org.branchgraph.raft.wal;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The files outside a log's folder that count its batches. See {@link FileSeal}.
 *
 * @param inMemory on a file system that a boot clears; without it, every start counts as a boot
 * @param onDisk on another volume than the log
 * @param trustsDiskAfterBoot takes a folder for current after a boot, unless a tally on disk shows
 *     it to be old. A majority then goes on by itself after a power cut, although a node stays
 *     down. It is off by default, because a machine that was rolled back to a snapshot looks the
 *     same, and acknowledged commits are then lost. Turn it on only where no machine is ever rolled
 *     back or restored. See journal/design/boots.md.
 */
public record Tallies(@Nullable Path inMemory, @Nullable Path onDisk, boolean trustsDiskAfterBoot) {
  public static final Tallies NONE = new Tallies(null, null, false);
}
