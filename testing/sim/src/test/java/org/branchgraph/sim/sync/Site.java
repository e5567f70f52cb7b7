package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt32Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.FinishUpgradeRequest;
import org.branchgraph.api.ForgetPartnerRequest;
import org.branchgraph.api.Found;
import org.branchgraph.api.Get;
import org.branchgraph.api.Link;
import org.branchgraph.api.ListPartnersRequest;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.RestoreResult;
import org.branchgraph.api.SettingsGrpc;
import org.branchgraph.api.SyncSourceGrpc;
import org.branchgraph.api.Tag;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.View;
import org.branchgraph.pump.Inspector;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Restore;
import org.branchgraph.pump.StoredChunk;
import org.branchgraph.pump.Workers;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.client.SimWorkers;
import org.branchgraph.sim.model.Dice;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.world.World;

/** One cluster, and what the tests of sync, diff and merge do with it. */
final class Site {
  static final List<String> IDS = IntStream.range(0, 12).mapToObj(i -> "e" + i).toList();

  final World world;
  final SimCluster cluster;
  final SimClient client;
  final Workers workers;
  final Inspector inspector;

  Site(World world, SimSpec spec) {
    this.world = world;
    cluster = SimCluster.start(world, spec);
    client = cluster.client();
    workers = new SimWorkers(world, 4);
    inspector = new Inspector(client.remote(), workers);
  }

  static void play(int seeds, Consumer<Site> script) {
    Seeds.run(seeds, world -> script.accept(new Site(world, SimSpec.of(3))));
  }

  void restartWithHeap(long bytes) {
    for (SimNode node : cluster.nodes()) {
      node.crash();
      node.setHeapBytes(bytes);
      node.start();
    }
    cluster.awaitHealthy();
  }

  SimBranch branch(String name) {
    return client.branch(name);
  }

  List<String> branchNames() {
    return client.branches().stream().map(BranchInfo::getName).toList();
  }

  /** All but mirrors. */
  List<String> ownBranchNames() {
    return client.branches().stream()
        .filter(each -> !each.getMirror())
        .map(BranchInfo::getName)
        .toList();
  }

  /** Read through a transaction, so with none of the code under test. */
  Graph graph(String name) {
    return branch(name).read(Site::graph);
  }

  static Graph graph(SimTransaction tx) {
    Graph graph = new Graph();
    List<String> ids = tx.scan().stream().map(Entity::getId).toList();
    for (Found found : tx.get(Get.newBuilder().addAllIds(ids).setContent(true).build())) {
      graph.apply(Edit.newBuilder().setCreate(found.getEntity()).build());
    }
    for (String id : ids) {
      for (Link link : tx.linksFrom(id)) {
        assertThat(graph.apply(Edit.newBuilder().setLink(link).build())).as("dangling").isNull();
      }
    }
    return graph;
  }

  String digest(String name) {
    return digest(name, 0);
  }

  String digest(String name, long stamp) {
    return inspector.digests(List.of(name), stamp).get(name).digest();
  }

  void tag(String branch, String name, long stamp) {
    client.call(
        BranchesGrpc.getCreateTagMethod(),
        Tag.newBuilder().setBranch(branch).setName(name).setStamp(stamp).build());
  }

  /** Afterwards pruning knows nothing of what was sent. */
  void forgetPartnersWithoutTrace() {
    forgetPartners();
    changeCatalog(
        update ->
            update
                .rows(Pins.FORGOTTEN, "")
                .keySet()
                .forEach(row -> update.remove(Pins.FORGOTTEN, row)));
  }

  void forgetPartners() {
    var all = ListPartnersRequest.getDefaultInstance();
    for (var partner : client.call(SyncSourceGrpc.getListPartnersMethod(), all).getPartnersList()) {
      client.call(
          SyncSourceGrpc.getForgetPartnerMethod(),
          ForgetPartnerRequest.newBuilder().setId(partner.getId()).build());
    }
  }

  void changeCatalog(Consumer<Catalog.Update> change) {
    Gateway gateway = cluster.node(0).gateway();
    world
        .lane()
        .on(
            gateway.lane(),
            () -> {
              gateway.catalog().change(gateway.lane().deadline(5000), change);
              return Done.DONE;
            })
        .await();
  }

  /** Until {@link #finishUpgrade}, the cluster then has the version of data from before 0.4.1. */
  void takeFirstVersion() {
    changeCatalog(update -> update.put(ClusterVersion.TABLE, "", UInt32Value.of(1)));
  }

  void finishUpgrade() {
    client.call(
        SettingsGrpc.getFinishUpgradeMethod(),
        FinishUpgradeRequest.newBuilder().setVersion(ClusterVersion.SPOKEN.newest()).build());
  }

  /** Commits records as they are, such as those of an earlier release. */
  long commit(String name, List<Version> records) {
    Gateway gateway = cluster.node(0).gateway();
    int id = branch(name).id();
    return world
        .lane()
        .on(
            gateway.lane(),
            () ->
                gateway
                    .transactions()
                    .run(
                        id,
                        false,
                        gateway.lane().deadline(5000),
                        tx -> {
                          records.forEach(tx::write);
                          return tx.commit();
                        }))
        .await();
  }

  void restartWithClockError(long millis) {
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(node -> node.host().setClockError(millis));
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitHealthy();
    world.sleep(7000);
  }

  /** A new cluster, from a full backup of this one. */
  Site restoredAs(String name) {
    Site heir = new Site(world, cluster.spec().named(name));
    restoreInto(heir);
    return heir;
  }

  void restoreInto(Site heir) {
    List<ByteString> chunks = new ArrayList<>();
    Pump.Backup backup =
        new Pump(client.remote(), workers)
            .backup(List.of("*"), 0, moved -> {}, (wave, chunk) -> chunks.add(chunk.bytes()));
    assertThat(heir.restore(chunks, List.of(backup.manifest())).getLostTagsList()).isEmpty();
  }

  /** Whether {@code main} still stores what the collector left of the entity. */
  boolean hasRemainsOf(String id) {
    return hasRemainsOf("main", id);
  }

  boolean hasRemainsOf(String name, String id) {
    return Remains.anyIn(storedHeader(name, id));
  }

  private Page storedHeader(String name, String id) {
    Gateway gateway = cluster.node(0).gateway();
    View view =
        Snapshots.view(
            gateway.catalog().view(), Snapshots.of(branch(name).id(), branch(name).latestStamp()));
    List<Span> header = List.of(Spans.of(Keys.header(id)));
    return world
        .lane()
        .on(
            gateway.lane(),
            () ->
                gateway
                    .reader()
                    .readStored(view, header, 0, false, gateway.lane().deadline(5000))
                    .getFirst())
        .await();
  }

  void assertSound() {
    assertThat(inspector.check(List.of("*")).problems()).isEmpty();
  }

  /** Commits random edits that the branch accepts. */
  long scramble(String name, int edits) {
    return scramble(name, edits, false);
  }

  long scramble(String name, int edits, boolean keepAll) {
    Dice dice = new Dice(world, Stream.concat(Stream.of("root"), IDS.stream()).toList());
    return branch(name)
        .write(
            tx -> {
              Graph graph = graph(tx);
              for (int done = 0; done < edits; ) {
                Edit edit = dice.edit(graph);
                if (graph.apply(edit) == null) {
                  tx.edit(edit);
                  done++;
                }
              }
              if (keepAll) {
                graph.entities().keySet().stream()
                    .filter(id -> !id.equals("root"))
                    .forEach(id -> tx.edit(Edit.newBuilder().setKeep(id).build()));
              }
            });
  }

  /** Entities named by a prefix and a number, each linked from the root. */
  long populate(String name, String prefix, int count) {
    return branch(name)
        .write(
            tx -> {
              for (int i = 0; i < count; i++) {
                tx.create(prefix + i, "Reach", Map.of("flow", i));
                tx.link("root", "contains", prefix + i);
              }
            });
  }

  long remove(String name, String id) {
    return branch(name)
        .write(
            tx -> {
              tx.unlink("root", "contains", id);
              tx.delete(id);
            });
  }

  RestoreResult restore(List<ByteString> chunks, List<Manifest> manifests) {
    return new Restore(chunks.stream().map(StoredChunk::of).toList(), manifests)
        .into(client.remote(), workers, moved -> {})
        .restored();
  }

  /** Lets retention pass, and has the collector prune. */
  void age() {
    for (int pass = 0; pass < 3; pass++) {
      world.sleep(cluster.spec().rules().getRetentionMillis() + 1000);
      client.collect(false);
    }
  }
}
