package org.branchgraph.server;

import static org.branchgraph.core.runtime.Failure.Kind.DENIED;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import com.google.common.collect.Iterables;
import io.grpc.MethodDescriptor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.branchgraph.api.Accepted;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;
import org.branchgraph.api.RetireRequest;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.transaction.read.ReplyBatch;
import org.branchgraph.core.transaction.session.Session;
import org.branchgraph.core.transaction.session.Surroundings;

/**
 * A stand-in for the node behind the front end. It answers a batch's first request, whose timeout
 * stands for the size of the reply.
 */
final class EchoNode {
  static final String TOKEN = "secret";
  static final String SLOW_TOKEN = "unknown while the catalog is out of reach";

  /** It draws thrice this for a request. Beside two of those, no third fits a heap of 1 GiB. */
  static final int LARGE_BYTES = 50 << 20;

  final HeapBudget heap;
  final Semaphore largeReceived = new Semaphore(0);
  final Semaphore streamClosed = new Semaphore(0);
  final Semaphore renewed = new Semaphore(0);
  final AtomicInteger batches = new AtomicInteger();

  /** Each answers a large request. For the lane. */
  final List<Runnable> heldBack = new ArrayList<>();

  private final List<Runnable> revocations = new CopyOnWriteArrayList<>();
  private final boolean greets;

  EchoNode(long heapBytes, boolean greets) {
    heap = new HeapBudget(heapBytes);
    this.greets = greets;
  }

  Frontend frontend(Lane lane) {
    return new Entrance(lane);
  }

  void revokeToken() {
    revocations.forEach(Runnable::run);
  }

  private final class Entrance implements Frontend {
    private final Lane lane;

    Entrance(Lane lane) {
      this.lane = lane;
    }

    @Override
    public Lane lane() {
      return lane;
    }

    @Override
    public Collection<MethodDescriptor<?, ?>> methods() {
      return List.of(ClusterGrpc.getRetireNodeMethod());
    }

    @Override
    public Caller authenticate(String token, Deadline deadline) {
      if (token.equals(SLOW_TOKEN)) {
        lane.sleep(30_000);
      }
      if (!token.equals(TOKEN)) {
        throw DENIED.because("unknown token");
      }
      return Caller.SYSTEM;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <Q, R> R call(MethodDescriptor<Q, R> method, String token, Q request, Deadline limit) {
      String node = ((RetireRequest) request).getNode();
      if (!node.isEmpty()) {
        throw NOT_FOUND.because("no node " + node);
      }
      return (R) Accepted.getDefaultInstance();
    }

    @Override
    public Frontend.Stream open(
        String token, Consumer<ReplyBatch> replies, Consumer<Failure> ended) {
      authenticate(token, lane.deadline(0));
      revocations.add(() -> lane.execute(() -> ended.accept(DENIED.because("revoked"))));
      if (greets) {
        replies.accept(ReplyBatch.of(Replies.getDefaultInstance()));
      }
      return new Echo(replies);
    }
  }

  private final class Echo implements Frontend.Stream {
    private final List<Account> accounts = new ArrayList<>();
    private final Consumer<ReplyBatch> replies;

    Echo(Consumer<ReplyBatch> replies) {
      this.replies = replies;
    }

    @Override
    public Surroundings surroundings(int branch) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void receive(byte[] frame, Runnable started) {
      receive(Protos.parseClients(Requests.parser(), frame), started);
    }

    @Override
    public void receive(Requests requests, Runnable started) {
      batches.incrementAndGet();
      started.run();
      Request first = Iterables.getFirst(requests.getRequestsList(), Request.getDefaultInstance());
      Reply.Builder reply = Reply.newBuilder().setId(first.getId());
      reply.setBetterNode("x".repeat(Math.clamp(first.getTimeoutMillis(), 0, LARGE_BYTES)));
      Runnable answer =
          () -> replies.accept(ReplyBatch.of(Replies.newBuilder().addReplies(reply).build()));
      if (requests.getSerializedSize() < LARGE_BYTES) {
        answer.run();
      } else {
        Account account = heap.open();
        account.add(3L * LARGE_BYTES);
        accounts.add(account);
        heldBack.add(
            () -> {
              account.close();
              answer.run();
            });
        largeReceived.release();
      }
    }

    @Override
    public List<String> answering() {
      return List.of();
    }

    @Override
    public void meterWith(Session.Meter meter) {}

    @Override
    public void renew() {
      renewed.release();
    }

    @Override
    public void close() {
      accounts.forEach(Account::close);
      streamClosed.release();
    }
  }
}
