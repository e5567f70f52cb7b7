package org.branchgraph.raft.consensus;

import org.branchgraph.core.log.Member;

/** Where a member's messages go. They may be lost or reordered. No call may step the sender. */
public interface Outbox {
  void send(Member to, Message message);

  /**
   * Sends the message once all writes so far are durable. The recipient may be the sender itself,
   * and such a message is lost only in a crash.
   */
  void sendWhenDurable(Member to, Message message);

  /** Whether any message is waiting for a sync. */
  boolean awaitsSync();

  /** Asks for the leader's snapshot to be fetched, and then given to {@link Raft#beginRestore}. */
  void fetchSnapshot(Member leader);
}
