package org.branchgraph.core.net;

import static org.branchgraph.core.runtime.Failure.Kind.NO_REPLY;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.protobuf.MessageLite;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pace;
import org.branchgraph.core.runtime.Pacer;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.runtime.SteadyMap;

/** One lane's end of the calls between lanes. Calls within a node are not serialized. */
public final class Rpc {
  private static final long EXPIRY_SLACK_NANOS = 25_000_000;

  /** A call made as its caller's time runs out may still tidy something up. */
  private static final int PATIENCE_MILLIS_MIN = 500;

  /** Runs in a fiber of its own. A {@link Failure} that it throws reaches the caller. */
  @FunctionalInterface
  public interface Handler<Q, R> {
    R handle(int slot, Q request);
  }

  /** A handler that needs no fiber: it never waits, but returns what will hold its answer. */
  @FunctionalInterface
  public interface Step<Q, R> {
    Promise<R> start(int slot, Q request);
  }

  private record Service<Q extends MessageLite, R extends MessageLite>(
      Method<Q, R> method, Step<Q, R> step) {
    Promise<R> start(int slot, byte[] frame) {
      return step.start(slot, Protos.parse(method.request(), frame, Frame.BYTES));
    }
  }

  private record Call<R extends MessageLite>(
      String node, Method<?, R> method, long deadlineNanos, Promise<R> result) {
    void complete(byte[] frame) {
      result.complete(Protos.parse(method.reply(), frame, Frame.BYTES));
    }
  }

  private final Network network;
  private final Lane lane;
  private final Pacer pacer;
  private final int laneIndex;
  private final IntFunction<Rpc> localEndpoints;
  private final Int2ObjectMap<Service<?, ?>> services = new Int2ObjectOpenHashMap<>();
  private final Long2ObjectMap<Call<?>> calls = new SteadyMap<>();
  private final Relays relays;
  private BooleanSupplier upgradeIsFinished = () -> false;
  private Predicate<String> numbersKindsTheOldWay = _ -> false;
  private boolean peersAreNew;
  private long lastCall;

  /** When calls are next checked for their deadlines; the maximum for never. */
  private long checkNanos = Long.MAX_VALUE;

  Rpc(
      Network network,
      Lane lane,
      Pacer pacer,
      int laneIndex,
      IntFunction<Rpc> localEndpoints,
      Relays.Shared relayed) {
    this.network = network;
    this.lane = lane;
    this.pacer = pacer;
    this.laneIndex = laneIndex;
    this.localEndpoints = localEndpoints;
    // A late answer to a call made before a restart must match no new call.
    lastCall = lane.random().nextLong();
    relays = new Relays(this, relayed);
  }

  public Relays relays() {
    return relays;
  }

  /** Once that says yes, calls may be {@link Pace.Urgency#PIPELINED}. */
  public void namePipelinedCallsOnce(BooleanSupplier allNodesKnowThem) {
    upgradeIsFinished = allNodesKnowThem;
  }

  /** Names the peers that may run release 0.4.1; see {@link Frame}. */
  public void useOldFailureCodesWith(Predicate<String> nodes) {
    numbersKindsTheOldWay = nodes;
  }

  public Lane lane() {
    return lane;
  }

  /** The node's, for all of its background work. */
  public Pacer pacer() {
    return pacer;
  }

  /** The number of the lane of this node that serves the slot, or 0 if that is this one. */
  public int otherLaneFor(int slot) {
    Rpc target = localEndpoints.apply(slot);
    return equals(target) ? 0 : target.laneIndex;
  }

  /** A slot by which calls come to this lane. */
  public int ownSlot() {
    int slot = 0;
    while (!equals(localEndpoints.apply(slot))) {
      slot++;
    }
    return slot;
  }

  public String self() {
    return network.self();
  }

  /** See {@link Network#reaches}. */
  public boolean reaches(String node) {
    return network.reaches(node);
  }

  public <Q extends MessageLite, R extends MessageLite> void serve(
      Method<Q, R> method, Handler<Q, R> handler) {
    serveSteps(method, (slot, request) -> lane.spawn(() -> handler.handle(slot, request)));
  }

  /** Each call must get a promise of its own, since a caller that gives up fails it. */
  public <Q extends MessageLite, R extends MessageLite> void serveSteps(
      Method<Q, R> method, Step<Q, R> step) {
    Object earlier = services.put(method.id(), new Service<>(method, step));
    Invariants.check(earlier == null, "one handler for " + method.name());
  }

  /** Sends the request once. Fails with {@code NO_REPLY} if no answer comes by the deadline. */
  public <Q extends MessageLite, R extends MessageLite> Promise<R> call(
      String node, int slot, Method<Q, R> method, Q request, Deadline deadline) {
    Pace.Urgency urgency = note(urgencyOfCalls());
    if (!node.equals(self())) {
      Call<R> call = register(node, method, deadline, new Promise<>());
      int patience = Math.clamp(deadline.millisLeft(), PATIENCE_MILLIS_MIN, Integer.MAX_VALUE);
      network.send(
          node,
          new Frame(Frame.REQUEST, laneIndex, lastCall, method.id(), slot, patience, urgency)
              .with(request));
      return call.result();
    }
    Rpc target = localEndpoints.apply(slot);
    Promise<R> result =
        equals(target)
            ? start(method, slot, request)
            : handOver(target, method, slot, request, urgency);
    if (!result.isDone()) {
      register(node, method, deadline, result);
      long id = lastCall;
      result.onDone(unused -> calls.remove(id));
    }
    return result;
  }

  private Pace.Urgency urgencyOfCalls() {
    Pace.Urgency urgency = lane.pace().ofClients();
    if (urgency != Pace.Urgency.PATIENT || !lane.pace().isPipelined()) {
      return urgency;
    }
    peersAreNew = peersAreNew || upgradeIsFinished.getAsBoolean();
    return peersAreNew ? Pace.Urgency.PIPELINED : urgency;
  }

  private Pace.Urgency note(Pace.Urgency urgency) {
    if (urgency != Pace.Urgency.NEUTRAL) {
      pacer.noteRequest();
    }
    return urgency;
  }

  private <Q extends MessageLite, R extends MessageLite> Promise<R> handOver(
      Rpc target, Method<Q, R> method, int slot, Q request, Pace.Urgency urgency) {
    Promise<R> result = new Promise<>();
    target.lane.execute(
        () -> {
          target.lane.pace().notePeer(urgency);
          target
              .start(method, slot, request)
              .onDone(done -> lane.execute(() -> result.follow(done)));
        });
    return result;
  }

  private <R extends MessageLite> Call<R> register(
      String node, Method<?, R> method, Deadline deadline, Promise<R> result) {
    Call<R> call = new Call<>(node, method, deadline.nanos(), result);
    calls.put(++lastCall, call);
    checkExpiryAt(deadline.nanos());
    return call;
  }

  @SuppressWarnings("unchecked") // The service was registered under this very method.
  private <Q extends MessageLite, R extends MessageLite> Promise<R> start(
      Method<Q, R> method, int slot, Q request) {
    try {
      return ((Service<Q, R>) service(method.id())).step().start(slot, request);
    } catch (RuntimeException thrown) {
      return Promise.failed(Failure.of(thrown, lane));
    }
  }

  private Promise<? extends MessageLite> start(Frame header, byte[] frame) {
    try {
      return service(header.code()).start(header.slot(), frame);
    } catch (RuntimeException thrown) {
      return Promise.failed(Failure.of(thrown, lane));
    }
  }

  Method<?, ?> served(int method) {
    return service(method).method();
  }

  private Service<?, ?> service(int method) {
    Service<?, ?> service = services.get(method);
    if (service == null) {
      throw UNAVAILABLE.because("node " + self() + " does not serve that call");
    }
    return service;
  }

  /**
   * Drops a request whose caller has given up, as the network might have. Serving it would only
   * delay the caller's next try, and a lane that had once fallen behind would never catch up.
   */
  void answer(String node, Frame header, byte[] frame, long arrivedNanos) {
    if (lane.nanos() - arrivedNanos > header.patienceMillis() * 1_000_000L) {
      return;
    }
    lane.pace().notePeer(note(header.urgency()));
    start(header, frame)
        .onDone(
            done -> {
              Failure failure = done.failure();
              network.sendToLane(
                  node,
                  header.callerLane(),
                  failure == null
                      ? header.reply(done.await())
                      : header.reply(failure, numbersKindsTheOldWay.test(node)));
            });
  }

  void answered(Frame header, byte[] frame) {
    Call<?> call = calls.remove(header.call());
    if (call == null) {
      return;
    }
    if (header.type() == Frame.REPLY) {
      call.complete(frame);
    } else {
      call.result().fail(header.failure(frame, numbersKindsTheOldWay.test(call.node())));
    }
  }

  void lost(String node) {
    giveUp(call -> call.node().equals(node));
  }

  /**
   * One timer serves all calls, since nearly all of them are answered in time. It sleeps through a
   * long poll, which an idle node always has under way.
   */
  private void checkExpiryAt(long nanos) {
    if (nanos + EXPIRY_SLACK_NANOS >= checkNanos) {
      return;
    }
    long now = lane.nanos();
    long due = Math.max(nanos, now + EXPIRY_SLACK_NANOS);
    if (due < checkNanos) {
      checkNanos = due;
      lane.schedule(Math.ceilDiv(due - now, 1_000_000), () -> checkExpiry(due));
    }
  }

  private void checkExpiry(long due) {
    if (due == checkNanos) {
      checkNanos = Long.MAX_VALUE;
      long now = lane.nanos();
      giveUp(call -> call.deadlineNanos() <= now);
    }
  }

  /** Also sees to it that the other calls are checked in time. */
  private void giveUp(Predicate<Call<?>> hopeless) {
    List<Call<?>> ended = new ArrayList<>(0);
    long earliest = Long.MAX_VALUE;
    for (Iterator<Call<?>> each = calls.values().iterator(); each.hasNext(); ) {
      Call<?> call = each.next();
      if (hopeless.test(call)) {
        ended.add(call);
        each.remove();
      } else {
        earliest = Math.min(earliest, call.deadlineNanos());
      }
    }
    if (!calls.isEmpty()) {
      checkExpiryAt(earliest);
    }
    for (Call<?> call : ended) {
      call.result().fail(NO_REPLY.because("no answer from " + call.node()));
    }
  }
}
