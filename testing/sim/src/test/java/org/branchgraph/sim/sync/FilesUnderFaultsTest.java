package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Link;
import org.branchgraph.api.SetProps;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Nemesis;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.sync.PlainStore.Array;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** Weak writers of one store race with others that write back what they read, while nodes fail. */
class FilesUnderFaultsTest {
  private static final String ID = "results";
  private static final long STORM_MILLIS = 12_000;
  private static final List<PlainStore> VERSIONS =
      List.of(
          new PlainStore("aabbcc", "", Map.of("q", new Array("f", 2, Map.of(0, "f0", 1, "f345")))),
          new PlainStore("aaxxc", "", Map.of("q", new Array("i", 3, Map.of(0, "i0", 2, "i1")))),
          new PlainStore("a", "", Map.of("q", new Array("f", 2, Map.of(1, "f1")))));

  @Test
  void everySnapshotHasOneWritersVersion() {
    Seeds.run(2, FilesUnderFaultsTest::play);
  }

  private static void play(World world) {
    Site site = new Site(world, SimSpec.of(3));
    SimBranch main = site.branch("main");
    List<List<Edit>> writes =
        VERSIONS.stream()
            .map(it -> new ChunkClient(main).upload(ID, PlainStore.EMPTY, it))
            .toList();
    main.write(tx -> writes.getFirst().forEach(tx::edit));
    // A weak snapshot may be from before that.
    world.sleep(2000);
    Set<PlainStore> seen = new HashSet<>();
    Runnable write = () -> commit(main.weak(), world.pick(writes));
    Runnable writeBack = () -> writeBack(main.weak(), world);
    Runnable read = () -> seen.add(main.read(tx -> ChunkClient.read(tx, ID)));
    Nemesis nemesis =
        Nemesis.start(
            site.cluster,
            Set.of(Nemesis.Fault.CRASH, Nemesis.Fault.PAUSE, Nemesis.Fault.SPLIT),
            2500);
    long end = world.millis() + STORM_MILLIS;
    Promise.awaitAll(
        Stream.of(write, write, writeBack, writeBack, read)
            .map(step -> world.start(() -> repeat(world, end, step, step.equals(read))))
            .toList());
    nemesis.stop();
    read.run();
    assertThat(seen).isSubsetOf(VERSIONS).hasSizeGreaterThan(1);
    site.assertSound();
  }

  private static void repeat(World world, long end, Runnable step, boolean mustSucceed) {
    while (world.millis() < end) {
      world.sleep(world.random().nextLong(150));
      if (mustSucceed) {
        step.run();
      } else {
        ClientError.codeOf(step);
      }
    }
  }

  private static void writeBack(SimTransaction tx, World world) {
    Entity read = Objects.requireNonNull(tx.get(ID));
    Link link = world.pick(tx.linksFrom(ID));
    SetProps.Builder metadata = SetProps.newBuilder().setId(ID);
    read.getPropsList().stream()
        .filter(prop -> Chunks.describesStore(prop.getName()))
        .forEach(metadata::addProps);
    // To put plain content would be to write the file.
    ByteString note = Slots.size(read.getPropsList()) < 0 ? ByteString.EMPTY : Chunks.STAND_IN;
    world.sleep(world.random().nextLong(60));
    List<Edit.Builder> edits =
        List.of(
            Edit.newBuilder().setSet(metadata),
            Edit.newBuilder().setPut(read.toBuilder().setContent(note)),
            Edit.newBuilder().setLink(link),
            Edit.newBuilder().setUnlink(link));
    commit(tx, List.of(world.pick(edits).build()));
  }

  private static void commit(SimTransaction tx, List<Edit> edits) {
    edits.forEach(tx::edit);
    tx.commit();
  }
}
