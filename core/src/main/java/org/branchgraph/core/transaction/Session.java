package org.branchgraph.core.transaction;

import static java.util.Objects.requireNonNullElse;
import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.branchgraph.api.Committed;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Replies;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.Requests;
import org.branchgraph.api.Resolve;
import org.branchgraph.api.Stretch;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.BranchRef;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NoBranch;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.Table;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.shard.Attempt;

/**
 * One client's stream. Each request gets a fiber, and replies that are ready together go together.
 */
public final class Session {
  private static final long SILENCE_NANOS_MAX = TimeUnit.SECONDS.toNanos(60);
  private static final long TRANSACTION_NANOS_MAX = TimeUnit.HOURS.toNanos(24);
  private static final long DEFAULT_TIMEOUT_MILLIS = 10_000;
  private static final long NODES_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int NODES_NAMED = 8;
  private static final int BUSY_REQUESTS = 48;
  private static final int BATCH_BYTES = 1 << 20;

  private final Gateway gateway;
  private final Lane lane;
  private final Caller caller;
  private final Consumer<Replies> client;
  private final Long2ObjectMap<ClientTransaction> open = new Long2ObjectOpenHashMap<>();
  private Replies.Builder outgoing = Replies.newBuilder();
  private int outgoingBytes;
  private int inFlight;
  private boolean flushDue;
  private long heardNanos;
  private long nodesDueNanos;
  private boolean closed;

  Session(Gateway gateway, Caller caller, Consumer<Replies> client) {
    this.gateway = gateway;
    this.caller = caller;
    this.client = client;
    lane = gateway.lane();
    heardNanos = lane.nanos();
    nodesDueNanos = heardNanos;
  }

  public void receive(Requests requests) {
    if (closed) {
      return;
    }
    heardNanos = lane.nanos();
    if (requests.getRequestsCount() == 0) {
      greet();
    }
    for (Request request : requests.getRequestsList()) {
      if (request.hasRollback()) {
        ClientTransaction abandoned = open.remove(request.getTransaction());
        if (abandoned != null) {
          abandoned.end();
        }
      } else {
        start(request);
      }
    }
  }

  /** Rolls back what is open. Commits under way go on. */
  public void close() {
    closed = true;
    gateway.sessions.remove(this);
    open.values().forEach(ClientTransaction::end);
    open.clear();
  }

  private void start(Request request) {
    inFlight++;
    gateway.admission.beginRequest();
    lane.spawn(() -> serve(request))
        .onDone(
            done -> {
              inFlight--;
              gateway.admission.endRequest();
              Failure failure = done.failure();
              Reply.Builder reply =
                  failure == null ? done.await() : Reply.newBuilder().setProblem(problem(failure));
              send(reply.setId(request.getId()).build());
            });
  }

  private Problem problem(Failure failure) {
    Problem problem = failure.toProblem();
    return problem.getCutOff()
        ? problem.toBuilder().addAllUnreached(gateway.fallbacks.unreached()).build()
        : problem;
  }

  private Reply.Builder serve(Request request) {
    long millis = Integer.toUnsignedLong(request.getTimeoutMillis());
    Deadline deadline = lane.deadline(millis == 0 ? DEFAULT_TIMEOUT_MILLIS : millis);
    Reply.Builder reply = Reply.newBuilder();
    if (request.hasResolve()) {
      return reply.setCommitted(resolve(request.getResolve(), deadline));
    }
    ClientTransaction transaction = transactionOf(request);
    try {
      transaction.serve(request, deadline, reply);
    } finally {
      if (transaction.isOver()) {
        open.remove(request.getTransaction(), transaction);
      }
    }
    if (request.getBegin().getStretches()) {
      reply.addAllStretches(stretches(request.getBegin().getBranch()));
    }
    if (request.hasBegin()) {
      recommend(request.getBegin().getBranch(), reply);
    }
    return reply;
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
    ClientTransaction begun = new ClientTransaction(gateway, caller);
    open.put(request.getTransaction(), begun);
    return begun;
  }

  private Committed resolve(Resolve resolve, Deadline deadline) {
    caller.require(Caller.Role.WRITER);
    gateway.admission.requireRoom();
    Limits.checkId(resolve.getAnchor());
    gateway.views().requirePast(resolve.getId().getSent());
    // A deleted branch still answers while it has its records, since forks may hold the commit.
    BranchRef ref = new BranchRef(resolve.getBranch(), resolve.getGeneration());
    if (ref.in(gateway.catalog().view()) == null
        && ref.in(gateway.catalog().refresh(deadline)) == null) {
      throw NoBranch.anyMore();
    }
    long anchor = Keys.position(ref.id(), Keys.header(resolve.getAnchor()));
    long stamp =
        gateway.outcomes.resolve(Attempt.withoutUnknownFields(resolve.getId()), anchor, deadline);
    return Committed.newBuilder().setStamp(stamp).build();
  }

  /** A branch on one shard is served fastest by the lane that leads it. */
  private void recommend(int branch, Reply.Builder reply) {
    CatalogView map = gateway.catalog().view();
    Shard shard = map.onlyShardOf(branch);
    if (shard == null) {
      return;
    }
    String leader = gateway.router().lastLeaderOf(shard.getId());
    if (gateway.rpc().self().equals(leader)) {
      reply.setBetterLane(gateway.rpc().otherLaneFor(shard.getId()));
    } else if (leader != null) {
      reply.setBetterNode(requireNonNullElse(map.clientAddress(leader), ""));
    }
  }

  /**
   * Names the preferred leaders: asking every shard who leads would cost more than a wrong guess.
   */
  private List<Stretch> stretches(int branch) {
    CatalogView map = gateway.catalog().view();
    List<Shard> shards = map.shardsOf(branch);
    if (shards.size() == 1) {
      return List.of();
    }
    return shards.stream()
        .map(
            shard ->
                Stretch.newBuilder()
                    .setFrom((int) Math.max(shard.getFrom(), Keys.firstPosition(branch)))
                    .setNode(
                        requireNonNullElse(map.clientAddress(shard.getMembers(0).getNode()), ""))
                    .build())
        .toList();
  }

  void checkLeases() {
    long now = lane.nanos();
    for (long id : open.keySet().toLongArray()) {
      if (now - heardNanos > SILENCE_NANOS_MAX
          || now - open.get(id).beganNanos > TRANSACTION_NANOS_MAX) {
        open.remove(id).end();
      }
    }
  }

  boolean isIdle() {
    return open.isEmpty();
  }

  /** Sends a batch soon, even if it is empty. */
  void greet() {
    if (!flushDue) {
      flushDue = true;
      Runnable send =
          () -> {
            flushDue = false;
            flush();
          };
      if (inFlight >= BUSY_REQUESTS) {
        // A busy client gains more from fewer packets than it loses by the wait.
        lane.onMultipleOf(1, send);
      } else {
        lane.execute(send);
      }
    }
  }

  private void send(Reply reply) {
    outgoing.addReplies(reply);
    outgoingBytes += reply.getSerializedSize();
    if (outgoingBytes >= BATCH_BYTES) {
      flush();
    } else {
      greet();
    }
  }

  /** Those that follow this node by address, so that the clients of a large cluster spread out. */
  private List<String> someNodes() {
    SortedMap<String, NodeRow> nodes = gateway.catalog().view().rows(Table.NODES, "");
    String self = gateway.rpc().self();
    return Stream.concat(
            nodes.tailMap(self).values().stream(), nodes.headMap(self).values().stream())
        .filter(node -> !node.getRetiring() && !node.getAbsent())
        .map(NodeRow::getClientAddress)
        .limit(NODES_NAMED)
        .toList();
  }

  private void flush() {
    if (lane.nanos() - nodesDueNanos >= 0 || gateway.isDraining()) {
      nodesDueNanos = lane.nanos() + NODES_GAP_NANOS;
      outgoing.addAllNodes(someNodes());
    }
    outgoing.setCutOff(!gateway.catalog().isInReach());
    Replies batch =
        outgoing.setNow(gateway.clock().now()).setDraining(gateway.isDraining()).build();
    outgoing = Replies.newBuilder();
    outgoingBytes = 0;
    if (!closed) {
      client.accept(batch);
    }
  }
}
