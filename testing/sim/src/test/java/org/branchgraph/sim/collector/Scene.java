package org.branchgraph.sim.collector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.branchgraph.api.CollectionStatus;
import org.branchgraph.api.CollectorGrpc;
import org.branchgraph.api.Entity;
import org.branchgraph.api.GetCollectionRequest;
import org.branchgraph.api.Link;
import org.branchgraph.api.Pass;
import org.branchgraph.api.Scan;
import org.branchgraph.core.collector.fence.Fences;
import org.branchgraph.core.collector.mark.MarkPlan;
import org.branchgraph.core.collector.scan.StepTimes;
import org.branchgraph.core.collector.sweep.Advice;
import org.branchgraph.core.collector.sweep.BranchAccess;
import org.branchgraph.core.collector.sweep.Sweep;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.world.World;

/** A cluster with short retention, and the words that collection tests are written in. */
final class Scene {
  static final long RETENTION_MILLIS = 3000;
  static final SimSpec SPEC = SimSpec.of(3).withRetention(RETENTION_MILLIS);

  final World world;
  final SimCluster cluster;
  final SimClient client;
  final SimBranch main;

  Scene(SimCluster cluster, SimClient client) {
    this.cluster = cluster;
    this.client = client;
    world = cluster.world();
    main = client.branch("main");
  }

  static void play(Consumer<Scene> script) {
    play(2, SPEC, script);
  }

  static void play(int seeds, SimSpec spec, Consumer<Scene> script) {
    Seeds.run(
        seeds,
        world -> {
          SimCluster cluster = SimCluster.start(world, spec);
          script.accept(new Scene(cluster, cluster.client()));
        });
  }

  /** With a client that stays away from the node. */
  Scene without(SimNode node) {
    SimNode[] others =
        cluster.nodes().stream().filter(each -> !each.equals(node)).toArray(SimNode[]::new);
    return new Scene(cluster, cluster.client(others));
  }

  SimNode nodeAt(String address) {
    return cluster.nodes().stream()
        .filter(each -> each.address().equals(address))
        .findFirst()
        .orElseThrow();
  }

  /** Makes the entities and links of paths such as {@code root>a>b}, where they are missing. */
  static long draw(SimBranch branch, String... paths) {
    return branch.write(
        tx -> {
          for (String path : paths) {
            String[] ids = path.split(">", -1);
            for (int i = 0; i < ids.length; i++) {
              if (!ids[i].equals(Keys.ROOT)) {
                tx.put(ids[i], "T", Map.of(), ByteString.EMPTY);
              }
              if (i > 0) {
                tx.link(ids[i - 1], "to", ids[i]);
              }
            }
          }
        });
  }

  static long cut(SimBranch branch, String source, String target) {
    return branch.write(tx -> tx.unlink(source, "to", target));
  }

  /** The branch's entities but {@code root}. It rescues none, and checks that links are whole. */
  static List<String> entities(SimBranch branch) {
    return entitiesAt(branch, now(branch));
  }

  /** A strong scan that matches nothing moves past every commit, and holds no entity. */
  static long now(SimBranch branch) {
    return branch.read(
        tx -> {
          tx.scan(Scan.newBuilder().setType("none"));
          return tx.snapshot();
        });
  }

  static List<String> entitiesAt(SimBranch branch, long stamp) {
    SimTransaction tx = branch.at(stamp);
    List<String> ids = tx.scan().stream().map(Entity::getId).sorted().toList();
    List<Link> outgoing = new ArrayList<>();
    List<Link> incoming = new ArrayList<>();
    for (String id : ids) {
      outgoing.addAll(tx.linksFrom(id));
      incoming.addAll(tx.linksTo(id));
    }
    tx.rollback();
    assertThat(incoming).containsExactlyInAnyOrderElementsOf(outgoing);
    return ids.stream().filter(id -> !id.equals(Keys.ROOT)).toList();
  }

  void age() {
    world.sleep(RETENTION_MILLIS + 500);
  }

  Pass collect() {
    Pass pass = pass(false);
    assertThat(pass.getProblem()).isEmpty();
    return pass;
  }

  Pass pass(boolean dryRun) {
    return client.collect(dryRun);
  }

  Pass lastPass() {
    return status().getLast();
  }

  CollectionStatus status() {
    GetCollectionRequest request = GetCollectionRequest.getDefaultInstance();
    return client.call(CollectorGrpc.getGetCollectionMethod(), request);
  }

  /** Sweeps on the word of a mark that missed these entities. */
  Pass sweep(SimBranch branch, List<String> unmarked) {
    return sweep(cluster.node(0), branch, unmarked, () -> {});
  }

  /** As the other, and runs part of the script once the fence holds, before anything is deleted. */
  Pass sweep(SimNode node, SimBranch branch, List<String> unmarked, Runnable behindFence) {
    Gateway gateway = node.gateway();
    Pass.Builder pass = Pass.newBuilder();
    Runnable sweep =
        () -> {
          long old = gateway.clock().now() - gateway.catalog().view().retention();
          Fences fences = new Fences(gateway.rpc(), gateway.catalog(), gateway.clock());
          new Sweep(
                  new BranchAccess(
                      gateway.rpc(),
                      gateway.catalog(),
                      gateway.views(),
                      gateway.reader(),
                      gateway.heap(),
                      gateway.transactions(),
                      gateway.views().branch(branch.id(), gateway.lane().deadline(5000))),
                  gateway.clock(),
                  old,
                  new Listed(unmarked),
                  stamp -> {
                    long fenced =
                        fences.fence(branch.id(), stamp, stamp, gateway.lane().deadline(200));
                    gateway.lane().on(world.lane(), () -> done(behindFence)).await();
                    return fenced;
                  },
                  removed -> {},
                  new Sweep.Terms(60_000_000, pass, new StepTimes(gateway.lane()), fences))
              .run();
        };
    world
        .lane()
        .on(gateway.lane(), () -> done(sweep))
        .await(world.lane().deadline(60_000), "a sweep");
    return pass.build();
  }

  /** How many versions the nodes store that the filter takes, over all replicas. */
  long stored(Column column, Predicate<byte[]> filter) {
    long count = 0;
    for (SimNode node : cluster.nodes()) {
      KeyRange all = KeyRange.ofPositions(column, 0, Long.MAX_VALUE);
      try (Cursor cursor = node.host().store().scan(all)) {
        for (; cursor.valid(); cursor.next()) {
          count += filter.test(cursor.key()) ? 1 : 0;
        }
      }
    }
    return count;
  }

  /** Waits until each replica stores just that many versions about the entity, in any layer. */
  void awaitVersions(String id, int count) {
    awaitStored(
        id + " to have " + count, count, key -> Keys.entity(Keys.recordKey(key)).equals(id));
  }

  /** The traces of commits do not count. */
  void awaitStored(String what, int count, Predicate<byte[]> filter) {
    awaitCount(what, count, filter.and(key -> !isTrace(key)));
  }

  void awaitTraces(int count) {
    awaitCount("traces", count, Scene::isTrace);
  }

  private static boolean isTrace(byte[] stored) {
    ByteString key = Keys.recordKey(stored);
    return key.equals(Keys.trace(Keys.entity(key)));
  }

  private void awaitCount(String what, int count, Predicate<byte[]> filter) {
    for (long limit = world.millis() + 120_000; world.millis() < limit; world.sleep(500)) {
      if (stored(Column.GRAPH, filter) == 3L * count) {
        return;
      }
    }
    assertThat(stored(Column.GRAPH, filter) / 3.0).as(what).isEqualTo(count);
  }

  static Entity present(SimTransaction tx, String id) {
    return Objects.requireNonNull(tx.get(id), id);
  }

  private static Done done(Runnable body) {
    body.run();
    return Done.DONE;
  }

  private record Listed(List<String> unmarked) implements Advice {
    @Override
    public Iterator<String> seeds() {
      return unmarked.iterator();
    }

    @Override
    public int seedCount() {
      return unmarked.size();
    }

    @Override
    public ListMultimap<Integer, String> writtenByForks(Stream<String> ids) {
      return ImmutableListMultimap.of();
    }

    @Override
    public Optional<MarkPlan> mark() {
      return Optional.empty();
    }

    @Override
    public Iterator<String> flagged() {
      return unmarked.iterator();
    }

    @Override
    public List<String> unmarkedOf(List<String> ids) {
      return ids.stream().filter(unmarked::contains).toList();
    }
  }
}
