package org.branchgraph.sim.sync;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.ApplyRequest;
import org.branchgraph.api.ApplyResult;
import org.branchgraph.api.CarrierGrpc;
import org.branchgraph.api.CutChunk;
import org.branchgraph.api.CutRequest;
import org.branchgraph.api.FetchChunksRequest;
import org.branchgraph.api.PartnerAccess;
import org.branchgraph.api.PlanRequest;
import org.branchgraph.api.RepositoryAccess;
import org.branchgraph.api.SendChunksRequest;
import org.branchgraph.api.SyncPlan;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.api.SyncTargetGrpc;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.sync.carry.Outside;
import org.branchgraph.pump.Moved;
import org.branchgraph.pump.Partner;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Remote;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimWorkers;
import org.branchgraph.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes carry a sync's chunks, and a new mirror lies on all of the partner's copysets. */
class CarrierTest {
  private static final SimSpec FOUR_COPYSETS =
      SimSpec.of(12).withRules(rules -> rules.setSplitBytes(16 << 20).setBalance(true));

  private static final List<String> FORKS =
      IntStream.range(0, 9).mapToObj(i -> "fork-" + i).toList();

  /** A node's way to the partner. */
  private record Way(Pair pair, boolean open, Queue<Failure> failures, Set<String> gateways)
      implements Outside {
    @Override
    public void reach(PartnerAccess partner, Deadline deadline) {
      if (!open) {
        throw UNAVAILABLE.because("a firewall");
      }
    }

    @Override
    public void reach(RepositoryAccess repository, String passKey, Deadline deadline) {
      throw new AssertionError(passKey);
    }

    @Override
    public ApplyResult apply(
        PartnerAccess partner, String gateway, ApplyRequest request, Deadline deadline) {
      gateways.add(gateway);
      if (failures.poll() instanceof Failure failure) {
        throw failure;
      }
      Remote cluster = pair.target.client.remote();
      return deadline
          .lane()
          .on(pair.world.lane(), () -> cluster.call(SyncTargetGrpc.getApplyChunksMethod(), request))
          .await(deadline, "the partner");
    }

    @Override
    public void put(RepositoryAccess repository, String key, ByteString chunk, Deadline deadline) {
      throw new AssertionError(key);
    }

    @Override
    public ByteString get(RepositoryAccess repository, String key, int bytes, Deadline deadline) {
      throw new AssertionError(key);
    }
  }

  /** The command's side of a sync. */
  private static final class Command implements Remote {
    final Pair pair;
    final List<String> obstacles = new ArrayList<>();
    final Queue<Failure> failures = new ArrayDeque<>();
    final Set<String> gateways = new TreeSet<>();
    int cuts;

    Command(Pair pair, int nodesWithoutWay) {
      this.pair = pair;
      List<SimNode> nodes = pair.source.cluster.nodes();
      nodes.forEach(
          node ->
              node.carryThrough(
                  new Way(pair, nodes.indexOf(node) >= nodesWithoutWay, failures, gateways)));
    }

    @Override
    public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
      cuts += method.equals(SyncSourceGrpc.getCutChunksMethod()) ? 1 : 0;
      return pair.source.client.remote().call(method, request, timeout);
    }

    Moved sync(int chunkSize, Consumer<Moved> progress) {
      var partner =
          new Partner(pair.target.client.remote(), "", PartnerAccess.getDefaultInstance());
      Pump pump =
          new Pump(this, new SimWorkers(pair.world, pair.target.cluster.nodes().size()))
              .onNodes(obstacles::add);
      return pump.sync(partner, List.of("*"), chunkSize, progress).moved();
    }
  }

  @Test
  void noChunkPassesThroughTheCommandWhileNodesOfBothSidesCrash() {
    Pair.play(
        5,
        pair -> {
          pair.source.populate("main", "r", 200);
          pair.source.branch("main").fork("wet");
          pair.source.populate("wet", "w", 50);
          Command command = new Command(pair, 0);

          Moved moved =
              command.sync(
                  10,
                  sofar -> {
                    if (sofar.chunks() % 7 == 0) {
                      Site site = sofar.chunks() % 2 == 0 ? pair.source : pair.target;
                      SimNode node = site.cluster.node(pair.world.random().nextInt(3));
                      node.crash();
                      node.start();
                    }
                  });

          assertThat(command.cuts).isZero();
          assertThat(moved.records()).isEqualTo(751);
          assertThat(moved.bytesLeft()).isZero();
          pair.assertMirrored("main", "wet");
        });
  }

  @Test
  void aPartnerThatIsLateDoesNotSendChunksThroughTheCommand() {
    Pair.play(
        1,
        pair -> {
          pair.source.populate("main", "r", 200);
          Command command = new Command(pair, 0);
          command.failures.addAll(Collections.nCopies(5, UNAVAILABLE.because("timed out")));

          Moved moved = command.sync(10, sofar -> {});

          assertThat(moved.calls().repeated()).isEqualTo(5);
          assertThat(command.failures).isEmpty();
          assertThat(command.obstacles).isEmpty();
          assertThat(command.cuts).isZero();
          pair.assertMirrored("main");
        });
  }

  @Test
  void largeChunksTravelAloneAndSmallOnesTogether() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          byte[] content = new byte[1200 << 10];
          for (int i = 0; i < 3; i++) {
            pair.source.branch("main").fork("small-" + i);
            pair.source.populate("small-" + i, "r", 5);
            pair.source.branch("main").fork("large-" + i);
            pair.source.populate("large-" + i, "r", 1);
            pair.world.random().nextBytes(content);
            pair.source
                .branch("large-" + i)
                .write(tx -> tx.setContent("r0", ByteString.copyFrom(content)));
          }
          pair.sync(0, "main");

          assertThat(firstChunks(pair, "small-*")).hasSize(3);
          assertThat(firstChunks(pair, "large-*")).hasSize(1);
        });
  }

  @Test
  void aCallThatFailsKeepsTheChunksThatItWrote() {
    Pair.play(
        3,
        SimSpec.of(9),
        pair -> {
          makeForks(pair);
          Remote target = pair.target.client.remote();
          var partner = new Partner(target, "");
          var request = ApplyRequest.newBuilder().addAllChunks(firstChunks(pair, "*")).build();
          assertThat(request.getChunksList()).hasSize(9);
          Set<String> struck = strikeACopyset(pair);

          var apply = SyncTargetGrpc.getApplyChunksMethod();
          assertThatThrownBy(() -> target.call(apply, request, Duration.ofSeconds(15)));
          long unwritten = mirrorsByWhetherOn(struck, pair).get(true);
          pair.target.cluster.nodes().forEach(SimNode::start);
          pair.target.cluster.awaitHealthy();

          partner.settle(List.of());
          assertThat(new Command(pair, 0).sync(0, sofar -> {}).records())
              .isEqualTo(unwritten * 20 * 3);
          pair.assertMirrored(FORKS.toArray(String[]::new));
        });
  }

  /** Delivers what the forks inherit, and returns what one call cuts of their own runs. */
  private static List<ByteString> firstChunks(Pair pair, String glob) {
    Remote source = pair.source.client.remote();
    var partner = new Partner(pair.target.client.remote(), "");
    var asked = PlanRequest.newBuilder().addBranches(glob).setHoldings(partner.holdings()).build();
    List<SyncPlan.Wave> waves = source.call(SyncSourceGrpc.getPlanMethod(), asked).getWavesList();
    for (SyncPlan.Wave earlier : waves.subList(0, waves.size() - 1)) {
      partner.apply(cut(source, earlier));
      partner.settle(List.of());
    }
    return cut(source, waves.getLast());
  }

  private static List<ByteString> cut(Remote source, SyncPlan.Wave wave) {
    CutRequest.Builder cut = CutRequest.newBuilder();
    wave.getRunsList()
        .forEach(run -> cut.addPiecesBuilder().setRun(run.getRun()).setRange(run.getMissing(0)));
    return source.call(SyncSourceGrpc.getCutChunksMethod(), cut.build()).getChunksList().stream()
        .map(CutChunk::getChunk)
        .toList();
  }

  @Test
  void noChunkWaitsBehindShardsThatHaveNoMajority() {
    Pair.play(
        3,
        SimSpec.of(9),
        pair -> {
          makeForks(pair);
          Set<String> struck = strikeACopyset(pair);
          List<SimNode> nodes = pair.target.cluster.nodes();
          Command command = new Command(pair, 0);
          AtomicLong records = new AtomicLong();

          var sync =
              pair.world.start(() -> command.sync(10, sofar -> records.set(sofar.records())));
          pair.world.lane().sleep(20_000);

          assertThat(mirrorsByWhetherOn(struck, pair).values()).containsExactly(6L, 3L);
          assertThat(records).hasValue(6 * 20 * 3);
          assertThat(command.gateways).hasSizeGreaterThanOrEqualTo(nodes.size());
          nodes.forEach(SimNode::start);
          sync.await();
          assertThat(command.cuts).isZero();
          pair.assertMirrored(FORKS.toArray(String[]::new));
        });
  }

  @Test
  void norIfTheyShareNodesWithShardsThatHaveOne() {
    Pair.play(
        2,
        SimSpec.of(5).withShards(1, 20).withRules(rules -> rules.setBalance(false)),
        pair -> {
          List<String> forks = IntStream.range(0, 60).mapToObj(i -> "fork-" + i).toList();
          pair.source.branch("main").forkMany(forks, 0);
          pair.sync(0, "*");
          forks.forEach(fork -> pair.source.populate(fork, fork + "/", 1));
          CatalogView catalog = catalogOf(pair.target.cluster.node(0));
          Function<String, Shard> shardOf =
              name -> catalog.shardsOf(catalog.branchNamed("origin/" + name).getId()).getFirst();
          List<Shard> needed =
              List.of(shardOf.apply("main"), catalog.get(CatalogTable.CATALOG_GROUP, "0"));
          List<Shard> ofForks = forks.stream().map(shardOf).toList();
          List<SimNode> nodes = pair.target.cluster.nodes();
          Set<String> down =
              Sets.combinations(nodes.stream().map(SimNode::address).collect(toImmutableSet()), 2)
                  .stream()
                  .filter(two -> countOn(two, needed) == 0)
                  .max(Comparator.comparingLong(two -> countOn(two, ofForks)))
                  .orElseThrow();
          long struck = countOn(down, ofForks);
          assertThat(struck).isPositive();
          nodes.stream().filter(node -> down.contains(node.address())).forEach(SimNode::crash);
          AtomicLong records = new AtomicLong();

          var sync =
              pair.world.start(
                  () -> new Command(pair, 0).sync(10, sofar -> records.set(sofar.records())));
          pair.world.sleep(20_000);

          assertThat(records).hasValue((forks.size() - struck) * 3);
          nodes.forEach(SimNode::start);
          sync.await();
        });
  }

  private static long countOn(Set<String> nodes, List<Shard> shards) {
    return shards.stream().filter(shard -> nodesOf(shard).containsAll(nodes)).count();
  }

  @Test
  void theLastMirrorsGoToTheNodesThatAreFree() {
    Pair.play(
        1,
        SimSpec.of(9),
        pair -> {
          List<String> forks = IntStream.range(0, 330).mapToObj(i -> "fork-" + i).toList();
          pair.sync(0, "main");
          for (String fork : forks) {
            pair.source.branch("main").fork(fork);
            pair.source.populate(fork, fork + "/", 2);
          }
          AtomicBoolean begun = new AtomicBoolean();
          Consumer<Moved> progress = sofar -> begun.compareAndSet(false, sofar.records() > 0);
          pair.target.cluster.awaitHealthy();

          var sync = pair.world.start(() -> new Command(pair, 0).sync(4, progress));
          while (!begun.get()) {
            pair.world.lane().sleep(1);
          }
          Set<String> struck = strikeACopyset(pair);
          pair.world.lane().sleep(20_000);

          // An even deal would give it 110.
          assertThat(mirrorsByWhetherOn(struck, pair).get(true)).isBetween(60L, 85L);
          assertThat(mirrorsByWhetherOn(struck, pair).get(false)).isGreaterThan(230L);
          pair.target.cluster.nodes().forEach(SimNode::start);
          sync.await();
          pair.assertMirrored(forks.toArray(String[]::new));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theCommandCarriesWhatANodeCannot(int nodesWithoutWay) {
    Pair.play(
        3,
        pair -> {
          pair.source.populate("main", "r", 200);
          Command command = new Command(pair, nodesWithoutWay);

          command.sync(10, sofar -> {});

          assertThat(command.obstacles).containsExactly("a firewall");
          pair.assertMirrored("main");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "../key.pem", "chunks/0123456789abcdef/../../a.chunk", "/a.chunk"})
  void aNodeTouchesOnlyABackupsChunks(String key) {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Remote source = new Command(pair, 0);
          var send = SendChunksRequest.newBuilder().setPassKey(key).build();
          var fetch = FetchChunksRequest.newBuilder();
          fetch.addChunksBuilder().setKey(key);
          assertThatThrownBy(() -> source.call(CarrierGrpc.getSendChunksMethod(), send))
              .hasMessageContaining("the key of a pass");
          assertThatThrownBy(() -> source.call(CarrierGrpc.getFetchChunksMethod(), fetch.build()))
              .hasMessageContaining("only a backup's chunks");
        });
  }

  @Test
  void aNewMirrorIsSpreadOverAllCopysetsBeforeItIsFilled() {
    Pair.play(2, FOUR_COPYSETS, pair -> assertSpreadBeforeItIsFilled(pair, 0));
  }

  @Test
  @KnownIssue(
      cause = "the moves from a copyset that has just lost a node end after the first chunks",
      failsWith = "Expected size to be between: 3 and 4|lies between two copysets")
  void soItIsOverAllWorkingOnesJustAfterANodeHasFailed() {
    Pair.playUntilOneFails(60, FOUR_COPYSETS, pair -> assertSpreadBeforeItIsFilled(pair, 1));
  }

  private static void assertSpreadBeforeItIsFilled(Pair pair, int nodesDown) {
    byte[] content = new byte[4000];
    pair.source.populate("main", "r", 600);
    pair.source
        .branch("main")
        .write(
            tx -> {
              for (int i = 0; i < 600; i++) {
                pair.world.random().nextBytes(content);
                tx.setContent("r" + i, ByteString.copyFrom(content));
              }
            });
    pair.target.cluster.awaitHealthy();
    pair.target.cluster.nodes().stream().skip(1).limit(nodesDown).forEach(SimNode::crash);
    List<Shard> atSecondChunk = new ArrayList<>();

    new Command(pair, 0)
        .sync(
            100,
            sofar -> {
              if (sofar.chunks() == 2) {
                var catalog = catalogOf(pair.target.cluster.node(0));
                catalog
                    .branches()
                    .filter(each -> each.getMirror())
                    .forEach(each -> atSecondChunk.addAll(catalog.shardsOf(each.getId())));
              }
            });

    Map<Set<String>, Long> shards =
        atSecondChunk.stream()
            .collect(Collectors.groupingBy(CarrierTest::nodesOf, Collectors.counting()));
    Set<Set<String>> copysets = Maps.filterValues(shards, count -> count > 1).keySet();
    assertThat(copysets).as("%s", shards).hasSizeBetween(4 - nodesDown, 4);
    // The balancer may have begun to move one, while the copysets were still uneven.
    assertThat(Sets.difference(shards.keySet(), copysets))
        .as("%s", shards)
        .hasSizeLessThan(2)
        .allMatch(
            nodes ->
                Sets.combinations(copysets, 2).stream()
                    .anyMatch(two -> two.stream().flatMap(Set::stream).toList().containsAll(nodes)),
            "lies between two copysets");
    pair.target.cluster.nodes().forEach(SimNode::start);
    pair.target.cluster.awaitHealthy();
    pair.assertMirrored("main");
  }

  /** Their mirrors are made first, since a new one would avoid shards without a majority. */
  private static void makeForks(Pair pair) {
    FORKS.forEach(pair.source.branch("main")::fork);
    pair.sync(0, "*");
    FORKS.forEach(fork -> pair.source.populate(fork, fork + "/", 20));
  }

  /** Takes the majority from one that lacks the mirror of main, and returns its nodes. */
  private static Set<String> strikeACopyset(Pair pair) {
    Site target = pair.target;
    int parent = target.branch("origin/main").id();
    target.cluster.awaitHealthy();
    CatalogView before = catalogOf(target.cluster.node(0));
    Set<String> ofParent = nodesOf(before.shardsOf(parent).getFirst());
    Set<String> ofCatalog =
        nodesOf(Iterables.getOnlyElement(before.rows(CatalogTable.CATALOG_GROUP, "").values()));
    Set<String> struck =
        before.shards().stream()
            .map(CarrierTest::nodesOf)
            .filter(it -> !it.equals(ofParent) && Sets.intersection(it, ofCatalog).size() < 2)
            .findFirst()
            .get();
    List<SimNode> nodes = target.cluster.nodes();
    nodes.stream().filter(it -> struck.contains(it.address())).limit(2).forEach(SimNode::crash);
    return struck;
  }

  private static Map<Boolean, Long> mirrorsByWhetherOn(Set<String> struck, Pair pair) {
    SimNode witness =
        pair.target.cluster.nodes().stream()
            .filter(it -> !struck.contains(it.address()))
            .findAny()
            .get();
    CatalogView catalog = catalogOf(witness);
    return catalog
        .branches()
        .filter(each -> each.getMirror() && each.getParent() != 0)
        .map(each -> nodesOf(catalog.shardsOf(each.getId()).getFirst()))
        .collect(Collectors.partitioningBy(struck::equals, Collectors.counting()));
  }

  private static CatalogView catalogOf(SimNode node) {
    return node.gateway().catalog().view();
  }

  private static Set<String> nodesOf(Shard shard) {
    return shard.getMembersList().stream().map(Member::getNode).collect(Collectors.toSet());
  }
}
