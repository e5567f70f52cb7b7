package org.branchgraph.raft;

import org.branchgraph.core.net.Network;
import org.branchgraph.raft.consensus.Message;
import org.branchgraph.raft.format.Envelope;

/**
 * Separate connections, so that no kind of message queues behind another.
 *
 * @param log for entries and their acknowledgements
 * @param pulse for heartbeats, votes and rejoining
 * @param bulk for snapshots
 */
public record Wires(Network log, Network pulse, Network bulk) {
  Network carrying(Envelope envelope) {
    Message message = envelope.getMessage();
    // Doubts open the connection on which a successor will send its first entry.
    if (message.hasAppend() || message.hasAppendReply() || envelope.hasDoubt()) {
      return log;
    }
    return envelope.hasFetch() || envelope.hasChunk() ? bulk : pulse;
  }
}
