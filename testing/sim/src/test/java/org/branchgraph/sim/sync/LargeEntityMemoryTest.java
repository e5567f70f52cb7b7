package org.branchgraph.sim.sync;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.HistoryRequest;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.Revisions;
import org.branchgraph.api.TablePage;
import org.branchgraph.api.TableRequest;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.SimBranch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One entity cannot be split, so a heap that took it must also serve it. */
class LargeEntityMemoryTest {
  private static final int MIB = 1 << 20;

  @Test
  void aLargeEntityIsMergedOnASmallHeap() {
    play(
        256 * MIB,
        site -> {
          SimBranch main = site.branch("main");
          main.write(tx -> tx.create("a", "T", Map.of("series", "x".repeat(8 * MIB), "q", 1)));
          SimBranch wet = main.fork("wet");
          wet.write(tx -> tx.set("a", Map.of("q", 2)));
          wet.write(tx -> tx.setContent("a", ByteString.copyFrom(new byte[16 * MIB])));

          var request = MergeRequest.newBuilder().setSource("wet").setTarget("main");
          site.client.call(MergesGrpc.getMergeMethod(), request.build());
          assertThat(site.digest("main")).isEqualTo(site.digest("wet"));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 15})
  void theLargestEntityIsMergedOnTheHeapThatTookIt(int props) {
    play(
        512 * MIB,
        site -> {
          SimBranch main = site.branch("main");
          Function<String, Map<String, String>> texts =
              letter ->
                  IntStream.range(0, props)
                      .boxed()
                      .collect(toMap(i -> "s" + i, i -> letter.repeat((16 * MIB - 4096) / props)));
          main.write(tx -> tx.create("a", "T", texts.apply("x")));
          SimBranch wet = main.fork("wet");
          wet.write(tx -> tx.set("a", texts.apply("y")));
          wet.write(tx -> tx.setContent("a", ByteString.copyFrom(new byte[16 * MIB])));
          wet.write(tx -> tx.create("b", "T", texts.apply("z")));
          main.write(tx -> tx.set("a", texts.apply("w")));

          new Merges(site).merge("wet", "main", MergeRequest.Side.SOURCE);
          assertThat(site.digest("main")).isEqualTo(site.digest("wet"));
        });
  }

  @Test
  void aMergeWaitsForMemoryForAnEntityThatIsLargeOnlyInItsTarget() {
    play(
        512 * MIB,
        site -> {
          SimBranch main = site.branch("main");
          main.write(tx -> tx.create("a", "T", Map.of()));
          main.fork("fix").write(tx -> tx.set("a", Map.of("q", 2)));
          rewriteEachProp(main, "x");
          Account others = site.cluster.node(0).gateway().heap().open();
          others.add(320 * MIB);

          var request = MergeRequest.newBuilder().setSource("fix").setTarget("main").build();
          Promise<Done> merging =
              site.world.start(() -> site.client.call(MergesGrpc.getMergeMethod(), request));
          site.world.sleep(1000);
          assertThat(merging.isDone()).isFalse();
          others.close();
          merging.await();

          assertThat(main.strong().number("a", "q")).isEqualTo(2);
        });
  }

  @Test
  void theLastRevisionOfALargeEntityIsListedOnAFork() {
    play(
        512 * MIB,
        site -> {
          SimBranch main = site.branch("main");
          String series = "x".repeat(5 * MIB);
          main.write(tx -> tx.create("a", "T", Map.of("s0", series, "s1", series, "s2", series)));
          rewriteEachProp(main, "y");
          long last = rewriteEachProp(main.fork("wet"), "z");

          var request = HistoryRequest.newBuilder().setBranch("wet").setId("a").setLimit(1);
          Revisions page = site.client.call(CompareGrpc.getHistoryMethod(), request.build());
          assertThat(page.getRevisions(0).getStamp()).isEqualTo(last);
        });
  }

  @Test
  void aTableShowsALargeEntityInManyForks() {
    play(
        256 * MIB,
        site -> {
          SimBranch main = site.branch("main");
          main.write(tx -> tx.create("a", "T", Map.of("series", "x".repeat(15 * MIB), "q", 1)));
          List<String> forks = List.of("f0", "f1", "f2", "f3", "f4", "f5");
          main.forkMany(forks, 0);

          for (String prop : List.of("q", "series")) {
            var request = TableRequest.newBuilder().addBranches("f*").addIds("a").addProps(prop);
            List<String> shown = new ArrayList<>();
            do {
              TablePage page = site.client.callOnce(CompareGrpc.getTableMethod(), request.build());
              assertThat(page.getRowsList()).allMatch(row -> row.getPropsCount() == 1);
              page.getRowsList().forEach(row -> shown.add(row.getBranch()));
              request.setCursor(page.getCursor());
            } while (!request.getCursor().isEmpty());
            assertThat(shown).isEqualTo(forks);
          }
        });
  }

  /** Returns the stamp of the last of its commits. */
  private static long rewriteEachProp(SimBranch branch, String letter) {
    long stamp = 0;
    for (int i = 0; i < 3; i++) {
      Map<String, String> prop = Map.of("s" + i, letter.repeat(5 * MIB));
      stamp = branch.write(tx -> tx.set("a", prop));
    }
    return stamp;
  }

  private static void play(long heapBytes, Consumer<Site> script) {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1));
          SimNode node = site.cluster.node(0);
          node.crash();
          node.setHeapBytes(heapBytes);
          node.start();
          site.cluster.awaitHealthy();
          script.accept(site);
        });
  }
}
