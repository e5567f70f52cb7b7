package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.Entities;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Get;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergesGrpc;
import org.branchgraph.api.PageRequest;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Request;
import org.branchgraph.api.Value;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.runtime.Done;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.client.SimTransaction;
import org.junit.jupiter.api.Test;

/** The limits on an entity's props, and entities that an earlier release let grow past them. */
class LargePropsTest {
  private static final int MIB = 1 << 20;

  @Test
  void bytesAreLimitedOverCommitsAndForksAndCanBeFreed() {
    Site.play(
        1,
        site -> {
          SimBranch main = site.branch("main");
          main.write(tx -> tx.create("e", "T", Map.of("first", bytes(15 * MIB))));
          SimBranch fork = main.fork("fork");
          for (int i = 0; i < 10; i++) {
            setWeakly(fork, Map.of("p" + i, bytes(100_000)));
          }
          assertTooLarge(() -> setWeakly(fork, Map.of("more", bytes(100_000))), "16 MiB");
          assertTooLarge(
              () ->
                  fork.write(
                      tx -> tx.put("e", "", Map.of("more", bytes(100_000)), ByteString.EMPTY)),
              "16 MiB");
          setWeakly(fork, Map.of("p0", bytes(100_001)));
          setWeakly(fork, Map.of("first", Props.NONE));
          setWeakly(fork, Map.of("more", bytes(15 * MIB)));
          assertTooLarge(
              () -> main.write(tx -> tx.link("e", "to", "e", "k", Map.of("p", bytes(16 * MIB)))),
              "16 MiB");
        });
  }

  @Test
  void mergeThatWouldPassTheLimitIsRefused() {
    Site.play(
        1,
        site -> {
          SimBranch main = site.branch("main");
          main.write(tx -> tx.create("e", "T", Map.of()));
          SimBranch fork = main.fork("fork");
          setWeakly(main, Map.of("ours", bytes(9 * MIB)));
          setWeakly(fork, Map.of("theirs", bytes(9 * MIB)));
          String before = site.digest("main");
          MergeRequest merge =
              MergeRequest.newBuilder().setSource(fork.name()).setTarget(main.name()).build();
          assertTooLarge(() -> site.client.call(MergesGrpc.getMergeMethod(), merge), "16 MiB");
          assertThat(site.digest("main")).isEqualTo(before);
        });
  }

  @Test
  void numberIsLimitedThoughManySmallSetsRace() {
    Site.play(
        1,
        site -> {
          SimBranch main = site.branch("main");
          main.write(tx -> tx.create("e", "T", Map.of()));
          List<Promise<Done>> sets =
              IntStream.range(0, 12)
                  .mapToObj(
                      i ->
                          site.world.start(
                              () -> {
                                try {
                                  setWeakly(
                                      main,
                                      IntStream.range(0, 6000)
                                          .boxed()
                                          .collect(Collectors.toMap(n -> i + "-" + n, n -> n)));
                                } catch (ClientError error) {
                                  assertThat(error).hasMessageContaining("50,000");
                                }
                              }))
                  .toList();
          Promise.awaitAll(sets);
          assertThat(main.read(tx -> Objects.requireNonNull(tx.get("e"))).getPropsCount())
              .isEqualTo(48_000);
        });
  }

  @Test
  void diffOfSmallChangesToManyLargeEntitiesComesInPages() {
    Site.play(
        1,
        site -> {
          SimBranch main = site.branch("main");
          List<String> ids = IntStream.range(0, 20).mapToObj(i -> "e" + i).toList();
          main.write(tx -> ids.forEach(id -> tx.create(id, "T", Map.of("big", bytes(MIB)))));
          SimBranch fork = main.fork("fork");
          long stamp =
              fork.write(
                  tx ->
                      ids.forEach(
                          id -> {
                            tx.set(id, Map.of("n", 1));
                            tx.link(id, "to", "root");
                          }));
          PageRequest.Builder request =
              PageRequest.newBuilder()
                  .setFrom(Snapshots.of(main.id(), main.latestStamp()))
                  .setTo(Snapshots.of(fork.id(), stamp));
          List<String> entities = new ArrayList<>();
          List<String> sources = new ArrayList<>();
          DiffPage page;
          do {
            page = site.client.call(CompareGrpc.getDiffMethod(), request.build());
            assertThat(page.getSerializedSize()).isLessThan(12 * MIB);
            page.getEntitiesList().forEach(change -> entities.add(change.getId()));
            page.getLinksList().forEach(change -> sources.add(change.getAfter().getSource()));
            request.setRange(page.getRest());
          } while (page.hasRest());
          assertThat(entities).containsExactlyInAnyOrderElementsOf(ids).isEqualTo(sources);
        });
  }

  @Test
  void oversizedEntityIsDigestedSyncedShrunkAndDeleted() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          SimBranch main = pair.source.branch("main");
          main.write(tx -> tx.create("e", "T", Map.of("n", 1)));
          String small = pair.source.digest("main");
          storeUnchecked(pair.source, main, 0, 40);
          String oversized = pair.source.digest("main");
          pair.sync(10_000, "main");
          assertThat(pair.target.digest("origin/main")).isEqualTo(oversized).isNotEqualTo(small);

          assertTooLarge(() -> setWeakly(main, Map.of("more", 1)), "16 MiB");
          setWeakly(main, Map.of("n", 2));
          assertThat(pair.source.digest("main")).isNotEqualTo(oversized);
          SimBranch shrunk = main.fork("shrunk");
          shrunk.write(
              tx -> {
                IntStream.range(0, 40).forEach(i -> tx.set("e", Map.of("p" + i, Props.NONE)));
                tx.set("e", Map.of("n", 1));
              });
          assertThat(pair.source.digest("shrunk")).isEqualTo(small);
          main.write(tx -> tx.delete("e"));
          pair.sync(10_000, "main", "shrunk");
          pair.assertMirrored("main", "shrunk");
          pair.source.assertSound();
        });
  }

  @Test
  void entityThatNoReplyCanHoldIsReadInPages() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(1));
          SimBranch main = site.branch("main");
          main.write(
              tx -> {
                tx.create("e", "T", Map.of("removed-last", 1), bytes(3));
                tx.set("e", Map.of("removed-last", Props.NONE));
                tx.link("e", "to", "root");
              });
          IntStream.range(0, 14).forEach(i -> storeUnchecked(site, main, 10 * i, 10 * i + 10));

          SimTransaction tx = main.strong();
          Get get = Get.newBuilder().addIds("e").setContent(true).setLinks(true).build();
          Entities page = tx.send(Request.newBuilder().setGet(get).setLast(true)).getEntities();
          assertThat(page.getFound(0).getEntity().getContent()).isEqualTo(bytes(3));
          assertThat(page.getFound(0).getLinks().getLinksCount()).isOne();
          List<Prop> props = new ArrayList<>(page.getFound(0).getEntity().getPropsList());
          while (!page.getPropsCursor().isEmpty()) {
            Get.Builder more = Get.newBuilder().addIds("e").setPropsCursor(page.getPropsCursor());
            page = tx.send(Request.newBuilder().setGet(more)).getEntities();
            assertThat(page.getSerializedSize()).isLessThan(4 * MIB);
            props.addAll(page.getFound(0).getEntity().getPropsList());
          }
          assertThat(Records.tidy(props).size()).isEqualTo(140);
          assertThatThrownBy(() -> tx.get("root")).hasMessageContaining("has ended");
        });
  }

  /** As the first release did. */
  private static void storeUnchecked(Site site, SimBranch branch, int from, int to) {
    Gateway gateway = site.cluster.node(0).gateway();
    Value value = Value.newBuilder().setData(bytes(MIB)).build();
    site.world
        .lane()
        .on(
            gateway.lane(),
            () ->
                gateway
                    .transactions()
                    .run(
                        branch.id(),
                        false,
                        gateway.lane().deadline(10_000),
                        tx -> {
                          IntStream.range(from, to)
                              .forEach(i -> tx.write(Records.of(Keys.prop("e", "p" + i), value)));
                          return tx.commit();
                        }))
        .await();
  }

  private static void setWeakly(SimBranch branch, Map<String, ?> props) {
    SimTransaction tx = branch.weak();
    tx.set("e", props);
    tx.commit();
  }

  private static void assertTooLarge(Runnable commit, String limit) {
    assertThatThrownBy(commit::run)
        .hasMessageContaining(limit)
        .isInstanceOfSatisfying(
            ClientError.class,
            error -> assertThat(error.code()).isEqualTo(ErrorCode.INVALID_ARGUMENT));
  }

  private static ByteString bytes(int size) {
    return ByteString.copyFrom(new byte[size]);
  }
}
