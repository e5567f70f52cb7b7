package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.branchgraph.api.ActivitiesGrpc;
import org.branchgraph.api.ActivityRequest;
import org.branchgraph.api.ApplyRequest;
import org.branchgraph.api.ApplyResult;
import org.branchgraph.api.CarrierGrpc;
import org.branchgraph.api.CommitsGrpc;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.CutRequest;
import org.branchgraph.api.HistoryRequest;
import org.branchgraph.api.LogRequest;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.PageRequest;
import org.branchgraph.api.PartnerAccess;
import org.branchgraph.api.PlanRequest;
import org.branchgraph.api.RepositoryAccess;
import org.branchgraph.api.SendChunksRequest;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.api.TokenRole;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.merge.Job;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.sync.carry.Outside;
import org.branchgraph.pump.Merger;
import org.branchgraph.pump.Remote;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimUser;
import org.branchgraph.sim.world.Frames;
import org.branchgraph.sim.world.SimNetwork;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * For each of a lane's gates: while more jobs are stuck than it has places, another goes through.
 * The branch {@code far} has a shard to itself, which stops answering.
 */
class StuckJobsTest {
  private static final int SEEDS = 2;
  private static final int MORE_THAN_PLACES = 20;

  /** More than a delete holds in memory and one page, so it is staged however its pages are cut. */
  private static final int STAGED_LINKS = 31_000;

  private static final long PROMPT_MILLIS = 5000;
  private static final CatalogTable<Job> JOBS = new CatalogTable<>("merging", Job.parser());

  private static final class Scene {
    final World world;
    final Site site;
    final int shard;
    final SimNode node;
    final SimClient client;

    Scene(World world) {
      this.world = world;
      site =
          new Site(world, SimSpec.of(4).withLanes(2).withRules(rules -> rules.setBalance(false)));
      site.branch("main").forkMany(List.of("far", "near", "study"), 0);
      shard = isolate(site, "far");
      List.of("far", "near", "study").forEach(name -> site.populate(name, name, 20));
      site.cluster.awaitHealthy();
      node = outsider(site, "far");
      client = site.cluster.client(node).withTimeout(120_000);
    }

    CatalogView catalog() {
      return node.gateway().catalog().view();
    }

    /** The shard takes no more calls once this holds. */
    void silenceWhen(BooleanSupplier due) {
      world
          .network()
          .tap(
              (from, to, frame) ->
                  Frames.isRequest(frame) && Frames.slot(frame) == shard && due.getAsBoolean()
                      ? SimNetwork.Tap.DROP
                      : 0);
    }

    void silence() {
      silenceWhen(() -> true);
    }

    void assertNotHeldUp(int copies, Runnable stuck, Runnable healthy) {
      List<Promise<Done>> waiting =
          IntStream.range(0, copies)
              .mapToObj(_ -> world.start(() -> ClientError.codeOf(stuck)))
              .toList();
      world.sleep(1000);
      Promise<Done> other = world.start(healthy);
      assertThat(other.endsBy(world.lane().deadline(PROMPT_MILLIS)))
          .as("the healthy job has ended")
          .isTrue();
      other.await();
      assertThat(waiting).as("the stuck jobs").noneMatch(Promise::isDone);
    }

    /** For a job that is prepared for a branch while all is well. */
    void assertNotHeldUp(Function<String, Runnable> job) {
      Runnable stuck = job.apply("far");
      Runnable healthy = job.apply("near");
      silence();
      assertNotHeldUp(MORE_THAN_PLACES, stuck, healthy);
    }

    MergeRequest.Builder request(String source, String target, int pieceRecords) {
      return new Merges(site).request(source, target).setPieceRecords(pieceRecords);
    }

    MergeResult run(MergeRequest.Builder request) {
      return Merger.merge(client.remote(), request.build(), _ -> {});
    }

    void merge(String source, String target, int pieceRecords) {
      assertThat(run(request(source, target, pieceRecords)).getEntities()).isEqualTo(20);
    }

    void rebase(String branch) {
      assertThat(run(request(branch, branch, 4).setRebaseAt(0)).getRebased()).isNotEmpty();
    }
  }

  private static void play(Consumer<Scene> script) {
    Seeds.run(SEEDS, world -> script.accept(new Scene(world)));
  }

  @Test
  void smallMerges() {
    play(scene -> scene.assertNotHeldUp(branch -> () -> scene.merge(branch, "main", 0)));
  }

  @Test
  void largeMerges() {
    play(
        scene -> {
          scene.silenceWhen(() -> !scene.catalog().rows(JOBS, "").isEmpty());
          scene.assertNotHeldUp(
              1, () -> scene.merge("study", "far", 4), () -> scene.merge("near", "main", 4));
        });
  }

  @Test
  void rebases() {
    play(
        scene -> {
          scene.silence();
          scene.assertNotHeldUp(1, () -> scene.rebase("far"), () -> scene.rebase("near"));
        });
  }

  @Test
  void aRebaseQueuesBehindNoMergeWhileItHoldsItsWriters() {
    play(
        scene -> {
          int near = scene.site.branch("near").id();
          List<String> targets = IntStream.range(0, 12).mapToObj(i -> "target" + i).toList();
          scene.site.branch("main").forkMany(targets, 0);
          // They are stuck once they are jobs, and take six seconds to pass the gate.
          scene.silenceWhen(() -> scene.catalog().rows(JOBS, "").size() >= targets.size());
          scene.site.populate("far", "more", 300);
          for (String target : targets) {
            scene.world.start(() -> ClientError.codeOf(() -> scene.merge("far", target, 2)));
          }
          scene.world.await(
              "all jobs", 30_000, () -> scene.catalog().rows(JOBS, "").size() == targets.size());
          SimBranch old = scene.site.branch("near");
          Promise<Done> rebase = scene.world.start(() -> scene.rebase("near"));
          long longest = 0;
          for (long limit = scene.world.millis() + 20_000; !rebase.isDone(); ) {
            assertThat(scene.world.millis()).as("the time of the rebase's end").isLessThan(limit);
            long began = scene.world.millis();
            ClientError.codeOf(() -> old.write(tx -> tx.set("near0", Map.of("at", began))));
            longest = Math.max(longest, scene.world.millis() - began);
            scene.world.sleep(1);
          }
          rebase.await();
          assertThat(scene.site.branch("near").id()).isNotEqualTo(near);
          assertThat(longest).as("the writer's longest wait").isLessThan(2000);
        });
  }

  @Test
  void pagesOfComparisons() {
    play(
        scene ->
            scene.assertNotHeldUp(
                branch -> {
                  Snapshot now =
                      scene.site.inspector.snapshots(List.of(branch), 0).getFirst().getSnapshot();
                  PageRequest page = PageRequest.newBuilder().setTo(now).build();
                  return () -> scene.client.call(CompareGrpc.getDigestMethod(), page);
                }));
  }

  @Test
  void historiesOfEntities() {
    play(
        scene ->
            scene.assertNotHeldUp(
                branch -> {
                  var request = HistoryRequest.newBuilder().setBranch(branch).setId(branch + 0);
                  return () -> scene.client.call(CompareGrpc.getHistoryMethod(), request.build());
                }));
  }

  @Test
  void chunksOfSyncs() {
    play(
        scene ->
            scene.assertNotHeldUp(
                branch -> {
                  PlanRequest plan = PlanRequest.newBuilder().addBranches(branch).build();
                  CutRequest.Builder cut = CutRequest.newBuilder();
                  cut.addPiecesBuilder()
                      .setRun(
                          scene
                              .client
                              .call(SyncSourceGrpc.getPlanMethod(), plan)
                              .getWavesList()
                              .getLast()
                              .getRuns(0)
                              .getRun());
                  return () -> scene.client.call(SyncSourceGrpc.getCutChunksMethod(), cut.build());
                }));
  }

  @Test
  void syncsOfThePartnerOfAStuckMirror() {
    Pair.play(
        SEEDS,
        SimSpec.of(4).withRules(rules -> rules.setBalance(false)),
        pair -> {
          pair.source.branch("main").forkMany(List.of("far", "near"), 0);
          pair.sync(0, "main", "far", "near");
          long since = pair.target.branch("origin/far").latestStamp();
          int shard = isolate(pair.target, "origin/far");
          List.of("far", "near").forEach(name -> pair.source.populate(name, name, 20));
          // All of its chunks are in, so whoever settles next is to publish it.
          pair.partner.apply(pair.export(since, 4, "far").chunks());
          assertThat(pair.target.graph("origin/far").entities()).as("what is published").hasSize(1);
          Remote target = pair.target.cluster.client(outsider(pair.target, "origin/far")).remote();
          var silent = new AtomicBoolean(true);
          List<String> nodes = pair.target.cluster.nodes().stream().map(SimNode::address).toList();
          pair.world
              .network()
              .tap(
                  (from, to, frame) ->
                      silent.get()
                              && nodes.contains(to)
                              && Frames.isRequest(frame)
                              && Frames.slot(frame) == shard
                          ? SimNetwork.Tap.DROP
                          : 0);

          Promise<Done> other =
              pair.world.start(() -> pair.pump.sync(target, "", List.of("near"), 0, _ -> {}));

          assertThat(other.endsBy(pair.world.lane().deadline(PROMPT_MILLIS)))
              .as("the healthy sync has ended")
              .isTrue();
          other.await();
          pair.assertMirrored("near");
          silent.set(false);
          assertThat(pair.sync(0, "far").chunks()).as("the chunks that travel again").isLessThan(2);
          pair.assertMirrored("far");
        });
  }

  /**
   * A node without a replica of the branch, so that all of its calls for that cross the network.
   */
  private static SimNode outsider(Site site, String branch) {
    int id = site.branch(branch).id();
    Shard row = site.cluster.leaderOf(0).gateway().catalog().view().shardsOf(id).getFirst();
    return site.cluster.nodes().stream()
        .filter(
            each ->
                row.getMembersList().stream()
                    .noneMatch(member -> member.getNode().equals(each.address())))
        .findFirst()
        .orElseThrow();
  }

  /** Gives the branch a shard of its own, and returns that. */
  private static int isolate(Site site, String branch) {
    int id = site.branch(branch).id();
    // In this order its shard has a child, whose log begins in its journal.
    for (long position : List.of(Keys.firstPosition(id), Keys.firstPosition(id + 1))) {
      if (site.cluster.shardAt(position).getFrom() != position) {
        site.cluster.splitAt(position);
      }
    }
    site.cluster.awaitHealthy();
    return site.cluster.shardAt(Keys.firstPosition(id)).getId();
  }

  @Test
  void pagesOfLogs() {
    play(
        scene ->
            scene.assertNotHeldUp(
                branch -> {
                  LogRequest request = LogRequest.newBuilder().setBranch(branch).build();
                  return () -> scene.client.call(CommitsGrpc.getLogMethod(), request);
                }));
  }

  @Test
  void largeDeletes() {
    Seeds.run(
        1,
        world -> {
          Scene scene = new Scene(world);
          for (String hub : List.of("far0", "far1", "near0")) {
            scene
                .site
                .branch(hub.replaceAll("\\d", ""))
                .write(
                    tx -> {
                      tx.unlink("root", "contains", hub);
                      IntStream.range(0, STAGED_LINKS)
                          .forEach(i -> tx.link(hub, "feeds", "root", "k" + i, Map.of()));
                    });
          }
          // Reads go on, so that the deletes get as far as their stages.
          world
              .network()
              .tap(
                  (from, to, frame) ->
                      Frames.calls(frame, ShardCalls.ADMIN_COMMAND)
                              && Frames.slot(frame) == scene.shard
                          ? SimNetwork.Tap.DROP
                          : 0);
          var hubs = List.of("far0", "far1").iterator();
          scene.assertNotHeldUp(
              2,
              () -> {
                String hub = hubs.next();
                scene
                    .site
                    .cluster
                    .client(scene.node)
                    .withTimeout(120_000)
                    .branch("far")
                    .write(tx -> tx.delete(hub));
              },
              () -> scene.client.branch("near").write(tx -> tx.delete("near0")));
        });
  }

  @Test
  void callsThatCarryChunks() {
    play(
        scene -> {
          scene.node.carryThrough(new SilentPartners());
          var toPartner =
              SendChunksRequest.newBuilder().setPartner(PartnerAccess.getDefaultInstance());
          var toRepository =
              SendChunksRequest.newBuilder().setPassKey("chunks/%016x/pass-%016x".formatted(1, 1));
          scene.assertNotHeldUp(
              MORE_THAN_PLACES,
              () -> scene.client.call(CarrierGrpc.getSendChunksMethod(), toPartner.build()),
              () -> scene.client.call(CarrierGrpc.getSendChunksMethod(), toRepository.build()));
        });
  }

  /** Each call waits three seconds for the frozen node. */
  @Test
  void listsOfActivity() {
    play(
        scene -> {
          SimClient other =
              SimUser.create(scene.site.client, "rita", TokenRole.READER).via(List.of(scene.node));
          ActivityRequest all = ActivityRequest.getDefaultInstance();
          var method = ActivitiesGrpc.getListActivityMethod();
          other.call(method, all);
          SimNode leader = scene.site.cluster.leaderOf(0);
          scene.site.cluster.nodes().stream()
              .filter(each -> each != scene.node && each != leader)
              .findFirst()
              .orElseThrow()
              .pause();
          scene.assertNotHeldUp(
              MORE_THAN_PLACES,
              () -> IntStream.range(0, 10).forEach(_ -> scene.client.call(method, all)),
              () -> other.call(method, all));
        });
  }

  private static final class SilentPartners implements Outside {
    @Override
    public void reach(PartnerAccess partner, Deadline deadline) {
      new Promise<Done>().await(deadline, "the partner");
    }

    @Override
    public void reach(RepositoryAccess repository, String passKey, Deadline deadline) {}

    @Override
    public ApplyResult apply(
        PartnerAccess partner, String gateway, ApplyRequest request, Deadline deadline) {
      throw new AssertionError();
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
}
