package org.branchgraph.core.net;

import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;

/**
 * Takes one lane's calls round a broken link, by way of a node that reaches both of its ends.
 * Without it, a leader that has its majority would serve nobody on the far side of that link.
 */
public final class Relays {
  private static final Method<Forwarded, BytesValue> FORWARD =
      new Method<>("net.forward", Forwarded.parser(), BytesValue.parser());
  private static final Method<Empty, Empty> PING =
      new Method<>("net.ping", Empty.parser(), Empty.parser());
  private static final long PING_MILLIS = 500;

  /** The direct way is given this much longer than the relay took. */
  private static final long HEAD_START_MILLIS = 100;

  private static final long RECHECK_MILLIS = 1000;

  private final Rpc rpc;
  private final Lane lane;

  private final Map<String, String> ways;
  private final Set<String> watched;

  /** What a node's lanes share, so that one of them tests a link for all. */
  static final class Shared {
    /** For each node that only another one reaches: that other. */
    private final Map<String, String> ways = new ConcurrentHashMap<>();

    private final Set<String> watched = ConcurrentHashMap.newKeySet();
  }

  Relays(Rpc rpc, Shared shared) {
    ways = shared.ways;
    watched = shared.watched;
    this.rpc = rpc;
    lane = rpc.lane();
    rpc.serve(FORWARD, (slot, call) -> forward(slot, rpc.served(call.getMethod()), call));
    rpc.serveSteps(PING, (slot, request) -> Promise.of(request));
  }

  /** As {@link Rpc#call}: the request is sent once, by one way. */
  public <Q extends MessageLite, R extends MessageLite> Promise<R> call(
      String node, int slot, Method<Q, R> method, Q request, Deadline deadline) {
    String via = ways.isEmpty() ? null : ways.get(node);
    return via == null
        ? rpc.call(node, slot, method, request, deadline)
        : callVia(via, node, slot, method, request, deadline);
  }

  /** By the direct way. */
  public Promise<Empty> ping(String node, long millis) {
    return rpc.call(
        node, Exchange.CONTROL_SLOT, PING, Empty.getDefaultInstance(), lane.deadline(millis));
  }

  /** To be told when a node has not answered, although another has heard from it. Does not wait. */
  public void consider(String node, String via) {
    if (!node.equals(rpc.self())
        && !via.equals(rpc.self())
        && !via.equals(node)
        && watched.add(node)) {
      lane.start(() -> watch(node, via));
    }
  }

  private void watch(String node, String via) {
    try {
      while (isOnlyWay(node, via)) {
        ways.put(node, via);
        lane.sleep(RECHECK_MILLIS);
      }
    } finally {
      ways.remove(node);
      watched.remove(node);
    }
  }

  private boolean isOnlyWay(String node, String via) {
    Empty ping = Empty.getDefaultInstance();
    Promise<Done> answeredDirectly = new Promise<>();
    ping(node, 2 * PING_MILLIS)
        .onDone(
            reply -> {
              if (reply.failure() == null) {
                answeredDirectly.complete(Done.DONE);
              }
            });
    return callVia(via, node, Exchange.CONTROL_SLOT, PING, ping, lane.deadline(PING_MILLIS))
                .settle()
            == null
        && !answeredDirectly.endsBy(lane.deadline(HEAD_START_MILLIS));
  }

  private <Q extends MessageLite, R extends MessageLite> Promise<R> callVia(
      String via, String node, int slot, Method<Q, R> method, Q request, Deadline deadline) {
    Forwarded call =
        Forwarded.newBuilder()
            .setNode(node)
            .setMethod(method.id())
            .setRequest(request.toByteString())
            .setPatienceMillis(deadline.millisLeft())
            .build();
    Promise<R> result = new Promise<>();
    rpc.call(via, slot, FORWARD, call, deadline)
        .onDone(
            reply -> {
              Failure failure = reply.failure();
              if (failure == null) {
                result.complete(Protos.parse(method.reply(), reply.await().getValue()));
              } else {
                result.fail(failure);
              }
            });
    return result;
  }

  private <Q extends MessageLite, R extends MessageLite> BytesValue forward(
      int slot, Method<Q, R> method, Forwarded call) {
    Q request = Protos.parse(method.request(), call.getRequest());
    Deadline deadline = lane.deadline(call.getPatienceMillis());
    return BytesValue.of(
        rpc.call(call.getNode(), slot, method, request, deadline).await().toByteString());
  }
}
