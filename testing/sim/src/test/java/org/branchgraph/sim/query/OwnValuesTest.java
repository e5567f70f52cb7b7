package org.branchgraph.sim.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.Query;
import org.branchgraph.pump.Merger;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimCluster;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimClient;
import org.branchgraph.sim.world.World;
import org.junit.jupiter.api.Test;

/** A scan of a fork's own values has just what it has written, by any edit and across rebases. */
class OwnValuesTest {
  private static final List<String> IDS = IntStream.range(0, 12).mapToObj(i -> "e" + i).toList();

  @Test
  void agreesWithAModel() {
    Seeds.run(4, OwnValuesTest::play);
  }

  private static void play(World world) {
    SimClient client = SimCluster.start(world, SimSpec.of(1)).client();
    SimBranch main = client.branch("main");
    main.write(tx -> IDS.forEach(id -> tx.create(id, "Reach", Map.of("peak", 0, "km", 0))));
    main.write(tx -> IDS.forEach(tx::keep));
    main.fork("night");
    Map<String, Long> written = new TreeMap<>();
    for (int step = 0; step < 30; step++) {
      SimBranch fork = client.branch("night");
      String id = world.pick(IDS);
      Map<String, Object> peak = Map.of("peak", world.pick(List.of(0L, 0L, 1L)));
      int kind = world.random().nextInt(6);
      switch (kind) {
        case 0 -> fork.write(tx -> tx.set(id, peak));
        case 1 -> fork.write(tx -> tx.put(id, "Reach", peak, ByteString.EMPTY));
        case 2 -> {
          fork.write(tx -> tx.delete(id));
          fork.write(tx -> tx.create(id, "Reach", peak));
        }
        case 3 -> {
          // A value that only the parent has changed since is the parent's after a rebase.
          if (!written.containsKey(id)) {
            main.write(tx -> tx.set(id, Map.of("km", 1L + written.size())));
          }
        }
        default -> rebase(world, client);
      }
      if (kind <= 2) {
        written.put(id, (Long) peak.get("peak"));
      }
      List<List<Object>> expected = new ArrayList<>();
      written.forEach((each, value) -> expected.add(List.of(each, value)));
      Query.Builder own = Query.newBuilder();
      own.getScanBuilder().setOwn(true).setOnlyProps(true).addProps("peak");
      assertThat(AcrossTest.rows(AcrossTest.pages(client.branch("night").strong(), own)))
          .as("step %s of kind %s", step, kind)
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private static void rebase(World world, SimClient client) {
    MergeRequest.Builder request =
        MergeRequest.newBuilder()
            .setSource("night")
            .setTarget("night")
            .setRebaseAt(0)
            .setPrefer(MergeRequest.Side.SOURCE)
            .setRequestId(1 + world.random().nextInt(1 << 30));
    Merger.merge(client.remote(), request.build(), _ -> {});
  }
}
