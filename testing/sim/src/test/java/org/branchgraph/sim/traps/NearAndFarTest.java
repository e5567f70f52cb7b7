package org.branchgraph.sim.traps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Found;
import org.branchgraph.api.Get;
import org.branchgraph.api.LinksVersion;
import org.branchgraph.api.ListLinks;
import org.branchgraph.api.Reply;
import org.branchgraph.api.Request;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Edits;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.model.Dice;
import org.branchgraph.sim.model.Graph;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/**
 * Twin forks get the same requests: one on the lane that leads it, and the other through a node
 * that has no replica of it. They must give the same replies, and store the same records.
 */
class NearAndFarTest {
  private static final String HUB = "hub";
  private static final List<String> IDS = List.of(HUB, "a", "ab", "b", "c", "é\0", "d");
  private static final int STEPS = 400;
  private static final int KEPT_LINKS_MIN = 64;

  @Test
  void theSameRequestsGiveTheSameRepliesAndRecords() {
    Seeds.run(12, world -> new Twins(world).run());
  }

  /** One fork, and what its client knows. */
  private static final class Twin {
    final SimBranch branch;
    final List<Long> stamps = new ArrayList<>();
    final Map<String, LinksVersion> held = new HashMap<>();

    Twin(SimBranch branch) {
      this.branch = branch;
    }

    /** The refusal, if any. */
    String commit(List<Edit> edits, boolean strong) {
      SimTransaction tx = strong ? branch.strong() : branch.weak();
      // The first edit must name an entity, for the client to resolve the commit by.
      tx.keep("root");
      edits.forEach(tx::edit);
      try {
        stamps.add(tx.commit());
        return "";
      } catch (ClientError error) {
        return error.code() + ": " + error.getMessage();
      }
    }

    /** The results of one transaction's reads, up to a refusal. */
    List<Object> read(List<Get> hops, boolean holding) {
      SimTransaction tx = branch.weak();
      List<Object> results = new ArrayList<>();
      try {
        for (Get hop : hops) {
          Reply reply = tx.send(request(hop, holding).setLast(hops.size() == 1));
          List<Found> found =
              reply.getEntities().getFoundList().stream()
                  .map(each -> withAllLinks(each, tx))
                  .toList();
          results.add(found);
          assertThat(stamps).allMatch(stamp -> stamp <= reply.getSnapshot());
          if (found.stream()
              .anyMatch(
                  each -> each.hasChanges() || each.getLinks().getLinksCount() >= KEPT_LINKS_MIN)) {
            assertThat(reply.hasLinksVersion()).isTrue();
            hop.getIdsList().forEach(id -> held.put(id, reply.getLinksVersion()));
          }
        }
        if (hops.size() > 1) {
          assertThat(tx.snapshot()).isEqualTo(tx.commit());
        }
      } catch (ClientError error) {
        results.add(error.code() + ": " + error.getMessage());
      }
      tx.rollback();
      return results;
    }

    /** Where a page ends depends on what its node has cached. */
    private static Found withAllLinks(Found found, SimTransaction tx) {
      ByteString cursor = found.getLinks().getCursor();
      if (cursor.isEmpty()) {
        return found;
      }
      Found.Builder whole = found.toBuilder();
      ListLinks.Builder rest =
          ListLinks.newBuilder().setId(found.getEntity().getId()).setCursor(cursor);
      whole.getLinksBuilder().clearCursor().addAllLinks(tx.links(rest));
      return whole.build();
    }

    private Request.Builder request(Get get, boolean holding) {
      Request.Builder request = Request.newBuilder().setGet(get);
      for (String id : holding ? get.getIdsList() : List.<String>of()) {
        request.getGetBuilder().addHeld(held.getOrDefault(id, LinksVersion.getDefaultInstance()));
      }
      return request;
    }
  }

  private static final class Twins {
    private final World world;
    private final SimCluster cluster;
    private final Dice dice;
    private final Graph model = new Graph();
    private final Twin near;
    private final Twin far;

    Twins(World world) {
      this.world = world;
      dice = new Dice(world, IDS);
      cluster =
          SimCluster.start(
              world, SimSpec.of(4).withShards(2, 1).withRules(rules -> rules.setBalance(false)));
      SimBranch parent = cluster.client().branch("main");
      inherit(parent, hub(world.pick(List.of(3, 70, 300))));
      for (int depth = world.random().nextInt(3); depth >= 0; depth--) {
        inherit(parent, Stream.generate(() -> dice.edit(model)).limit(30).toList());
        parent = depth == 0 ? parent : parent.fork("above-" + depth);
      }
      List<SimBranch> forks = parent.forkMany(List.of("near", "far"), 0);
      world.sleep(3000);
      near = new Twin(cluster.clientAtLeaderOf(forks::getFirst).branch(forks.getFirst()));
      List<String> replicas = cluster.shardOf(forks.getLast(), HUB).getReplicasList();
      SimNode stranger =
          cluster.nodes().stream()
              .filter(node -> !replicas.contains(node.name()))
              .findFirst()
              .orElseThrow();
      far = new Twin(cluster.client(stranger).branch(forks.getLast()));
    }

    void run() {
      for (int step = 0; step < STEPS; step++) {
        if (world.chance(0.5)) {
          commit(Stream.generate(this::edit).limit(world.random().nextInt(1, 4)).toList());
        } else {
          List<Get> hops = Stream.generate(this::get).limit(world.pick(List.of(1, 1, 3))).toList();
          boolean holding = world.chance(0.5);
          assertThat(near.read(hops, holding)).as("%s", hops).isEqualTo(far.read(hops, holding));
        }
      }
      assertThat(near.stamps).hasSizeGreaterThan(STEPS / 10).isSorted();
      assertThat(records(near)).isEqualTo(records(far));
    }

    private void commit(List<Edit> edits) {
      boolean strong = world.chance(0.2);
      String refusal = near.commit(edits, strong);
      assertThat(refusal).as("%s", edits).isEqualTo(far.commit(edits, strong));
      if (refusal.isEmpty()) {
        edits.stream().filter(edit -> !edit.hasSetFrame()).forEach(model::apply);
      }
    }

    private static List<Edit> hub(int links) {
      List<Edit> made = new ArrayList<>();
      Edits edits = made::add;
      edits.create(HUB, "Hub", Map.of());
      edits.link("root", "has", HUB);
      for (int key = 0; key < links; key++) {
        edits.link(HUB, "T", HUB, "" + key, Map.of());
      }
      return made;
    }

    private void inherit(SimBranch parent, List<Edit> edits) {
      List<Edit> valid = edits.stream().filter(edit -> model.apply(edit) == null).toList();
      parent.write(tx -> valid.forEach(tx::edit));
    }

    /** Mostly one that the graph takes. */
    private Edit edit() {
      Edit edit = dice.edit(model);
      while (model.copy().apply(edit) != null && world.chance(0.9)) {
        edit = dice.edit(model);
      }
      return world.chance(0.1) ? garbled(edit) : world.chance(0.05) ? extreme() : edit;
    }

    /** With some bits flipped, which gives it empty names, unknown fields and other kinds. */
    private Edit garbled(Edit edit) {
      byte[] bytes = edit.toByteArray();
      bytes[world.random().nextInt(Math.min(bytes.length, 40))] ^=
          (byte) (1 << world.random().nextInt(8));
      try {
        return Edit.parseFrom(bytes);
      } catch (InvalidProtocolBufferException malformed) {
        return garbled(edit);
      }
    }

    /** At or past a limit, or large enough that later commits must measure the entity. */
    private Edit extreme() {
      List<Edit> made = new ArrayList<>();
      Edits edits = made::add;
      edits.set(dice.id(), Map.of("n".repeat(Limits.NAME_BYTES_MAX), 1));
      edits.set(dice.id(), Map.of("n".repeat(Limits.NAME_BYTES_MAX + 1), 1));
      edits.set(dice.id(), Map.of("", 1));
      edits.link(dice.id(), "T", "");
      edits.set("d", Map.of("long", "x".repeat(Limits.PROPS_SAFE_BYTES)));
      edits.set("d", Map.of("long", Props.NONE));
      return world.pick(made);
    }

    private Get get() {
      Get.Builder get = Get.newBuilder().setLinks(world.chance(0.7)).setContent(world.chance(0.1));
      for (int i = world.pick(List.of(0, 1, 1, 1, 1, 2, 5, 20)); i > 0; i--) {
        get.addIds(world.chance(0.01) ? "" : dice.id());
      }
      return get.build();
    }

    /** Every version in the fork's own layer, with its commit's number in place of the stamp. */
    private List<Version> records(Twin twin) {
      Gateway gateway = cluster.node(0).gateway();
      ScanSpec spec =
          ScanSpec.newBuilder()
              .setLayer(twin.branch.id())
              .setStamp(twin.stamps.getLast())
              .setHistory(true)
              .setContent(true)
              .build();
      List<Version> versions = new ArrayList<>();
      for (Span rest = Spans.all(); rest != null; ) {
        Span span = rest;
        Supplier<Page> scan =
            () -> gateway.reader().layers().scan(spec, span, gateway.lane().deadline(10_000));
        Page page = world.lane().on(gateway.lane(), scan).await();
        for (Version each : Pages.versions(page)) {
          versions.add(each.toBuilder().setStamp(twin.stamps.indexOf(each.getStamp())).build());
        }
        rest = Spans.after(span, page);
      }
      return versions;
    }
  }
}
