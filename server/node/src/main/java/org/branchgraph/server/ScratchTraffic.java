package org.branchgraph.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.Begin;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.CollectorGrpc;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.ForkRequest;
import org.branchgraph.api.Get;
import org.branchgraph.api.Link;
import org.branchgraph.api.ListLinks;
import org.branchgraph.api.MoveRequest;
import org.branchgraph.api.PrepareRequest;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Request;
import org.branchgraph.api.RunPassRequest;
import org.branchgraph.api.SetContent;
import org.branchgraph.api.SetProps;
import org.branchgraph.api.ShardStatus;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.api.Traverse;
import org.branchgraph.api.Value;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.graph.Keys;

/**
 * Every common kind of request, on a wide branch and on forks, again and again until closed.
 * Clients connect and replicas move too: the JVM throws code away when it takes a path that it has
 * not seen. For that reason the requests also have every field that the real clients set.
 */
final class ScratchTraffic implements AutoCloseable {
  private static final int ENTITIES = 4000;
  private static final int ENTITIES_PER_COMMIT = 100;
  private static final int FORKS = 32;
  private static final int USERS = 6;
  private static final int BURST = 32;

  /** More than a lane starts in one round. */
  private static final int FLOOD = 100;

  private static final int CONTENT_BYTES_MAX = 1200;
  private static final int PREPARE_CALLS_MAX = 8;
  private static final long CALL_SECONDS = 10;
  private static final Duration USER_PAUSE = Duration.ofMillis(5);
  private static final Duration GIVING_WAY_PAUSE = Duration.ofMillis(40);
  private static final Duration VISIT_PAUSE = Duration.ofSeconds(1);
  private static final Duration UPKEEP_PAUSE = Duration.ofSeconds(4);

  private final ScratchCluster cluster;
  private final Channel first;
  private final List<ScratchSession> sessions;
  private final BranchInfo main;
  private final List<BranchInfo> forks = new ArrayList<>();
  private final ScratchUsers users = new ScratchUsers();
  private final AtomicLong transactions = new AtomicLong();
  private volatile int leadingLane;
  private volatile boolean givesWay;

  ScratchTraffic(ScratchCluster cluster) {
    this.cluster = cluster;
    first = cluster.connect(0);
    main = branches().getBranch(BranchName.newBuilder().setName(Charter.MAIN).build());
    sessions =
        IntStream.range(0, ScratchCluster.NODES * ScratchCluster.LANES)
            .mapToObj(cluster::openSession)
            .toList();
    for (int from = 0; from < ENTITIES; from += ENTITIES_PER_COMMIT) {
      Request.Builder load = begin(main, true);
      for (int i = from; i < from + ENTITIES_PER_COMMIT; i++) {
        load.addEdits(create(id(i)));
        load.addEdits(link(i == 0 ? Keys.ROOT : id(below(i)), id(i)));
      }
      sessions.getFirst().commit(load);
    }
    IntStream.range(0, FORKS).forEach(i -> forks.add(fork("fork-" + i)));
    buildImages();
    IntStream.range(0, USERS).forEach(i -> users.repeat(this::transact, USER_PAUSE));
    users.repeat(this::upkeep, UPKEEP_PAUSE);
    users.repeat(this::moveReplica, UPKEEP_PAUSE);
    users.repeat(this::visit, VISIT_PAUSE);
  }

  private void buildImages() {
    var request = PrepareRequest.newBuilder().setName(Charter.MAIN).setIncoming(true).build();
    int calls = 1;
    while (branches().prepare(request).getUnderWay() && calls < PREPARE_CALLS_MAX) {
      calls++;
    }
  }

  long transactions() {
    return transactions.get();
  }

  /** Sends less, or again as much as at first. */
  void giveWay(boolean less) {
    givesWay = less;
  }

  long failures() {
    return sessions.stream().mapToLong(ScratchSession::failures).sum();
  }

  private void transact() {
    ScratchSession session = sessions.get(below(sessions.size()));
    BranchInfo branch = below(4) == 0 ? main : forks.get(below(FORKS));
    Request.Builder weak = begin(branch, false);
    switch (below(18)) {
      case 0 -> transfer(session, branch);
      case 1 ->
          session.run(
              weak.setTraverse(
                  Traverse.newBuilder()
                      .setStart(anyId())
                      .setIncoming(toss())
                      .setLimit(1 + below(200))));
      case 2 ->
          session.run(weak.setLinks(ListLinks.newBuilder().setId(anyId()).setIncoming(toss())));
      case 3 -> session.run(get(branch), get(branch), get(branch));
      case 4 -> glance(session, branch);
      case 5, 6, 7, 8 -> session.run(get(branch));
      case 9, 10, 11, 12 -> burst();
      default -> session.run(weak.addAllEdits(anyEdits()));
    }
    transactions.incrementAndGet();
    if (givesWay) {
      Uninterruptibles.sleepUninterruptibly(GIVING_WAY_PAUSE);
    }
  }

  /**
   * As in the night, to the lane that leads the forks. That is far cheaper for each call of the
   * code than a lone request.
   */
  private void burst() {
    int lane = leadingLane;
    Request.Builder[] requests = new Request.Builder[below(16) == 0 ? FLOOD : BURST];
    for (int i = 0; i < requests.length; i++) {
      BranchInfo fork = i == 0 ? main : forks.get(below(FORKS));
      requests[i] = toss() ? get(fork) : begin(fork, false).addAllEdits(anyEdits());
    }
    if (!sessions.get(lane).run(requests)) {
      leadingLane = (lane + 1) % sessions.size();
    }
    transactions.addAndGet(requests.length - 1);
  }

  private static Request.Builder get(BranchInfo branch) {
    return begin(branch, false)
        .setGet(Get.newBuilder().addIds(anyId()).setLinks(true).setContent(below(8) == 0));
  }

  /** Takes a snapshot, and reads at its stamp. */
  private static void glance(ScratchSession session, BranchInfo branch) {
    long stamp = session.abandon(begin(branch, toss()).setGet(Get.getDefaultInstance()));
    Request.Builder past = get(branch);
    past.getBeginBuilder().setAt(stamp);
    session.run(past);
  }

  private static void transfer(ScratchSession session, BranchInfo branch) {
    List<String> ids = List.of(anyId(), anyId(), anyId());
    Request.Builder read =
        begin(branch, true).setGet(Get.newBuilder().addAllIds(ids).setLinks(toss()));
    Request.Builder write =
        Request.newBuilder().addEdits(set(ids.getFirst())).addEdits(set(ids.getLast()));
    session.commit(read, toss() ? write : write.addEdits(link(ids.getFirst(), anyId())));
  }

  private static List<Edit> anyEdits() {
    String id = anyId();
    Edit.Builder edit = Edit.newBuilder();
    return switch (below(10)) {
      case 0, 1 -> List.of(link(id, anyId()));
      case 2 -> List.of(edit.setUnlink(link(id, anyId()).getLink()).build());
      case 3 -> {
        String made = id(ENTITIES + below(1 << 30));
        yield List.of(create(made), link(id, made));
      }
      case 4 ->
          List.of(
              edit.setSetContent(SetContent.newBuilder().setId(id).setContent(content())).build());
      default -> List.of(set(id));
    };
  }

  private void upkeep() {
    String name = "passing-" + transactions();
    fork(name);
    branches().deleteBranch(BranchName.newBuilder().setName(name).build());
    CollectorGrpc.newBlockingStub(first)
        .withDeadlineAfter(CALL_SECONDS, SECONDS)
        .runPass(RunPassRequest.newBuilder().setRequestId(transactions()).build());
  }

  private void moveReplica() {
    var admin = ClusterGrpc.newBlockingStub(first).withDeadlineAfter(CALL_SECONDS, SECONDS);
    List<ShardStatus> shards = admin.getStatus(StatusQuery.getDefaultInstance()).getShardsList();
    ShardStatus shard = shards.get(below(shards.size()));
    admin.moveReplica(
        MoveRequest.newBuilder().setShard(shard.getId()).setFrom(shard.getReplicas(0)).build());
  }

  /** A new client, which reads more at once than a packet holds. */
  private void visit() {
    try (ScratchSession session = cluster.openSession(below(sessions.size()))) {
      List<String> ids = Stream.generate(ScratchTraffic::anyId).limit(ENTITIES_PER_COMMIT).toList();
      Get.Builder get = Get.newBuilder().addAllIds(ids).setContent(true).setLinks(toss());
      session.run(begin(forks.getFirst(), toss()).setGet(get));
    }
  }

  private BranchInfo fork(String name) {
    var request = ForkRequest.newBuilder().setParent(main.getId()).addNames(name);
    request.setParentGeneration(main.getGeneration());
    return branches().fork(request.build()).getBranches(0);
  }

  private BranchesGrpc.BranchesBlockingStub branches() {
    return BranchesGrpc.newBlockingStub(first).withDeadlineAfter(CALL_SECONDS, SECONDS);
  }

  private static Request.Builder begin(BranchInfo branch, boolean strong) {
    var begin =
        Begin.newBuilder()
            .setBranch(branch.getId())
            .setGeneration(branch.getGeneration())
            .setStrong(strong)
            .setStampOnDemand(strong && toss())
            .setFreshOnly(below(4) > 0)
            .setStretches(below(64) == 0);
    return Request.newBuilder().setBegin(begin);
  }

  private static Edit create(String id) {
    var entity = Entity.newBuilder().setId(id).setType("T").setContent(content());
    return Edit.newBuilder().setCreate(entity.addAllProps(props(below(10)))).build();
  }

  private static Edit set(String id) {
    return Edit.newBuilder()
        .setSet(SetProps.newBuilder().setId(id).addAllProps(props(1 + below(2))))
        .build();
  }

  private static Edit link(String source, String target) {
    var link = Link.newBuilder().setSource(source).setType("to").setTarget(target);
    return Edit.newBuilder().setLink(link.setKey("k" + below(1000))).build();
  }

  private static List<Prop> props(int count) {
    int first = below(4);
    return IntStream.range(first, first + count).mapToObj(ScratchTraffic::prop).toList();
  }

  private static Prop prop(int number) {
    Value.Builder value = Value.newBuilder();
    switch (number % 3) {
      case 0 -> value.setInteger(below(1 << 20));
      case 1 -> value.setReal(below(1000) / 8.0);
      default -> value.setText(anyId());
    }
    return Prop.newBuilder().setName("p" + number).setValue(value).build();
  }

  private static ByteString content() {
    return ByteString.copyFrom(new byte[below(CONTENT_BYTES_MAX)]);
  }

  /** Low numbers come up far more often, so that there are hits, misses and conflicts. */
  private static String anyId() {
    return id((int) Math.pow(ENTITIES, ThreadLocalRandom.current().nextDouble()) - 1);
  }

  private static String id(int number) {
    return "entity/".repeat(number % 4) + number;
  }

  private static int below(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  private static boolean toss() {
    return below(2) == 0;
  }

  @Override
  public void close() {
    users.close();
  }
}
