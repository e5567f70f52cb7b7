package org.branchgraph.client;

import io.grpc.BindableService;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Stream;
import org.branchgraph.api.Committed;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;
import org.branchgraph.api.TransactionsGrpc;

/** A node that answers as a test says, for faults that a real one cannot be timed to show. */
final class ScriptedNode extends TransactionsGrpc.TransactionsImplBase implements AutoCloseable {
  /** In place of a reply: the stream breaks. */
  static final Reply.Builder CRASH = Reply.newBuilder();

  /** In place of a reply: nothing is heard from the node ever again. */
  static final Reply.Builder FREEZE = Reply.newBuilder();

  /** In place of a reply: the stream ends, as over a message that is too heavy for the heap. */
  static final Reply.Builder TOO_HEAVY = Reply.newBuilder();

  final List<Request> received = new CopyOnWriteArrayList<>();
  volatile Function<Request, Reply.Builder> script = request -> committed(1);
  final List<String> lanesAskedFor = new CopyOnWriteArrayList<>();
  final Semaphore sessionsOpened = new Semaphore(0);
  volatile boolean draining;
  volatile List<String> peers = List.of();
  volatile List<String> partners = List.of();
  private volatile boolean frozen;
  private final Server server;

  ScriptedNode(BindableService... others) throws IOException {
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
            .maxInboundMessageSize(32 << 20)
            .addService(ServerInterceptors.intercept(this, new LaneRecorder()))
            .addServices(Stream.of(others).map(BindableService::bindService).toList())
            .build()
            .start();
  }

  private final class LaneRecorder implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      String lane =
          headers.get(Metadata.Key.of("branchgraph-lane", Metadata.ASCII_STRING_MARSHALLER));
      if (lane != null) {
        lanesAskedFor.add(lane);
      }
      return next.startCall(call, headers);
    }
  }

  static Reply.Builder committed(long stamp) {
    return Reply.newBuilder().setCommitted(Committed.newBuilder().setStamp(stamp));
  }

  static Reply.Builder problem(ErrorCode code) {
    return Reply.newBuilder().setProblem(Problem.newBuilder().setCode(code).setMessage("scripted"));
  }

  String address() {
    return "127.0.0.1:" + server.getPort();
  }

  List<Request> commits() {
    return received.stream().filter(Request::hasCommit).toList();
  }

  @Override
  public StreamObserver<Requests> session(StreamObserver<Replies> client) {
    sessionsOpened.release();
    answer(Requests.getDefaultInstance(), client);
    return new StreamObserver<>() {
      @Override
      public void onNext(Requests requests) {
        answer(requests, client);
      }

      @Override
      public void onError(Throwable error) {}

      @Override
      public void onCompleted() {}
    };
  }

  private void answer(Requests requests, StreamObserver<Replies> client) {
    var replies =
        Replies.newBuilder()
            .setNow(42)
            .setDraining(draining)
            .addAllNodes(peers)
            .addAllPartners(partners);
    for (Request request : requests.getRequestsList()) {
      received.add(request);
      if (request.hasRollback()) {
        continue;
      }
      Reply.Builder reply = script.apply(request);
      if (reply == CRASH || reply == TOO_HEAVY) {
        client.onError(
            (reply == CRASH ? Status.UNAVAILABLE : Status.INVALID_ARGUMENT).asException());
        return;
      }
      frozen |= reply == FREEZE;
      replies.addReplies(reply.clone().setId(request.getId()));
    }
    if (!frozen) {
      client.onNext(replies.build());
    }
  }

  @Override
  public void close() {
    server.shutdownNow();
  }
}
