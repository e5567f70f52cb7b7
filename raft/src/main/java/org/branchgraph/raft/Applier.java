package org.branchgraph.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import java.nio.ByteBuffer;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the library's events on to the member's lane, in their order. It runs on a thread of the
 * library's that serves only this group, and so may wait when the lane lags.
 */
final class Applier implements com.alipay.sofa.jraft.StateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);
  private static final int BACKLOG_UNITS_MAX = 256;
  private static final int UNIT_BYTES = 32 << 10;

  private final GroupMember member;
  private final Fragments fragments = new Fragments();
  private final Semaphore backlog = new Semaphore(BACKLOG_UNITS_MAX);
  private volatile boolean stalled;
  private long ledTerm;

  /** The machine can be ahead of the library: its state is newer than the log's snapshot mark. */
  private long passedIndex;

  Applier(GroupMember member, long appliedIndex) {
    this.member = member;
    passedIndex = appliedIndex;
  }

  /** Whether committed entries are waiting for the lane, so that no more should be taken in. */
  boolean stalled() {
    return stalled;
  }

  boolean midEntry() {
    return fragments.midEntry();
  }

  /** Ends any wait for the lane. */
  void release() {
    backlog.release(Integer.MAX_VALUE / 4);
  }

  /**
   * Applies what the log knows to be committed, before the library starts. The library would wait
   * for a leader, and a node that is cut off would meanwhile serve only what it last flushed.
   */
  void replay() {
    EntryLog entries = member.entries();
    SnapshotMeta snapshot = entries.ledger().snapshot();
    LogId committed = entries.ledger().committed();
    LogEntry last = entries.held(Math.min(committed.getIndex(), entries.getLastLogIndex()));
    // An entry of the same term and no higher index is part of the committed log too.
    if (snapshot == null || last == null || last.getId().getTerm() != committed.getTerm()) {
      return;
    }
    long index = snapshot.getLastIncludedIndex();
    while (++index <= last.getId().getIndex() && !member.machine().released()) {
      LogEntry entry = Invariants.present(entries.held(index), "a committed entry");
      if (entry.getType() == EntryType.ENTRY_TYPE_DATA) {
        pass(index, entry.getId().getTerm(), entry.getData());
      }
    }
    fragments.clear();
    stalled = false;
  }

  @Override
  public void onApply(Iterator committed) {
    member.host().alarm().guard(() -> passAll(committed)).run();
  }

  private void passAll(Iterator committed) {
    LogId last = new LogId();
    for (; committed.hasNext(); committed.next()) {
      last = new LogId(committed.getIndex(), committed.getTerm());
      Invariants.check(last.getTerm() != EntryLog.DROPPED_TERM, "only applied entries are dropped");
      boolean wasMidEntry = midEntry();
      pass(last.getIndex(), last.getTerm(), committed.getData());
      if (wasMidEntry && !midEntry() && member.snapshots().markWanted()) {
        committed.commitAndSnapshotSync(ignored -> {});
      }
    }
    member.entries().ledger().noteCommitted(last);
    if (last.getTerm() == ledTerm) {
      member.followers().committed(last);
    }
    if (stalled) {
      stalled = false;
      member.inbound().resume();
    }
  }

  private void pass(long index, long term, ByteBuffer fragment) {
    int fragmentBytes = fragment.remaining();
    byte[] entry = fragments.add(fragment);
    if (index <= passedIndex || member.machine().released()) {
      return;
    }
    passedIndex = index;
    int units = entry == null ? 1 : Math.min(BACKLOG_UNITS_MAX, 1 + entry.length / UNIT_BYTES);
    if (!backlog.tryAcquire(units)) {
      stalled = true;
      backlog.acquireUninterruptibly(units);
    }
    Proposals proposals = member.proposals();
    member
        .machine()
        .tell(
            machine -> {
              Invariants.check(
                  proposals.term() == 0 || proposals.term() == term,
                  "a leader applies only its own proposals");
              proposals.committed(index, fragmentBytes);
              if (entry != null) {
                machine.apply(index, entry);
              }
              backlog.release(units);
            });
  }

  @Override
  public void onLeaderStart(long term) {
    if (term == ledTerm) {
      // A handover timed out. Proposals were dropped meanwhile, so this term cannot go on.
      member.campaignAfter(term);
      return;
    }
    ledTerm = term;
    member.elections().settled(member.self().getNode());
    member.followers().startTerm();
    LOG.info("leading group {} in term {}", member.group(), term);
    member
        .machine()
        .tell(
            machine -> {
              member.proposals().startTerm(term);
              machine.lead(term);
            });
  }

  @Override
  public void onLeaderStop(Status status) {
    LOG.info("no longer leading group {}: {}", member.group(), status.getErrorMsg());
    follow(null);
  }

  @Override
  public void onStartFollowing(LeaderChangeContext context) {
    follow(PeerIds.member(context.getLeaderId()).getNode());
  }

  @Override
  public void onStopFollowing(LeaderChangeContext context) {
    follow(null);
  }

  private void follow(@Nullable String leader) {
    member
        .machine()
        .tell(
            machine -> {
              member.proposals().stop();
              machine.follow(leader);
            });
  }

  /** A log that began in the middle of a proposal could not be replayed. */
  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    if (midEntry()) {
      done.run(new Status(RaftError.EBUSY, "in the middle of a proposal"));
    } else {
      member.snapshots().marked(done);
    }
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    if (!(reader instanceof SnapshotDownload.Result download)) {
      // The library's start: the machine has loaded its state by itself.
      return true;
    }
    try {
      passedIndex = download.install();
      fragments.clear();
      return true;
    } catch (CancellationException stopped) {
      return false;
    } catch (RuntimeException | Error e) {
      member.host().alarm().failed(e);
      return false;
    }
  }

  @Override
  public void onError(RaftException error) {
    if (!member.machine().released()) {
      member
          .host()
          .alarm()
          .failed(new IllegalStateException("group " + member.group() + ": " + error));
    }
  }

  @Override
  public void onConfigurationCommitted(Configuration configuration) {}

  @Override
  public void onShutdown() {}
}
