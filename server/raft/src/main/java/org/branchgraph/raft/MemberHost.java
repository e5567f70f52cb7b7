package org.branchgraph.raft;

import org.branchgraph.core.store.Store;
import org.branchgraph.raft.wal.Folder;
import org.branchgraph.raft.wal.Wal;

/**
 * What the members on one node share.
 *
 * @param syncs for the log's syncs alone, which must never queue behind other work
 */
record MemberHost(
    Folder folder,
    Wal wal,
    SuspectMembers doubts,
    Ceiling ceiling,
    Store store,
    Background syncs,
    Background workers,
    Alarm alarm,
    Transfers transfers) {}
