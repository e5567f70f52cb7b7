package org.branchgraph.raft;

import java.security.SecureRandom;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.branchgraph.raft.wal.Folder;
import org.branchgraph.raft.wal.LocalFolder;
import org.branchgraph.raft.wal.Wal;

/**
 * What a node's logs take from its machine, besides lanes and sockets.
 *
 * @param syncs for the log's syncs alone, which must never queue behind other work
 * @param salts is used by several threads
 * @param transferRate the bytes a second for all snapshots together, at most
 */
public record Platform(
    Folder folder,
    int segmentBytes,
    Background syncs,
    Background workers,
    LongSupplier wallMillis,
    RandomGenerator salts,
    long transferRate) {

  static Platform local(LocalFolder folder, Alarm alarm) {
    long transferRate =
        Math.clamp(256L * Runtime.getRuntime().availableProcessors(), 512, 2048) << 20;
    return new Platform(
        folder,
        Wal.SEGMENT_BYTES,
        Threads.one("log-sync", alarm),
        Threads.many("log-worker", alarm),
        System::currentTimeMillis,
        new SecureRandom(),
        transferRate);
  }
}
