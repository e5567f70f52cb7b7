package org.branchgraph.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.Message;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.raft.format.Fetch;
import org.jspecify.annotations.Nullable;

/**
 * One member's snapshots. Taking one copies nothing: it marks a place in the log up to which the
 * store has been flushed. Sending one streams the store's live state.
 */
final class Snapshots implements SnapshotStorage {
  private static final long MARK_TIMEOUT_SECONDS = 2;
  private static final Runnable NOTHING = () -> {};

  private final GroupMember member;
  private final Map<String, SnapshotUpload> uploads = new ConcurrentHashMap<>();
  private volatile CompletableFuture<Runnable> wanted = CompletableFuture.completedFuture(NOTHING);
  private volatile long flushedIndex;
  private volatile @Nullable SnapshotDownload download;

  Snapshots(GroupMember member) {
    this.member = member;
  }

  /**
   * Picks a place in the log that the lane has applied. Run the result after the next flush of the
   * store, to make it the mark; it does nothing if no place was found in time.
   */
  CompletableFuture<Runnable> mark() {
    CompletableFuture<Runnable> result = new CompletableFuture<>();
    wanted = result;
    member
        .node()
        .snapshot(
            status -> {
              // In the middle of a proposal, the applier asks again at its end.
              if (!member.applier().midEntry()) {
                result.complete(NOTHING);
              }
            });
    return result.completeOnTimeout(NOTHING, MARK_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  boolean markWanted() {
    return !wanted.isDone();
  }

  /** The library has picked the place, and waits to hear that the state up to there is durable. */
  void marked(Closure done) {
    CompletableFuture<Runnable> result = wanted;
    member
        .machine()
        .ask(StateMachine::appliedIndex)
        .whenComplete(
            (applied, released) -> {
              if (released != null || !result.complete(() -> confirm(done, applied))) {
                done.run(new Status(RaftError.ECANCELED, "too late for the checkpoint"));
              }
            });
  }

  private void confirm(Closure done, long appliedIndex) {
    flushedIndex = appliedIndex;
    done.run(Status.OK());
  }

  boolean isUploading() {
    return uploads.values().stream().anyMatch(SnapshotUpload::hasBegun);
  }

  /** Slow. */
  Message fetch(Fetch request) {
    SnapshotUpload upload = uploads.get(request.getTransfer());
    try {
      return upload == null ? Post.error(RaftError.ENOENT, "no such transfer") : upload.next();
    } catch (CancellationException e) {
      return Post.error(RaftError.ECANCELED, "the transfer was stopped");
    }
  }

  /** The library passes on only the request's address. One at a time. */
  void expectDownload(InstallSnapshotRequest request) {
    download = new SnapshotDownload(member, request);
  }

  void endDownload() {
    Invariants.present(download, "a download").end();
  }

  @Override
  public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    return Invariants.present(download, "a download");
  }

  @Override
  public @Nullable SnapshotReader open() {
    SnapshotMeta mark = member.entries().ledger().snapshot();
    return mark == null ? null : new Offer(mark);
  }

  @Override
  public SnapshotWriter create() {
    return new MarkWriter();
  }

  @Override
  public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean setFilterBeforeCopyRemote() {
    return false;
  }

  @Override
  public void setSnapshotThrottle(SnapshotThrottle throttle) {}

  @Override
  public boolean init(Void options) {
    return true;
  }

  @Override
  public void shutdown() {}

  private final class Offer extends SnapshotMark {
    private final String transfer = UUID.randomUUID().toString();

    Offer(SnapshotMeta mark) {
      super(mark);
    }

    @Override
    public String generateURIForCopy() {
      uploads.put(transfer, new SnapshotUpload(member));
      return transfer;
    }

    @Override
    public void close() {
      SnapshotUpload upload = uploads.remove(transfer);
      if (upload != null) {
        member.host().workers().execute(upload::close);
      }
    }
  }

  private final class MarkWriter extends SnapshotWriter {
    /** Needs no sync: the records that drop entries come after it in the log. */
    @Override
    public boolean saveMeta(SnapshotMeta mark) {
      member
          .entries()
          .ledger()
          .update(state -> state.setSnapshot(mark.toByteString()).setFlushedIndex(flushedIndex));
      return true;
    }

    @Override
    public boolean addFile(String file, Message meta) {
      return false;
    }

    @Override
    public boolean removeFile(String file) {
      return false;
    }

    @Override
    public String getPath() {
      return "";
    }

    @Override
    public Set<String> listFiles() {
      return Set.of();
    }

    @Override
    public Message getFileMeta(String file) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean init(Void options) {
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public void close() {}

    @Override
    public void close(boolean keepDataOnError) {}
  }
}
