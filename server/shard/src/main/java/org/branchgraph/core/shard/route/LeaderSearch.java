package org.branchgraph.core.shard.route;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;

/**
 * Asks who leads, for one lane. It has no fiber or timer, so it asks only for as long as some call
 * wants to know, and nothing here waits.
 *
 * <p>Two things bound the questions, each for the whole node. A shard's {@link Leadership} spaces
 * its rounds ever further apart. A {@link Peer} takes one question at a time, about all the shards
 * that have been wanted since its last.
 */
final class LeaderSearch {
  /** The last leader nearly always still leads, so for this long it is asked alone. */
  private static final long ALONE_NANOS = 20_000_000;

  private static final long RELAY_AFTER_NANOS = 50_000_000;
  private static final long QUESTION_MILLIS = 2000;

  private final Rpc rpc;
  private final Lane lane;
  private final Catalog catalog;
  private final Peers peers;
  private final Members members;
  private final Feedback feedback;
  private final WaitingRoom waiting;

  LeaderSearch(
      Rpc rpc,
      Catalog catalog,
      Peers peers,
      Members members,
      Feedback feedback,
      WaitingRoom waiting) {
    this.rpc = rpc;
    this.catalog = catalog;
    this.peers = peers;
    this.members = members;
    this.feedback = feedback;
    this.waiting = waiting;
    lane = rpc.lane();
  }

  /** Asks the shard's members, if that is due. */
  void pursue(int shard) {
    Leadership leadership = feedback.leadership(shard);
    long lastedNanos = leadership.beginRound(listedRevival(shard), lane.nanos());
    if (lastedNanos < 0) {
      return;
    } else if (lastedNanos < ALONE_NANOS && leadership.likely() instanceof Peer likely) {
      ask(likely, shard);
      return;
    }
    List<Peer> listed = members.of(shard);
    listed.forEach(member -> ask(member, shard));
    Leadership.Rumour rumour = leadership.rumour();
    if (rumour != null && !listed.contains(rumour.leader())) {
      ask(rumour.leader(), shard);
    }
    if (lastedNanos >= RELAY_AFTER_NANOS && listed.size() == 1) {
      // A shard's only replica has no other to speak for it, so any node is tried as the way.
      Set<String> nodes = catalog.view().rows(CatalogTable.NODES, "").keySet();
      String via = Iterables.get(nodes, lane.random().nextInt(nodes.size()));
      rpc.relays().consider(listed.getFirst().node, via);
    } else if (lastedNanos >= RELAY_AFTER_NANOS && rumour != null) {
      rpc.relays().consider(rumour.leader().node, rumour.informant().node);
    }
  }

  /** Puts the shard into the peer's next question. The answer also shows how the peer is doing. */
  void ask(Peer peer, int shard) {
    peer.wantLeaderOf(shard);
    sendQuestion(peer);
  }

  private void sendQuestion(Peer peer) {
    long sentNanos = lane.nanos();
    List<Integer> shards = peer.beginQuestion(sentNanos);
    if (shards.isEmpty()) {
      return;
    }
    LeadersQuestion question = LeadersQuestion.newBuilder().addAllShards(shards).build();
    Deadline deadline = lane.deadline(QUESTION_MILLIS);
    // The lane that is called has all the time that it needs, so the shards take turns at that.
    int slot = shards.get(lane.random().nextInt(shards.size()));
    rpc.relays()
        .call(peer.node, slot, LeaderReports.WHO_LEADS, question, deadline)
        .onDone(
            answer -> {
              feedback.judge(peer, answer.failure(), false, sentNanos, deadline);
              peer.endProbe(sentNanos);
              if (answer.failure() == null) {
                answer.await().getReportsList().forEach(report -> hear(peer, report));
                sendQuestion(peer);
              }
            });
  }

  private void hear(Peer peer, LeaderReport report) {
    int shard = report.getShard();
    Leadership leadership = feedback.leadership(shard);
    if (report.getTerm() != 0) {
      // Releases up to 0.3.1 left no number in the shard's state.
      long revival = report.getRevival() != 0 ? report.getRevival() : listedRevival(shard);
      leadership.claimed(peer, report.getTerm(), revival, lane.nanos());
      waiting.reconsider(shard);
      return;
    }
    leadership.refuted(peer);
    if (!report.getLeader().isEmpty()) {
      Peer said = peers.peer(report.getLeader());
      if (leadership.rumoured(said, peer) && !said.equals(leadership.confirmed(lane.nanos()))) {
        ask(said, shard);
      }
    }
  }

  private long listedRevival(int shard) {
    return catalog.view().shard(shard) instanceof Shard row ? row.getRevival() : 0;
  }
}
