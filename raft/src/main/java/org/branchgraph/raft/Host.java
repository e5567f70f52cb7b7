package org.branchgraph.raft;

import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import org.branchgraph.core.store.Store;
import org.branchgraph.raft.wal.Wal;

/**
 * What the members on one node share.
 *
 * @param loop a thread of the transport, for work that does not wait
 * @param workers for work that does
 */
record Host(
    Path folder,
    Wal wal,
    Doubts doubts,
    Store store,
    ScheduledExecutorService loop,
    Executor workers,
    Alarm alarm,
    Transfers transfers) {}
