package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.Run;
import org.branchgraph.api.RunStatus;
import org.branchgraph.api.SplitRequest;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.pump.Moved;
import org.branchgraph.pump.Partner;
import org.branchgraph.pump.Pump;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.world.World;

/** A source and its partner. */
final class Pair {
  final World world;
  final Site source;
  final Site target;
  final Pump pump;
  final Partner partner;

  /** The chunks of one export. */
  record Export(long stamp, List<ByteString> chunks) {}

  private Pair(World world, SimSpec spec) {
    this.world = world;
    source = new Site(world, spec.named("source"));
    target = new Site(world, spec.named("target"));
    pump = new Pump(source.client.remote(), source.workers);
    partner = new Partner(target.client.remote(), "");
  }

  static void play(int seeds, Consumer<Pair> script) {
    play(seeds, SimSpec.of(3), script);
  }

  static void play(int seeds, SimSpec spec, Consumer<Pair> script) {
    Seeds.run(seeds, world -> script.accept(new Pair(world, spec)));
  }

  /** See {@link Seeds#runUntilOneFails}. */
  static void playUntilOneFails(int seedsMax, SimSpec spec, Consumer<Pair> script) {
    Seeds.runUntilOneFails(seedsMax, world -> script.accept(new Pair(world, spec)));
  }

  Moved sync(int chunkSize, String... branches) {
    return pump.sync(target.client.remote(), "", List.of(branches), chunkSize, moved -> {}).moved();
  }

  /** The pump dies once so many chunks have arrived. */
  void syncAndDie(int chunkSize, int chunks, String... branches) {
    Consumer<Moved> fuse =
        moved -> {
          if (moved.chunks() >= chunks) {
            throw new IllegalStateException("the pump died");
          }
        };
    assertThatThrownBy(
            () -> pump.sync(target.client.remote(), "", List.of(branches), chunkSize, fuse))
        .hasMessage("the pump died");
  }

  Export export(long since, int chunkSize, String... branches) {
    return export(pump, since, chunkSize, branches);
  }

  static Export export(Pump pump, long since, int chunkSize, String... branches) {
    List<ByteString> chunks = new ArrayList<>();
    Pump.Result result =
        pump.export(
            List.of(branches),
            since,
            chunkSize,
            moved -> {},
            (wave, chunk) -> chunks.add(chunk.bytes()));
    return new Export(result.branches().getFirst().getSnapshot().getStamp(), chunks);
  }

  /** Applies the chunks one by one; returns the states of their runs that are not published. */
  List<RunStatus.State> apply(List<ByteString> chunks) {
    Set<Run> runs = new LinkedHashSet<>();
    chunks.forEach(chunk -> runs.add(partner.apply(List.of(chunk)).getFirst().getRun()));
    return partner.settle(List.copyOf(runs)).stream().map(RunStatus::getState).toList();
  }

  void splitMirrorOfMain() {
    long middle = Keys.firstPosition(target.branch("origin/main").id()) + (1L << 31);
    int shard = target.cluster.shardOf(target.branch("origin/main"), "root").getId();
    target.client.call(
        ClusterGrpc.getSplitShardMethod(),
        SplitRequest.newBuilder().setShard(shard).setAt(middle).build());
    target.cluster.awaitHealthy();
  }

  void assertMirrored(String... names) {
    for (String name : names) {
      assertThat(target.graph("origin/" + name)).as(name).isEqualTo(source.graph(name));
      assertThat(target.digest("origin/" + name)).as(name).isEqualTo(source.digest(name));
    }
    target.assertSound();
  }
}
