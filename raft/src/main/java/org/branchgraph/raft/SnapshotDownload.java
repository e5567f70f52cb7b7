package org.branchgraph.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.google.protobuf.Message;
import java.io.IOError;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.log.StateMachine;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.raft.format.Chunk;
import org.branchgraph.raft.format.Fetch;
import org.branchgraph.transport.Traffic;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls the leader's state into a spool file, a chunk at a time. The store is not touched until all
 * of it is there, so a transfer that breaks off leaves the member as it was.
 */
final class SnapshotDownload extends SnapshotCopier {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownload.class);
  private static final long CHUNK_TIMEOUT_MILLIS = 60_000;

  private final GroupMember member;
  private final InstallSnapshotRequest request;
  private final Member sender;
  private final Spool spool;
  private Chunk first = Chunk.getDefaultInstance();
  private volatile CompletableFuture<Message> awaited = new CompletableFuture<>();
  private volatile boolean cancelled;

  SnapshotDownload(GroupMember member, InstallSnapshotRequest request) {
    this.member = member;
    this.request = request;
    sender = PeerIds.member(PeerIds.parse(request.getServerId()));
    spool = new Spool(member.host(), member.entries().ledger());
  }

  /** The work is done by the worker that the library has waiting here. */
  @Override
  public void join() {
    try {
      first = fetch();
      if (!member.host().transfers().claim(member, Ranges.decode(first.getRangesList()))) {
        setError(RaftError.EBUSY, "another replica here holds those keys");
        return;
      }
      LOG.info("receiving a snapshot of group {} from {}", member.group(), sender.getNode());
      spool.write(first, this::fetch);
    } catch (CancellationException brokenOff) {
      setError(RaftError.ECANCELED, "the transfer broke off");
    } catch (IOException e) {
      LOG.warn("cannot take a snapshot of group {}: {}", member.group(), e.getMessage());
      setError(RaftError.ECANCELED, "the snapshot could not be spooled");
    } catch (RuntimeException e) {
      setError(RaftError.ECANCELED, "the transfer failed");
      member.host().alarm().failed(e);
    }
  }

  private Chunk fetch() {
    CompletableFuture<Message> reply = new CompletableFuture<>();
    awaited = reply;
    if (!cancelled) {
      member
          .post()
          .call(
              member,
              new Post.Route(sender, Traffic.BULK),
              Envelope.Kind.FETCH,
              Fetch.newBuilder().setTransfer(request.getUri()).build(),
              Chunk.parser(),
              CHUNK_TIMEOUT_MILLIS,
              reply::complete);
      if (reply.join() instanceof Chunk chunk) {
        return chunk;
      }
    }
    throw new CancellationException();
  }

  @Override
  public void cancel() {
    cancelled = true;
    awaited.cancel(false);
  }

  @Override
  public SnapshotReader getReader() {
    return new Result();
  }

  @Override
  public void start() {}

  @Override
  public void close() {}

  /** Call it once the library has answered the leader, however the transfer went. */
  void end() {
    member.host().transfers().release(member);
    try {
      spool.discard();
    } catch (IOException e) {
      member.host().alarm().failed(e);
    }
  }

  /** The whole snapshot, spooled. */
  final class Result extends SnapshotMark {
    Result() {
      super(request.getMeta());
    }

    /** Replaces the member's state, and returns the index that the new state has reached. Slow. */
    long install() {
      List<KeyRange> replaced = new ArrayList<>(member.machine().ask(this::beginRestoring).join());
      replaced.addAll(Ranges.decode(first.getRangesList()));
      try {
        spool.install(load(), first.getAppliedIndex(), replaced);
      } catch (IOException e) {
        throw new IOError(e);
      }
      // The claim must last until the machine itself says that it holds these ranges.
      member.machine().ask(this::endRestoring).join();
      LOG.info(
          "installed a snapshot of group {} at entry {}", member.group(), first.getAppliedIndex());
      return first.getAppliedIndex();
    }

    private List<KeyRange> beginRestoring(StateMachine machine) {
      List<KeyRange> former = Ranges.heldBy(machine);
      machine.restoring();
      return former;
    }

    private long endRestoring(StateMachine machine) {
      machine.restored();
      return machine.appliedIndex();
    }
  }
}
