package org.branchgraph.core.node;

import static org.branchgraph.core.runtime.Done.DONE;
import static org.branchgraph.core.runtime.Failure.Kind.DENIED;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import io.grpc.MethodDescriptor;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.api.ActivitiesGrpc;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.LostNodesGrpc;
import org.branchgraph.api.Requests;
import org.branchgraph.core.access.Authenticator;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.cluster.Membership;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.sync.carry.Carrier;
import org.branchgraph.core.sync.carry.Outside;
import org.branchgraph.core.transaction.read.ReplyBatch;
import org.branchgraph.core.transaction.session.Session;
import org.branchgraph.core.transaction.session.Sessions;
import org.branchgraph.core.transaction.session.Surroundings;

/** One lane's {@link Frontend}: it lets in callers with a good token, and shows out the revoked. */
final class AuthenticatingFrontend implements Frontend {
  private static final long OPEN_MILLIS = 3000;
  private static final long RESCUE_REFRESH_MILLIS = 1000;
  private static final long IDLE_CHECK_MILLIS = 20;
  private static final long LATECOMERS_MILLIS = 5000;

  /** The calls that must work without the catalog, which may be what is lost or waiting. */
  private static final Set<MethodDescriptor<?, ?>> RESCUES =
      Set.of(ClusterGrpc.getReviveShardsMethod(), LostNodesGrpc.getDeclareLostMethod());

  private static final Set<MethodDescriptor<?, ?>> FORKS =
      Set.of(BranchesGrpc.getForkMethod(), BranchesGrpc.getForkWithLabelsMethod());

  private final Lane lane;
  private final Catalog catalog;
  private final HeapBudget heap;
  private final Sessions sessions;
  private final Api api;
  private final Membership membership;
  private final Authenticator authenticator;
  private final Set<Visit> visits = new LinkedHashSet<>();
  private boolean shut;

  private final class Visit implements Stream {
    final String token;
    final Session session;
    final Consumer<Failure> ended;

    Visit(String token, Session session, Consumer<Failure> ended) {
      this.token = token;
      this.session = session;
      this.ended = ended;
    }

    @Override
    public void receive(Requests requests, Runnable started) {
      session.receive(requests, started);
    }

    @Override
    public void receive(byte[] frame, Runnable started) {
      session.receive(frame, started);
    }

    @Override
    public boolean isPipelined() {
      return session.isPipelined();
    }

    @Override
    public void meterWith(Session.Meter meter) {
      session.meterWith(meter);
    }

    @Override
    public void renew() {
      session.renew();
    }

    @Override
    public Surroundings surroundings(int branch) {
      return sessions.surroundings(branch);
    }

    @Override
    public List<String> answering() {
      return sessions.answering();
    }

    @Override
    public void close() {
      visits.remove(this);
      session.close();
    }
  }

  AuthenticatingFrontend(
      Lane lane,
      Catalog catalog,
      HeapBudget heap,
      Sessions sessions,
      Api api,
      Membership membership,
      Authenticator authenticator) {
    this.lane = lane;
    this.catalog = catalog;
    this.heap = heap;
    this.sessions = sessions;
    this.api = api;
    this.membership = membership;
    this.authenticator = authenticator;
  }

  void carryThrough(Outside outside) {
    new Carrier(api, lane, catalog, heap, outside).register();
  }

  @Override
  public Lane lane() {
    return lane;
  }

  @Override
  public Collection<MethodDescriptor<?, ?>> methods() {
    return api.methods();
  }

  @Override
  public Caller authenticate(String token, Deadline deadline) {
    if (!membership.hasJoined()) {
      throw UNAVAILABLE.because("this node has not joined its cluster yet");
    }
    Caller caller = authenticator.authenticate(token, deadline);
    if (!caller.equals(Caller.NODE_KEY)) {
      membership.servingLease().require(lane.nanos());
    }
    if (shut) {
      throw UNAVAILABLE.because("this node has retired and is stopping");
    }
    return caller;
  }

  @Override
  public <Q, R> R call(MethodDescriptor<Q, R> method, String token, Q request, Deadline deadline) {
    Caller caller = authenticate(token, deadline);
    Supplier<R> call = () -> serve(method, token, caller, request, deadline);
    return FORKS.contains(method)
        ? sessions.shares().runFork(caller.user(), caller.token(), deadline, call)
        : call.get();
  }

  private <Q, R> R serve(
      MethodDescriptor<Q, R> method, String token, Caller atFirst, Q request, Deadline deadline) {
    Caller caller = atFirst;
    if (caller.equals(Caller.NODE_KEY)) {
      if (!RESCUES.contains(method) && !method.equals(ClusterGrpc.getGetStatusMethod())) {
        throw beyondNodeKey();
      }
    } else if (RESCUES.contains(method)) {
      catalog.refreshIfReachable(deadline.within(RESCUE_REFRESH_MILLIS));
      caller = authenticator.known(token);
    } else if (!api.onlyReads(method) && caller.role() != Caller.Role.READER) {
      // This node may have missed a revocation, and the call might wait until a partition heals.
      catalog.refresh(deadline);
      caller = authenticator.known(token);
      // Earlier releases send no ticket, and the caller may have gone on through another node.
      if (deadline.abandoned().getAsBoolean()) {
        throw UNAVAILABLE.because("the caller left before the call began");
      }
    }
    String user = caller.user();
    // Those who look are not to find only themselves.
    boolean isListed = !ActivitiesGrpc.SERVICE_NAME.equals(method.getServiceName());
    return api.call(
        method,
        caller,
        request,
        deadline,
        (paid, work) ->
            isListed ? sessions.tabs().serve(user, method, request, paid, work) : work.apply(paid));
  }

  @Override
  public Stream open(String token, Consumer<ReplyBatch> replies, Consumer<Failure> ended) {
    Deadline deadline = lane().deadline(OPEN_MILLIS);
    Caller caller = authenticate(token, deadline);
    if (caller.equals(Caller.NODE_KEY)) {
      throw beyondNodeKey();
    }
    Visit visit = new Visit(token, sessions.open(caller, replies), ended);
    visits.add(visit);
    return visit;
  }

  private static Failure beyondNodeKey() {
    return DENIED.because(
        "a node's key is good only for status, metrics, revive and retire --lost; use a token");
  }

  /** Ends the streams whose token is no longer good, or all if the node may not serve. */
  void recheck() {
    for (Visit visit : List.copyOf(visits)) {
      try {
        authenticator.known(visit.token);
        membership.servingLease().require(lane.nanos());
      } catch (Failure denied) {
        visit.close();
        visit.ended.accept(denied);
      }
    }
  }

  /**
   * Sends clients elsewhere, and lets their open transactions finish, unless the cluster itself is
   * gone. Those that a client with no other node begins meanwhile get only a moment.
   */
  Done drain(long millis) {
    sessions.drain();
    Deadline moment = lane().deadline(LATECOMERS_MILLIS);
    Deadline patience = lane().deadline(millis);
    while (moment.passed()
        ? sessions.hasEarlierTransactions() && catalog.isInReach() && !patience.passed()
        : !sessions.isIdle()) {
      lane().sleep(IDLE_CHECK_MILLIS);
    }
    return DONE;
  }

  /** Ends all transactions, and lets nobody in again. Clients find out when the node has gone. */
  Done shut() {
    shut = true;
    List.copyOf(visits).forEach(Visit::close);
    return DONE;
  }
}
