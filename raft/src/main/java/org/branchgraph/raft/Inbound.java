package org.branchgraph.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.branchgraph.core.log.Member;
import org.branchgraph.raft.format.Fetch;
import org.jspecify.annotations.Nullable;

/**
 * Hands the other members' requests to the library. Appends are handled on the socket's thread, in
 * order; whatever may wait for the disk goes to a worker.
 */
final class Inbound {
  /** Well below the library's ring: a full one would block the socket's thread. */
  private static final int APPENDS_MAX = Library.RING_SLOTS / 4;

  private static final int SLOW_REQUESTS_MAX = 16;
  private static final Message BUSY = Post.error(RaftError.EBUSY, "busy");
  private static final Message SILENT = Post.error(RaftError.EAGAIN, "not taking part");
  private static final Parser<AppendEntriesRequest> APPEND =
      AppendEntriesRequest.getDefaultInstance().getParserForType();

  private final GroupMember member;
  private final Semaphore appends = new Semaphore(APPENDS_MAX);
  private final Semaphore slowRequests = new Semaphore(SLOW_REQUESTS_MAX);
  private final AtomicBoolean installing = new AtomicBoolean();

  /** Appends held back while the lane lags. The leader sends only so many without an answer. */
  private final Queue<Runnable> parked = new ArrayDeque<>();

  Inbound(GroupMember member) {
    this.member = member;
  }

  void handle(Post.Request request, byte[] frame) {
    Consumer<Message> answer = reply -> member.post().answer(member, request, reply);
    Member sender = request.route().peer();
    switch (request.envelope().kind()) {
      case APPEND -> append(sender, Envelope.body(APPEND, frame), answer);
      case COMMITTED -> append(sender, Envelope.body(APPEND, frame), reply -> {});
      case VOTE, TIMEOUT_NOW, INSTALL, FETCH -> {
        if (slowRequests.tryAcquire()) {
          // A new group's first vote may arrive just before this member is vouched for.
          member.whenStarted(() -> handleSlowly(request.envelope().kind(), frame, answer));
        } else {
          answer.accept(BUSY);
        }
      }
      case REPLY, REFUSAL, GREETING, NEWS -> {}
    }
  }

  /** The lane has caught up. */
  void resume() {
    member.host().loop().execute(member.host().alarm().guard(this::runParked));
  }

  private void append(Member leader, AppendEntriesRequest request, Consumer<Message> answer) {
    if (!member.isRunning()) {
      answer.accept(SILENT);
      return;
    }
    member.elections().settled(leader.getNode());
    if (request.getEntriesCount() == 0) {
      answer.accept(member.node().handleAppendEntriesRequest(request, Library.replyTo(answer)));
    } else if (appends.tryAcquire()) {
      park(() -> appendEntries(request, answer.andThen(reply -> appends.release())));
    } else {
      answer.accept(BUSY);
    }
  }

  private void appendEntries(AppendEntriesRequest request, Consumer<Message> answer) {
    answerIfKnown(
        member.node().handleAppendEntriesRequest(request, Library.replyTo(answer)), answer);
  }

  private synchronized void park(Runnable append) {
    parked.add(append);
    runParked();
  }

  private synchronized void runParked() {
    while (!parked.isEmpty() && !member.applier().stalled()) {
      parked.remove().run();
    }
  }

  private void handleSlowly(Envelope.Kind kind, byte[] frame, Consumer<Message> answer) {
    try {
      switch (kind) {
        case VOTE ->
            answer.accept(
                vote(
                    Envelope.body(
                        RequestVoteRequest.getDefaultInstance().getParserForType(), frame)));
        case TIMEOUT_NOW -> {
          var request =
              Envelope.body(TimeoutNowRequest.getDefaultInstance().getParserForType(), frame);
          answerIfKnown(
              member.node().handleTimeoutNowRequest(request, Library.replyTo(answer)), answer);
        }
        case INSTALL ->
            install(
                Envelope.body(
                    InstallSnapshotRequest.getDefaultInstance().getParserForType(), frame),
                answer);
        default -> answer.accept(member.snapshots().fetch(Envelope.body(Fetch.parser(), frame)));
      }
    } catch (IllegalStateException e) {
      // The library's way of saying that it is shutting down.
      if (member.isRunning()) {
        throw e;
      }
    } finally {
      slowRequests.release();
    }
  }

  private Message vote(RequestVoteRequest request) {
    boolean stateless = member.entries().ledger().state().getSnapshot().isEmpty();
    if (stateless && !member.vouching().hasWaitedForWitnesses()) {
      return SILENT;
    } else if (!request.getPreVote()) {
      return member.node().handleRequestVoteRequest(request);
    } else if (!stateless) {
      return member.elections().lease().call(() -> member.node().handlePreVoteRequest(request));
    }
    // A founder that missed the split knows no configuration, so the library would refuse everyone.
    long term = member.votes().getTerm();
    boolean granted = request.getTerm() > term && member.node().getLeaderId() == null;
    return RequestVoteResponse.newBuilder().setTerm(term).setGranted(granted).build();
  }

  private void install(InstallSnapshotRequest request, Consumer<Message> answer) {
    if (!installing.compareAndSet(false, true)) {
      answer.accept(BUSY);
      return;
    }
    Consumer<Message> finish =
        reply -> {
          member.snapshots().endDownload();
          installing.set(false);
          answer.accept(reply);
        };
    member.snapshots().expectDownload(request);
    answerIfKnown(member.node().handleInstallSnapshot(request, Library.replyTo(finish)), finish);
  }

  /** The library returns null when it is going to answer through the closure. */
  private static void answerIfKnown(@Nullable Message reply, Consumer<Message> answer) {
    if (reply != null) {
      answer.accept(reply);
    }
  }
}
