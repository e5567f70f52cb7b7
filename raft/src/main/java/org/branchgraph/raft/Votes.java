package org.branchgraph.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import java.util.concurrent.CompletableFuture;

/**
 * A member's term and vote. The library sets them under its lock, often on a thread that serves
 * every group, so setting does not wait for the disk. Instead the member's messages wait: nobody
 * learns of a term or a vote before it is durable.
 */
final class Votes implements RaftMetaStorage {
  private final Ledger ledger;
  private final Host host;
  private volatile CompletableFuture<Void> durable = CompletableFuture.completedFuture(null);

  Votes(Ledger ledger, Host host) {
    this.ledger = ledger;
    this.host = host;
  }

  void whenDurable(Runnable send) {
    CompletableFuture<Void> latest = durable;
    if (latest.isDone()) {
      send.run();
    } else {
      latest.thenRun(host.alarm().guard(send));
    }
  }

  @Override
  public boolean setTermAndVotedFor(long term, PeerId vote) {
    ledger.update(state -> state.setTerm(term).setVote(vote.isEmpty() ? "" : vote.toString()));
    Ledger.Receipt receipt = ledger.promise();
    CompletableFuture<Void> synced = new CompletableFuture<>();
    durable = synced;
    host.workers()
        .execute(
            () -> {
              ledger.sync(receipt);
              synced.complete(null);
            });
    return true;
  }

  @Override
  public boolean setTerm(long term) {
    return setTermAndVotedFor(term, getVotedFor());
  }

  @Override
  public boolean setVotedFor(PeerId vote) {
    return setTermAndVotedFor(getTerm(), vote);
  }

  @Override
  public long getTerm() {
    return ledger.state().getTerm();
  }

  @Override
  public PeerId getVotedFor() {
    String vote = ledger.state().getVote();
    return vote.isEmpty() ? PeerId.emptyPeer() : PeerIds.parse(vote);
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}
}
