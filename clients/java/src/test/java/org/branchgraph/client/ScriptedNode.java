package org.branchgraph.client;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.grpc.BindableService;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;
import org.branchgraph.api.Committed;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.OpenSession;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;

/** A node that answers as a test says, for faults that a real one cannot be timed to show. */
final class ScriptedNode implements AutoCloseable {
  /** In place of a reply: the stream breaks. */
  static final Reply.Builder CRASH = Reply.newBuilder();

  /** In place of a reply: nothing is heard from the node ever again. */
  static final Reply.Builder FREEZE = Reply.newBuilder();

  /** In place of a reply: the request stays unanswered, while others are served. */
  static final Reply.Builder STUCK = Reply.newBuilder();

  /** In place of a reply: the stream ends, as over a message that is too heavy for the heap. */
  static final Reply.Builder TOO_HEAVY = Reply.newBuilder();

  final List<Request> received = new CopyOnWriteArrayList<>();
  volatile Function<Request, Reply.Builder> script = request -> committed(1);
  final List<String> lanesAskedFor = new CopyOnWriteArrayList<>();
  final List<Request> hurried = new CopyOnWriteArrayList<>();
  final Semaphore sessionsOpened = new Semaphore(0);
  final Semaphore pings = new Semaphore(0);
  volatile int queuedMillis;
  final AtomicBoolean hasNoQueueOnce = new AtomicBoolean();
  volatile boolean draining;
  volatile boolean cutOff;
  volatile boolean cold;
  volatile List<String> peers = List.of();
  volatile List<String> partners = List.of();
  volatile List<String> shutOut = List.of();
  private volatile boolean frozen;
  private final Server server;
  private final SharedPort port;

  ScriptedNode(BindableService... others) throws IOException {
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
            .maxInboundMessageSize(32 << 20)
            .addServices(Stream.of(others).map(BindableService::bindService).toList())
            .build()
            .start();
    port = new SharedPort(server.getPort(), this::serve);
  }

  static Reply.Builder committed(long stamp) {
    return Reply.newBuilder().setCommitted(Committed.newBuilder().setStamp(stamp));
  }

  static Reply.Builder problem(ErrorCode code) {
    return Reply.newBuilder().setProblem(Problem.newBuilder().setCode(code).setMessage("scripted"));
  }

  String address() {
    return "127.0.0.1:" + port.port();
  }

  List<Request> commits() {
    return received.stream().filter(Request::hasCommit).toList();
  }

  private void serve(DataInputStream in, OutputStream out) throws IOException {
    int lane = OpenSession.parseFrom(in.readNBytes(in.readInt())).getLane();
    if (lane != 0) {
      lanesAskedFor.add(Integer.toString(lane));
    }
    sessionsOpened.release();
    answer(Requests.getDefaultInstance(), out);
    while (answer(Requests.parseFrom(in.readNBytes(in.readInt())), out)) {}
    in.transferTo(OutputStream.nullOutputStream());
  }

  private static void send(Replies.Builder replies, OutputStream client) throws IOException {
    byte[] frame = replies.build().toByteArray();
    client.write(Bytes.concat(Ints.toByteArray(frame.length), frame));
  }

  /** Returns whether the session goes on. */
  private boolean answer(Requests requests, OutputStream client) throws IOException {
    var replies =
        Replies.newBuilder()
            .setNow(42)
            .setDraining(draining)
            .setCutOff(cutOff)
            .setCold(cold)
            .setQueuedMillis(hasNoQueueOnce.getAndSet(false) ? 0 : queuedMillis)
            .addAllNodes(peers)
            .addAllPartners(partners);
    if (!shutOut.isEmpty()) {
      replies.getShutOutBuilder().setCatalogVersion(1).addAllClientAddresses(shutOut);
    }
    for (Request request : requests.getRequestsList()) {
      received.add(request);
      if (!requests.getPatient()) {
        hurried.add(request);
      }
      if (request.hasRollback()) {
        continue;
      }
      Reply.Builder reply = script.apply(request);
      if (reply == CRASH) {
        throw new IOException("scripted");
      } else if (reply == TOO_HEAVY) {
        send(Replies.newBuilder().setEnd(problem(ErrorCode.INVALID_ARGUMENT).getProblem()), client);
        return false;
      }
      frozen |= reply == FREEZE;
      if (reply != STUCK) {
        replies.addReplies(reply.clone().setId(request.getId()));
      }
    }
    if (requests.getRequestsCount() == 0) {
      pings.release();
    }
    if (!frozen) {
      send(replies, client);
    }
    return true;
  }

  @Override
  public void close() {
    port.close();
    server.shutdownNow();
  }
}
