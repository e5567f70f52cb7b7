package org.branchgraph.core.transaction.session;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;
import org.branchgraph.api.ShutOutNodes;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Pace;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.runtime.SteadyMap;
import org.branchgraph.core.transaction.commit.Resolver;
import org.branchgraph.core.transaction.commit.StartQueue;
import org.branchgraph.core.transaction.read.ReplyBatch;
import org.branchgraph.core.transaction.read.ReplyDraft;
import org.branchgraph.core.usage.UsageMeter;
import org.jspecify.annotations.Nullable;

/**
 * One client's stream. Each request gets a fiber, and replies that are ready together go together.
 */
public final class Session {
  private static final long SILENCE_NANOS_MAX = TimeUnit.SECONDS.toNanos(60);
  public static final long TRANSACTION_MILLIS_MAX = TimeUnit.HOURS.toMillis(24);
  private static final long DEFAULT_TIMEOUT_MILLIS = 10_000;

  private static final long TRAVEL_MILLIS_MAX = 2000;
  private static final long STANDSTILL_MILLIS_MIN = 1000;
  private static final int BUSY_REQUESTS = 48;
  private static final int BATCH_BYTES = 1 << 20;

  /** Told of each request as it arrives. */
  @FunctionalInterface
  public interface Meter {
    void received(long requestId, Request.OperationCase operation);
  }

  private final Clock clock;
  private final AdmissionControl.User admission;
  private final Referrals referrals;
  private final Resolver resolver;
  private final Supplier<ClientTransaction> transactions;
  private final Consumer<Session> whenClosed;
  private final Lane lane;
  private final Caller caller;
  private final UsageMeter usage;
  private final Consumer<ReplyBatch> client;
  private final StartQueue.Line line;
  private final Long2ObjectMap<ClientTransaction> open = new SteadyMap<>();
  private final BooleanSupplier isClosed = () -> this.closed;
  private final Runnable dueFlush = this::flushAsDue;
  private Meter meter = (requestId, operation) -> {};
  private ReplyBatch outgoing = new ReplyBatch();
  private int inFlight;
  private boolean pipelined;
  private boolean flushDue;
  private long batchesSent;
  private long heardNanos;
  private long nodesDueNanos;
  private @Nullable List<String> toldShutOut;
  private boolean closed;

  Session(
      Lane lane,
      Clock clock,
      AdmissionControl.User admission,
      StartQueue starts,
      Referrals referrals,
      Resolver resolver,
      Caller caller,
      UsageMeter usage,
      Supplier<ClientTransaction> transactions,
      Consumer<ReplyBatch> client,
      Consumer<Session> whenClosed) {
    this.lane = lane;
    this.clock = clock;
    this.admission = admission;
    this.referrals = referrals;
    this.resolver = resolver;
    this.transactions = transactions;
    this.whenClosed = whenClosed;
    this.caller = caller;
    this.usage = usage;
    this.client = client;

    line = starts.new Line(caller, this::start);
    heardNanos = lane.nanos();
    nodesDueNanos = heardNanos;
  }

  public void meterWith(Meter next) {
    meter = next;
  }

  /** As the other, for an encoded batch. A malformed one is refused whole. */
  public void receive(byte[] frame, Runnable started) {
    receive(RequestParser.parse(frame), started);
  }

  /** Runs the task once all the requests have started, which new ones may have to wait for. */
  public void receive(Requests requests, Runnable started) {
    if (closed) {
      started.run();
      return;
    }
    heardNanos = lane.nanos();
    // They may have lain in the network, or in this node while it was frozen.
    long travelledMillis =
        requests.getNow() > 0 ? (clock.now() - requests.getNow()) / Stamps.MILLISECOND : 0;
    if (travelledMillis < -STANDSTILL_MILLIS_MIN) {
      clock.doubt();
    }
    if (requests.getRequestsCount() == 0) {
      greet();
    } else {
      Pace.Urgency urgency = requests.getPatient() ? Pace.Urgency.PATIENT : Pace.Urgency.HURRIED;
      pipelined = requests.getPatient() && requests.getPipelined();
      lane.pace().noteClient(urgency, !requests.getPipelined(), requests.getRequestsCount());
    }
    for (int i = 0; i < requests.getRequestsCount(); i++) {
      Request request = requests.getRequests(i);
      meter.received(request.getId(), request.getOperationCase());
      if (request.hasBegin()) {
        referrals.noteOffer(request.getBegin(), heardNanos);
      }
      line.add(request, Math.max(0, travelledMillis));
    }
    line.whenStarted(started);
  }

  public boolean isPipelined() {
    return pipelined;
  }

  /** Keeps its transactions open as an empty batch does, and sends nothing. */
  public void renew() {
    heardNanos = lane.nanos();
  }

  /** Rolls back what is open. Commits that have been sent go on. */
  public void close() {
    closed = true;
    whenClosed.accept(this);
    line.clear();
    open.values().forEach(ClientTransaction::end);
    open.clear();
  }

  private boolean start(Request request, long travelledMillis, long waitedMillis) {
    if (request.hasRollback()) {
      ClientTransaction abandoned = open.remove(request.getTransaction());
      if (abandoned != null) {
        abandoned.end();
      }
      return true;
    }
    long timeout = Integer.toUnsignedLong(request.getTimeoutMillis());
    long millisLeft = (timeout == 0 ? DEFAULT_TIMEOUT_MILLIS : timeout) - waitedMillis;
    if (millisLeft < waitedMillis) {
      // Work that ends after its caller has left is wasted, and a commit would have to be resolved.
      send(ReplyDraft.of(request.getId(), AdmissionControl.overloaded().toProblem()));
      return false;
    }
    long travelled = request.hasCommit() ? travelledMillis : 0;
    ClientTransaction known = open.get(request.getTransaction());
    // Its sender has long left, or else the clock has leapt and the time means nothing.
    boolean overdue = travelled >= 2 * millisLeft;
    // A client that has sent its commit again was alive just now, on a link that may be slow.
    boolean late =
        overdue
            || (travelled > Math.min(TRAVEL_MILLIS_MAX, millisLeft / 2)
                && (known == null || !known.wasLate()));
    // The client's reckoning may be what is late, so only it can say how much time is left.
    Deadline deadline = lane.deadline(late ? millisLeft : Math.max(0, millisLeft - travelled));
    long beganNanos = waitedMillis == 0 ? heardNanos : lane.nanos() - waitedMillis * 1_000_000;
    new Call(request, late, beganNanos, deadline.abandonedWhen(isClosed)).start();
    return true;
  }

  /** One request, from its start to its reply. */
  private final class Call {
    private final Request request;
    private final boolean late;
    private final long beganNanos;
    private final Deadline deadline;
    private final ReplyDraft reply;

    Call(Request request, boolean late, long beganNanos, Deadline deadline) {
      this.beganNanos = beganNanos;
      this.request = request;
      this.late = late;
      this.deadline = deadline;
      reply = new ReplyDraft(request.getId());
    }

    void start() {
      inFlight++;
      admission.beginRequest();
      if (request.hasResolve()) {
        lane.start(this::resolve).onDone(done -> answer(done.failure()));
        return;
      }
      ClientTransaction transaction;
      try {
        transaction = transactionOf(request);
      } catch (Failure refusal) {
        answer(refusal);
        return;
      }
      serveInFiber(transaction);
    }

    private void resolve() {
      caller.require(Caller.Role.WRITER);
      admission.requireRoom();
      reply.setCommitted(resolver.resolve(request.getResolve(), deadline));
    }

    private void serveInFiber(ClientTransaction transaction) {
      usage
          .stopwatch()
          .spawn(
              () -> {
                try {
                  transaction.serve(request, late, deadline, reply);
                } catch (Failure failure) {
                  // A commit's size is bounded, so it is the crowd that has filled the heap.
                  throw request.hasCommit() ? failure : transaction.verdictOn(failure, deadline);
                }
                return Done.DONE;
              })
          .onDone(done -> served(transaction, done.failure()));
    }

    private void served(ClientTransaction transaction, @Nullable Failure failure) {
      usage.answered(transaction, beganNanos);
      if (transaction.isOver()) {
        open.remove(request.getTransaction(), transaction);
      }
      if (failure == null && request.hasBegin()) {
        referrals.advise(request.getBegin(), reply);
      }
      answer(failure);
    }

    private void answer(@Nullable Failure failure) {
      inFlight--;
      admission.endRequest();
      send(failure == null ? reply : ReplyDraft.of(request.getId(), referrals.explain(failure)));
    }
  }

  private ClientTransaction transactionOf(Request request) {
    ClientTransaction transaction = open.get(request.getTransaction());
    if (!request.hasBegin()) {
      if (transaction == null) {
        throw EXPIRED.because("the transaction has ended or outlived its lease; run it again");
      }
      return transaction;
    } else if (transaction != null) {
      throw INVALID_ARGUMENT.because(
          "transaction " + request.getTransaction() + " is open already");
    }
    ClientTransaction begun = transactions.get();
    open.put(request.getTransaction(), begun);
    return begun;
  }

  void checkLeases() {
    long now = lane.nanos();
    for (long id : open.keySet().toLongArray()) {
      open.get(id).cancelIfHeapIsFull();
      if (now - heardNanos > SILENCE_NANOS_MAX
          || open.get(id).isAbandoned()
          || now - open.get(id).beganNanos
              > TimeUnit.MILLISECONDS.toNanos(TRANSACTION_MILLIS_MAX)) {
        open.remove(id).end();
      }
    }
  }

  Stream<ClientTransaction> tasks() {
    return open.values().stream().filter(ClientTransaction::isActive);
  }

  boolean hasOpenFrom(long nanos) {
    return open.values().stream().anyMatch(each -> each.beganNanos - nanos <= 0);
  }

  boolean isIdle() {
    return open.isEmpty();
  }

  /** Sends a batch soon, even if it is empty. */
  void greet() {
    if (!flushDue) {
      flushDue = true;

      if (inFlight >= BUSY_REQUESTS && !lane.pace().gathers()) {
        // A busy client gains more from fewer packets than it loses by the wait.
        lane.onMultipleOf(1, dueFlush);
      } else {
        lane.atEndOfTurn(dueFlush);
      }
    }
  }

  private void flushAsDue() {
    flushDue = false;
    flush();
  }

  private void send(ReplyDraft reply) {
    outgoing.add(reply);
    if (outgoing.size() >= BATCH_BYTES) {
      flush();
    } else {
      greet();
    }
  }

  private void flush() {
    ReplyBatch batch = outgoing;
    outgoing = new ReplyBatch();
    usage.countBytes(batch.size());
    batch.finish(clock.now(), news());
    if (!closed) {
      client.accept(batch);
    }
  }

  /** What a batch tells of the node, which is mostly nothing. */
  private Replies news() {
    boolean namesOthers = heardNanos - nodesDueNanos >= 0 || referrals.isDraining();
    boolean cutOff = referrals.isCutOff();
    int queuedMillis = line.queuedMillis();
    if (!namesOthers && !cutOff && queuedMillis == 0) {
      return Replies.getDefaultInstance();
    }
    Replies.Builder news = Replies.newBuilder();
    if (namesOthers) {
      nodesDueNanos = lane.nanos() + Referrals.PERIOD_NANOS;
      referrals.nameOthers(news, referrals.isDraining());
      ShutOutNodes shutOut = referrals.shutOut();
      if (shutOut.getCatalogVersion() != 0
          && !shutOut.getClientAddressesList().equals(toldShutOut)) {
        toldShutOut = shutOut.getClientAddressesList();
        news.setShutOut(shutOut);
      }
    }
    return news.setCutOff(cutOff)
        .setQueuedMillis(queuedMillis)
        .setDraining(referrals.isDraining())
        .build();
  }
}
