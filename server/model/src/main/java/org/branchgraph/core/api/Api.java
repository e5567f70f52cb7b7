package org.branchgraph.core.api;

import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Footprint;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Invariants;

/**
 * One lane's public calls, apart from the session stream. All are unary; long results are paged.
 */
public final class Api {
  /** So many calls may be under way that even a short reply must be counted. */
  private static final int UNCOUNTED_REPLY_BYTES = 1 << 10;

  /**
   * Runs in a fiber, and refuses by throwing a {@link org.branchgraph.core.runtime.Failure}. The
   * deadline has the call's account, by which the heap's guard can stop it. A handler that holds
   * much while it waits {@linkplain Account#reserve reserves} that first.
   */
  @FunctionalInterface
  public interface Handler<Q, R> {
    R handle(Caller caller, Q request, Deadline deadline);
  }

  private record Entry<Q, R>(
      MethodDescriptor<Q, R> method, Caller.Role role, Handler<Q, R> handler) {}

  private final Map<String, Entry<?, ?>> entries = new LinkedHashMap<>();

  private final HeapBudget heap;

  public Api(HeapBudget heap) {
    this.heap = heap;
  }

  public <Q, R> void serve(MethodDescriptor<Q, R> method, Caller.Role role, Handler<Q, R> handler) {
    entries.put(method.getFullMethodName(), new Entry<>(method, role, handler));
  }

  public Collection<MethodDescriptor<?, ?>> methods() {
    return entries.values().stream().<MethodDescriptor<?, ?>>map(Entry::method).toList();
  }

  /** Whether the call is one that a reader may make. */
  public boolean onlyReads(MethodDescriptor<?, ?> method) {
    Entry<?, ?> entry = Invariants.present(entries.get(method.getFullMethodName()), "a handler");
    return entry.role() == Caller.Role.READER;
  }

  /**
   * Checks the caller's role, and runs the call on an account of its own, which holds the reply
   * until this returns.
   *
   * @param runner runs the work by the deadline that it is given, in any fiber of the lane
   */
  public <Q, R> R call(
      MethodDescriptor<Q, R> method,
      Caller caller,
      Q request,
      Deadline deadline,
      BiFunction<Deadline, Function<Deadline, R>, R> runner) {
    try (Account account = heap.openForCall()) {
      return runner.apply(
          deadline.chargedTo(account),
          paid -> {
            Supplier<R> handler = () -> callWithin(method, caller, request, paid);
            // The status is needed most when a node is in trouble.
            return method.isSafe() && !method.equals(ClusterGrpc.getGetStatusMethod())
                ? withRoomForReply(handler, paid)
                : handler.get();
          });
    }
  }

  /** A reply that finds no room is dropped, and built again once there is some. */
  private <R> R withRoomForReply(Supplier<R> handler, Deadline deadline) {
    Account account = deadline.account();
    while (true) {
      R reply = handler.get();
      long lacking = weight((MessageLite) reply) - account.used();
      if (lacking <= 0 || account.tryReserve(lacking)) {
        return reply;
      }
      // Otherwise the suspended frame would keep it alive.
      reply = null;
      // It keeps out of the line, whose first would hold up the handler's own accounts.
      Deadline patience = Account.patience(deadline);
      for (int tries = 0; !account.tryReserve(lacking); tries++) {
        patience.backOff(tries, heap.shortage());
      }
    }
  }

  private static long weight(MessageLite reply) {
    return reply.getSerializedSize() <= UNCOUNTED_REPLY_BYTES ? 0 : Footprint.of(reply);
  }

  /** For a handler that serves its call by another, on the same account and in the same fiber. */
  public <Q, R> R callWithin(
      MethodDescriptor<Q, R> method, Caller caller, Q request, Deadline deadline) {
    @SuppressWarnings("unchecked") // It was registered under this very method.
    Entry<Q, R> entry =
        (Entry<Q, R>) Invariants.present(entries.get(method.getFullMethodName()), "a handler");
    caller.require(entry.role());
    return entry.handler().handle(caller, request, deadline);
  }
}
