package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.CompareGrpc;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.HistoryRequest;
import org.branchgraph.api.Link;
import org.branchgraph.api.LinkChange;
import org.branchgraph.api.PageRequest;
import org.branchgraph.api.Range;
import org.branchgraph.api.Revision;
import org.branchgraph.api.Revisions;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.TablePage;
import org.branchgraph.api.TableRequest;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.Store;
import org.branchgraph.sim.Seeds;
import org.branchgraph.sim.SimNode;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.model.Graph;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Diff, digest, check, history and the table. */
class CompareTest {
  @Test
  void diffOfAnyTwoSnapshotsIsWhatTheirGraphsDifferIn() {
    Site.play(
        6,
        site -> {
          Map<Snapshot, Graph> seen = new LinkedHashMap<>();
          for (int i = 0; i < 8; i++) {
            String name = site.world.pick(site.branchNames());
            long stamp = site.scramble(name, 15);
            seen.put(snapshot(site, name, stamp), site.graph(name));
            site.branch(name).fork("b" + i);
          }
          for (int i = 0; i < 12; i++) {
            Snapshot from = site.world.pick(List.copyOf(seen.keySet()));
            Snapshot to = site.world.pick(List.copyOf(seen.keySet()));
            assertThat(diff(site, from, to, 1 + i))
                .containsExactlyInAnyOrderElementsOf(differences(seen.get(from), seen.get(to)));
          }
        });
  }

  @Test
  void changesToALargeLayerAreFoundThroughTheJournalAndOnItsMirrorWithout() {
    Pair.play(
        1,
        SimSpec.of(3).withShards(1, 1),
        pair -> {
          Site site = pair.source;
          List<Long> stamps = new ArrayList<>(List.of(site.populate("main", "r", 4000)));
          for (int i = 0; i < 3; i++) {
            site.branch("main").fork("s" + i);
            stamps.add(site.remove("main", "r" + i));
          }
          for (int i : List.of(2, 0, 1)) {
            Snapshot from = snapshot(site, "main", stamps.get(i));
            assertThat(diff(site, from, snapshot(site, "main", stamps.get(i + 1)), 0))
                .containsExactlyInAnyOrder("r" + i, "root>r" + i + " contains k");
          }
          pair.sync(0, "*");
          var mirrored = pair.target.inspector.digests(List.of("origin/*"), 0);
          for (String name : site.branchNames()) {
            assertThat(mirrored.get("origin/" + name).digest()).isEqualTo(site.digest(name));
          }
          assertThat(mirrored.get("origin/s2").entities()).isEqualTo(3999);
        });
  }

  @Test
  void digestDependsOnTheGraphAndNotOnHowItWasMade() {
    Site.play(
        1,
        site -> {
          List<SimBranch> forks = site.branch("main").forkMany(List.of("direct", "winding"), 0);
          String empty = site.digest("main");
          forks.get(0).write(tx -> tx.create("a", "T", Map.of("x", 1, "y", 2)));
          forks
              .get(1)
              .write(
                  tx -> tx.create("a", "T", Map.of("y", 0, "z", 3), ByteString.copyFromUtf8("c")));
          assertThat(site.digest("winding")).isNotIn(empty, site.digest("direct"));

          forks.get(1).write(tx -> tx.set("a", Map.of("x", 1, "y", 2, "z", Props.NONE)));
          assertThat(site.digest("winding")).isNotEqualTo(site.digest("direct"));
          forks.get(1).write(tx -> tx.setContent("a", ByteString.EMPTY));
          assertThat(site.digest("winding")).isEqualTo(site.digest("direct"));
          forks.get(1).write(tx -> tx.link("a", "loop", "a"));
          assertThat(site.digest("winding")).isNotEqualTo(site.digest("direct"));
          forks.get(1).write(tx -> tx.delete("a"));
          assertThat(site.digest("winding")).isEqualTo(empty);
        });
  }

  @Test
  void checkFindsEachKindOfDamage() {
    Link link =
        Link.newBuilder().setSource("root").setType("contains").setTarget("r1").setKey("k").build();
    Map<String, Consumer<Site>> damages = new LinkedHashMap<>();
    damages.put("differs between replicas", site -> lose(site, Keys.header("r1"), 1));
    damages.put("not recorded alike", site -> lose(site, Keys.in(link), 3));
    damages.put("is there, but 'r1' is not", site -> lose(site, Keys.header("r1"), 3));
    damages.put("owner hash of 'r1'", site -> lose(site, Keys.content("r1"), 3));
    damages.put(
        "does not match its hash",
        site ->
            damage(
                site,
                Keys.content("r1"),
                3,
                (batch, key) -> batch.put(Column.CONTENT, key, new byte[1])));
    damages.forEach(
        (problem, damage) ->
            Pair.play(
                1,
                pair -> {
                  pair.source.populate("main", "r", 3);
                  pair.source
                      .branch("main")
                      .write(tx -> tx.setContent("r1", ByteString.copyFromUtf8("c")));
                  pair.sync(0, "main");
                  pair.target.assertSound();
                  damage.accept(pair.target);
                  assertThat(pair.target.inspector.check(List.of("*")).problems())
                      .anyMatch(
                          found -> found.startsWith("origin/main@") && found.contains(problem));
                }));
  }

  @Test
  void checkFindsDamageBelowAVastHistory() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(3));
          SimBranch main = site.branch("main");
          main.write(tx -> tx.create("a", "T", Map.of()));
          long first = main.write(tx -> tx.set("a", Map.of("series", "first")));
          world.sleep(1000);
          for (int i = 0; i < 5; i++) {
            String series = i + "x".repeat(1 << 20);
            main.write(tx -> tx.set("a", Map.of("series", series)));
          }
          world.sleep(1000);
          ByteString key = Keys.prop("a", "series");
          for (SimNode node : site.cluster.nodes()) {
            // As many commits would take minutes.
            Store store = node.host().store();
            byte[] value = store.get(Column.GRAPH, Keys.stored(main.id(), key, first));
            Batch repeats = new Batch();
            for (int i = 1; i <= 100_000; i++) {
              repeats.put(Column.GRAPH, Keys.stored(main.id(), key, first + i), value);
            }
            store.write(repeats);
          }
          site.assertSound();

          Batch loss = new Batch();
          loss.delete(Column.GRAPH, Keys.stored(main.id(), key, first));
          site.cluster.node(0).host().store().write(loss);

          assertThat(site.inspector.check(List.of("main")).problems())
              .singleElement()
              .asString()
              .contains("@" + first, "differs between replicas");
        });
  }

  @Test
  void chunkIsRefusedWhereTheMirrorDoesNotHoldWhatTheSourceHashed() {
    Pair.play(
        1,
        pair -> {
          pair.source.populate("main", "r", 3);
          pair.sync(0, "main");
          pair.target.assertSound();
          lose(pair.target, Keys.header("r1"), 3);
          Graph unchanged = pair.source.graph("main");
          pair.source.remove("main", "r1");

          assertThatThrownBy(() -> pair.sync(0, "main")).hasMessageContaining("does not match");
          assertThat(pair.target.branch("origin/main").weak().linksFrom("root"))
              .hasSameSizeAs(unchanged.links().keySet());
        });
  }

  @Test
  void forkIsRefusedWhereItsParentsMirrorHasDrifted() {
    Pair.play(
        4,
        pair -> {
          pair.source.populate("main", "r", 500);
          List<String> ids = IntStream.range(0, 500).mapToObj(i -> "r" + i).toList();
          pair.source.branch("main").write(tx -> ids.forEach(id -> tx.set(id, Map.of("q", 1))));
          pair.source.branch("main").fork("dry");
          pair.sync(0, "main");
          ids.forEach(id -> lose(pair.target, Keys.of(id, Part.PROP, "q"), 3));
          pair.source.branch("dry").write(tx -> ids.forEach(id -> tx.set(id, Map.of("q", 2))));

          assertThatThrownBy(() -> pair.sync(0, "dry")).hasMessageContaining("does not match");
          assertThat(pair.target.branchNames()).doesNotContain("origin/dry");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"removed", "changed", "added"})
  void checkFindsARecordOrARemovalThatAForksMirrorHasLost(String prop) {
    Pair.play(
        1,
        pair -> {
          SimBranch main = pair.source.branch("main");
          main.write(tx -> tx.create("a", "T", Map.of()));
          main.write(tx -> tx.set("a", Map.of("removed", 1, "changed", 1)));
          SimBranch wet = main.fork("wet");
          wet.write(tx -> tx.delete("a"));
          wet.write(tx -> tx.create("a", "T", Map.of()));
          wet.write(tx -> tx.set("a", Map.of("changed", 2, "added", 2)));
          pair.sync(0, "*");
          pair.assertMirrored("wet");
          damage(
              pair.target,
              "origin/wet",
              Keys.of("a", Part.PROP, prop),
              3,
              (batch, stored) -> batch.delete(Column.GRAPH, stored));

          assertThat(pair.target.inspector.check(List.of("*")).problems())
              .anyMatch(problem -> problem.contains("owner hash of 'a'"));
        });
  }

  @Test
  void historyGoesBackThroughTheParentAndStopsAtTheFork() {
    Site.play(
        1,
        site -> {
          SimBranch main = site.branch("main");
          long created = main.write(tx -> tx.create("a", "T", Map.of("v", 1)));
          SimBranch wet = main.fork("wet");
          main.write(tx -> tx.set("a", Map.of("v", 99)));
          long set = wet.write(tx -> tx.set("a", Map.of("v", 2)));
          long deleted = wet.write(tx -> tx.delete("a"));

          var request = HistoryRequest.newBuilder().setBranch("wet").setId("a").setLimit(2);
          Revisions newest = site.client.call(CompareGrpc.getHistoryMethod(), request.build());
          Revisions older =
              site.client.call(CompareGrpc.getHistoryMethod(), request.setBefore(set).build());
          assertThat(newest.getRevisionsList())
              .extracting(Revision::getStamp)
              .containsExactly(deleted, set);
          assertThat(newest.getMore()).isTrue();
          assertThat(newest.getRevisions(0).getChange().hasAfter()).isFalse();
          assertThat(Props.toMap(newest.getRevisions(1).getChange().getBefore().getPropsList()))
              .isEqualTo(Map.of("v", 1L));
          assertThat(older.getRevisionsList())
              .extracting(each -> each.getBranch() + each.getStamp())
              .containsExactly("main" + created);
        });
  }

  @Test
  void historyOfABusyEntityIsWholeThoughItIsReadInStretches() {
    Site.play(
        1,
        site -> {
          SimBranch branch = site.branch("main");
          List<Long> changes = new ArrayList<>();
          changes.add(branch.write(tx -> tx.create("a", "T", Map.of("v", 0))));
          for (int i = 1; i <= 600; i++) {
            branch = i == 300 ? branch.fork("wet") : branch;
            // Long runs of writes that change nothing, with a second prop now and then.
            Map<String, Object> props = i % 140 == 0 ? Map.of("w", i) : Map.of("v", i / 250);
            long stamp = branch.write(tx -> tx.set("a", props));
            if (i % 140 == 0 || i % 250 == 0) {
              changes.add(stamp);
            }
          }

          var request = HistoryRequest.newBuilder().setBranch("wet").setId("a").setLimit(2);
          List<Long> listed = new ArrayList<>();
          Revisions page;
          do {
            page = site.client.call(CompareGrpc.getHistoryMethod(), request.build());
            page.getRevisionsList().forEach(revision -> listed.add(revision.getStamp()));
            request.setBefore(listed.getLast());
          } while (page.getMore());
          assertThat(listed).isEqualTo(changes.reversed());
        });
  }

  @Test
  void tableHasARowForEachBranchAndEntityAcrossPages() {
    Site.play(
        1,
        site -> {
          site.populate("main", "r", 2);
          site.branch("main").forkMany(List.of("s1", "s2", "s3", "s10"), 0);
          site.branch("s2").write(tx -> tx.set("r1", Map.of("flow", 7, "other", 1)));
          site.remove("s3", "r1");
          var request = TableRequest.newBuilder().addBranches("s[1-3]").addProps("flow");
          IntStream.range(0, 10_000).forEach(i -> request.addIds("r" + i));

          List<String> found = new ArrayList<>();
          int pages = 0;
          do {
            TablePage page = site.client.call(CompareGrpc.getTableMethod(), request.build());
            page.getRowsList().stream()
                .filter(row -> row.getId().equals("r1"))
                .forEach(
                    row ->
                        found.add(
                            row.getBranch() + row.getFound() + Props.toMap(row.getPropsList())));
            request.setCursor(page.getCursor());
            pages++;
          } while (!request.getCursor().isEmpty());
          assertThat(found).containsExactly("s1true{flow=1}", "s2true{flow=7}", "s3false{}");
          assertThat(pages).isGreaterThan(1);
        });
  }

  @Test
  void malformedRangesAndLostStampsAreRefused() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRetention(5000));
          Snapshot old = snapshot(site, "main", site.populate("main", "r", 5));
          for (int i = 0; i < 200; i++) {
            byte[] bound = new byte[world.random().nextInt(12)];
            IntStream.range(0, bound.length)
                .forEach(at -> bound[at] = (byte) world.random().nextInt(-1, 4));
            var request =
                PageRequest.newBuilder()
                    .setTo(old)
                    .setRange(Range.newBuilder().setFrom(ByteString.copyFrom(bound)));
            assertThat(
                    ClientError.codeOf(
                        () -> site.client.call(CompareGrpc.getDigestMethod(), request.build())))
                .isIn(null, ErrorCode.INVALID_ARGUMENT);
          }
          world.sleep(30_000); // Those pages have leased the stamp.
          site.age();
          assertThat(ClientError.codeOf(() -> diff(site, old, snapshot(site, "main", 0), 0)))
              .isEqualTo(ErrorCode.EXPIRED);
        });
  }

  @Test
  void aJobThatKeepsReadingOutlastsRetention() {
    Seeds.run(
        1,
        world -> {
          Site site = new Site(world, SimSpec.of(3).withRetention(5000));
          Snapshot old = snapshot(site, "main", site.populate("main", "r", 5));
          var request = PageRequest.newBuilder().setTo(old).build();
          var first = site.client.call(CompareGrpc.getDigestMethod(), request);
          for (int page = 0; page < 6; page++) {
            site.branch("main").write(tx -> tx.set("root", Map.of("at", world.lane().nanos())));
            world.sleep(15_000);
            assertThat(site.client.call(CompareGrpc.getDigestMethod(), request)).isEqualTo(first);
          }
        });
  }

  private static Snapshot snapshot(Site site, String name, long stamp) {
    return site.inspector.snapshots(List.of(name), stamp).getFirst().getSnapshot();
  }

  /** The names of what differs, read in pages of so many records. */
  private static List<String> diff(Site site, Snapshot from, Snapshot to, int limit) {
    List<String> names = new ArrayList<>();
    PageRequest.Builder request = PageRequest.newBuilder().setFrom(from).setTo(to).setLimit(limit);
    while (true) {
      DiffPage page = site.client.call(CompareGrpc.getDiffMethod(), request.build());
      page.getEntitiesList().forEach(entity -> names.add(entity.getId()));
      for (LinkChange change : page.getLinksList()) {
        Link link = change.hasAfter() ? change.getAfter() : change.getBefore();
        names.add(
            name(new Graph.Arc(link.getSource(), link.getType(), link.getTarget(), link.getKey())));
      }
      if (!page.hasRest()) {
        return names;
      }
      request.setRange(page.getRest());
    }
  }

  private static List<String> differences(Graph one, Graph other) {
    return Stream.concat(
            differing(one.entities(), other.entities()),
            differing(one.links(), other.links()).map(CompareTest::name))
        .toList();
  }

  private static <K> Stream<K> differing(Map<K, ?> one, Map<K, ?> other) {
    return Sets.union(one.keySet(), other.keySet()).stream()
        .filter(key -> !Objects.equals(one.get(key), other.get(key)));
  }

  private static String name(Graph.Arc arc) {
    return "%s>%s %s %s".formatted(arc.source(), arc.target(), arc.type(), arc.key());
  }

  private static void lose(Site site, ByteString key, int replicas) {
    damage(site, key, replicas, (batch, stored) -> batch.delete(Column.GRAPH, stored));
  }

  /** Goes behind the mirror's back, on so many nodes' disks. */
  private static void damage(
      Site site, ByteString key, int replicas, BiConsumer<Batch, byte[]> how) {
    damage(site, "origin/main", key, replicas, how);
  }

  private static void damage(
      Site site, String mirror, ByteString key, int replicas, BiConsumer<Batch, byte[]> how) {
    int layer = site.branch(mirror).id();
    for (SimNode node : site.cluster.nodes().subList(0, replicas)) {
      Store store = node.host().store();
      Batch batch = new Batch();
      try (Cursor cursor = store.scan(Spans.stored(layer, Spans.of(key)))) {
        how.accept(batch, cursor.key());
      }
      store.write(batch);
    }
  }
}
