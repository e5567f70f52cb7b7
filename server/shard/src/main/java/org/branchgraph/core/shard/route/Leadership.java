package org.branchgraph.core.shard.route;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a node knows of one shard's leader, and how long it has looked for one. Thread-safe. */
final class Leadership {
  /** A handover is over in a few milliseconds; an election takes a second. Powers of two. */
  private static final long PAUSE_NANOS_MIN = 1 << 22;

  private static final long PAUSE_NANOS_MAX = 1 << 30;

  /** A new leader is so found after no more than an eighth of the time without one. */
  private static final int SEARCH_PER_PAUSE = 8;

  /** A follower's word on who leads, who may be too new a member for the catalog to list. */
  record Rumour(Peer leader, Peer informant) {}

  /** While the term is zero, only a guess: the member that the catalog prefers. */
  private volatile @Nullable Peer leader;

  private volatile @Nullable Rumour rumour;
  private long term;

  /** The revival that the term is of. A rival one's terms may be lower. */
  private long revival;

  private long heardNanos;
  private boolean searching;
  private long searchingSinceNanos;
  private long nextRoundNanos;

  Leadership(@Nullable Peer preferred) {
    leader = preferred;
  }

  /** Who led when last heard of, however long ago, unless that node has fallen silent. */
  @Nullable Peer likely() {
    Peer last = leader;
    return last == null || last.isSilent() ? null : last;
  }

  /** Who has shown a moment ago that it leads. */
  synchronized @Nullable Peer confirmed(long now) {
    return term != 0 && now - heardNanos < Peer.TRUST_NANOS ? likely() : null;
  }

  synchronized boolean wasHeardAfter(long nanos) {
    return leader != null && heardNanos - nanos > 0;
  }

  /** This node's own replica now follows that peer, or nobody. The peer has yet to confirm it. */
  synchronized void followed(@Nullable Peer peer, long now) {
    if (!Objects.equals(peer, leader)) {
      leader = peer;
      heardNanos = now - Peer.TRUST_NANOS;
    }
  }

  @Nullable Rumour rumour() {
    return rumour;
  }

  synchronized void served(Peer peer, long now) {
    if (peer.equals(leader)) {
      heardNanos = now;
      searching &= term == 0;
    }
  }

  synchronized void refuted(Peer peer) {
    if (peer.equals(leader)) {
      leader = null;
    }
  }

  /** Takes a node's word that it leads, unless a later leader is known. */
  synchronized void claimed(Peer peer, long claimedTerm, long claimedRevival, long now) {
    if (claimedTerm >= term) {
      leader = peer;
      term = claimedTerm;
      revival = claimedRevival;
      served(peer, now);
    }
  }

  /** Returns whether it is news. This node's own word is of no use for a relay, and ranks last. */
  synchronized boolean rumoured(Peer said, Peer informant) {
    Rumour last = rumour;
    boolean news = last == null || !last.leader().equals(said);
    if (news || !informant.isSelf) {
      rumour = new Rumour(said, informant);
    }
    return news;
  }

  /** Returns how long the search has lasted, or -1 if its next round of questions is not due. */
  synchronized long beginRound(long listedRevival, long now) {
    if (!searching || now - nextRoundNanos > PAUSE_NANOS_MAX) {
      searching = true;
      searchingSinceNanos = now;
    } else if (now < nextRoundNanos) {
      return -1;
    }
    if (revival != listedRevival) {
      term = 0;
    }
    long lasted = now - searchingSinceNanos;
    long pause =
        Long.highestOneBit(Math.clamp(lasted / SEARCH_PER_PAUSE, PAUSE_NANOS_MIN, PAUSE_NANOS_MAX));
    // On multiples of the pause, so that the shards of one failed node share their questions.
    nextRoundNanos = (Math.floorDiv(now, pause) + 1) * pause;
    return lasted;
  }
}
