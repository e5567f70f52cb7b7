package org.branchgraph.sim.client;

import static org.branchgraph.api.ErrorCode.UNAVAILABLE;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.branchgraph.api.AlterBranchRequest;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchList;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CollectorGrpc;
import org.branchgraph.api.CommitId;
import org.branchgraph.api.ListBranchesRequest;
import org.branchgraph.api.Pass;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.api.RunPassRequest;
import org.branchgraph.core.node.Frontend;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.pump.Remote;
import org.branchgraph.sim.world.RandomSource;
import org.branchgraph.sim.world.World;
import org.jspecify.annotations.Nullable;

/** One user's access to a cluster. Any number of the script's fibers may share it. */
public final class SimClient {
  private static final long RETURN_MILLIS = 250;
  private static final long GRACE_MILLIS = 500;
  private static final long RETRY_MILLIS = 50;

  private final World world;
  private final Lane lane;
  private final List<? extends Server> servers;
  private final String token;
  private final RandomSource random;
  private final long id;
  private final Map<Integer, Long> lastCommits = new HashMap<>();
  private long timeoutMillis = 10_000;
  private long sequence;
  private boolean patient;
  private boolean idsChecked;
  private boolean stampsOnDemand;
  private @Nullable Connection connection;

  public SimClient(World world, List<? extends Server> servers, String token) {
    this(world, servers, token, world.random().child("client"));
  }

  /** That source chooses its nodes, its ids and its waits. */
  public SimClient(World world, List<? extends Server> servers, String token, RandomSource random) {
    this.world = world;
    this.random = random;
    this.servers = servers;
    this.token = token;
    lane = world.lane();
    id = random.nextLong();
    patient = world.seed() % 2 == 1;
  }

  public SimClient withTimeout(long millis) {
    timeoutMillis = millis;
    return this;
  }

  /** Whether its next connections let nodes gather its requests. Every other seed starts so. */
  public SimClient withPatience(boolean allowed) {
    patient = allowed;
    return this;
  }

  /**
   * Whether it leaves the check of its commits' ids to the shards, as a plain gRPC program does.
   */
  public SimClient withIdsChecked(boolean checked) {
    idsChecked = checked;
    return this;
  }

  /** Whether it treats a strong snapshot's stamp as today's clients do, or as those of 0.4.1. */
  public SimClient withStampsOnDemand(boolean wanted) {
    stampsOnDemand = wanted;
    return this;
  }

  public SimBranch branch(String name) {
    return new SimBranch(this, call(BranchesGrpc.getGetBranchMethod(), named(name)));
  }

  /** This client's handle on a branch that another client has. */
  public SimBranch branch(SimBranch other) {
    return branch(other.info());
  }

  public SimBranch branch(BranchInfo info) {
    return new SimBranch(this, info);
  }

  public List<BranchInfo> branches() {
    List<BranchInfo> all = new ArrayList<>();
    ListBranchesRequest.Builder request = ListBranchesRequest.newBuilder();
    do {
      BranchList page = call(BranchesGrpc.getListBranchesMethod(), request.build());
      all.addAll(page.getBranchesList());
      request.setCursor(page.getCursor());
    } while (!request.getCursor().isEmpty());
    return all;
  }

  public void deleteBranch(String name) {
    BranchName request = named(name).toBuilder().setRequestId(random.nextLong()).build();
    call(BranchesGrpc.getDeleteBranchMethod(), request);
  }

  /** With no users, it lifts the protection. */
  public void protect(String branch, String... users) {
    AlterBranchRequest.Builder request = AlterBranchRequest.newBuilder().setName(branch);
    request.getWritersBuilder().addAllUsers(List.of(users));
    call(BranchesGrpc.getAlterBranchMethod(), request.build());
  }

  /** Has the collector make one pass, and waits for it. */
  public Pass collect(boolean dryRun) {
    RunPassRequest.Builder request =
        RunPassRequest.newBuilder().setRequestId(random.nextLong()).setDryRun(dryRun);
    while (true) {
      Pass pass = call(CollectorGrpc.getRunPassMethod(), request.build());
      if (pass.getPhase() == Pass.Phase.DONE) {
        return pass;
      }
      request.setNode(pass.getNode());
    }
  }

  /** Makes a unary call, again and again while the cluster is unavailable, up to the timeout. */
  public <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
    return persist(() -> callOnce(method, request));
  }

  /** Makes a unary call once, on any node that is up. */
  public <Q, R> R callOnce(MethodDescriptor<Q, R> method, Q request) {
    Server.Door door = anyDoor();
    Frontend frontend = door.frontend();
    long millis = timeoutMillis;
    Promise<R> reply =
        lane.on(
            frontend.lane(),
            () -> frontend.call(method, token, request, frontend.lane().deadline(millis)));
    // A reply may share a node's pages, which must not stay in memory until that node ends.
    List<Promise<R>> awaited = new ArrayList<>(List.of(reply));
    reply.onDone(unused -> awaited.clear());
    door.process()
        .ended()
        .onDone(
            unused ->
                List.copyOf(awaited)
                    .forEach(each -> each.fail(Failure.Kind.NO_REPLY.because("node died"))));
    try {
      return reply.await(lane.deadline(millis + GRACE_MILLIS), "a reply");
    } catch (Failure failure) {
      throw new ClientError(failure.toProblem(), world);
    }
  }

  /** This client for the pump. Its own timeout bounds each try, in case a node is frozen. */
  public Remote remote() {
    return new Remote() {
      @Override
      public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        return persist(timeout.toMillis(), () -> callOnce(method, request));
      }
    };
  }

  /** Drops the connection, with its open transactions. The next one may go to another node. */
  public void disconnect() {
    if (connection != null) {
      connection.close();
    }
  }

  /** The cluster's clock, as this client last heard it. */
  public long now() {
    return connection().now();
  }

  public World world() {
    return world;
  }

  RandomSource random() {
    return random;
  }

  long timeoutMillis() {
    return timeoutMillis;
  }

  boolean hasStampsOnDemand() {
    return stampsOnDemand;
  }

  boolean hasIdsChecked() {
    return idsChecked;
  }

  long nextNumber() {
    return ++sequence;
  }

  CommitId newCommitId(Connection via) {
    return CommitId.newBuilder().setClient(id).setSequence(nextNumber()).setSent(via.now()).build();
  }

  long lastCommit(int branch) {
    return lastCommits.getOrDefault(branch, 0L);
  }

  void committed(int branch, long stamp) {
    lastCommits.merge(branch, stamp, Math::max);
  }

  /** A connection on which the node has spoken. */
  Connection connection() {
    if (connection == null || !connection.takesNewWork()) {
      connection = new Connection(lane, anyDoor(), token, patient);
    }
    Connection current = connection;
    for (int waited = 0; current.now() == 0; waited++) {
      if (waited > GRACE_MILLIS || !current.takesNewWork()) {
        current.close();
        throw new ClientError(UNAVAILABLE, "the node does not answer");
      }
      lane.sleep(1);
    }
    return current;
  }

  /** Returns null if the connection ended or stayed silent, and then gives it up. */
  @Nullable Reply exchange(Connection via, Request.Builder request) {
    return exchange(via, request, newDeadline());
  }

  Deadline newDeadline() {
    return lane.deadline(timeoutMillis);
  }

  @Nullable Reply exchange(Connection via, Request.Builder request, Deadline deadline) {
    long millis = Math.max(1, deadline.millisLeft());
    // As the real clients do, it leaves time for the way back.
    request.setTimeoutMillis((int) (millis - Math.min(millis / 4, RETURN_MILLIS)));
    try {
      return via.send(request).await(lane.deadline(millis + GRACE_MILLIS), "a reply");
    } catch (Failure failure) {
      via.close();
      return null;
    }
  }

  <T> T persist(Supplier<T> attempt) {
    return persist(timeoutMillis, attempt);
  }

  private <T> T persist(long millis, Supplier<T> attempt) {
    Deadline deadline = lane.deadline(millis);
    while (true) {
      try {
        return attempt.get();
      } catch (ClientError error) {
        if (error.code() != UNAVAILABLE || deadline.passed()) {
          throw error;
        }
        lane.sleep(RETRY_MILLIS);
      }
    }
  }

  private Server.Door anyDoor() {
    int first = random.nextInt(servers.size());
    for (int i = 0; i < servers.size(); i++) {
      Server.Door door = servers.get((first + i) % servers.size()).door();
      if (door != null) {
        return door;
      }
    }
    lane.sleep(RETRY_MILLIS);
    throw new ClientError(UNAVAILABLE, "no node is up");
  }

  private static BranchName named(String name) {
    return BranchName.newBuilder().setName(name).build();
  }
}
