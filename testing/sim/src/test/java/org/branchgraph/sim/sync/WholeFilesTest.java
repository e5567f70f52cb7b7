package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Entity;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Link;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.ReadContent;
import org.branchgraph.api.Request;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Version;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.Props;
import org.branchgraph.sim.client.SimTransaction;
import org.branchgraph.sim.sync.PlainStore.Array;
import org.junit.jupiter.api.Test;

/** No commit damages a file or store, and what release 0.6.0 has damaged is found and mended. */
class WholeFilesTest {
  private static final String ID = "results";
  private static final PlainStore FIRST =
      new PlainStore("aabbcc", "x", Map.of("q", new Array("f", 3, Map.of(0, "f0", 1, "f345"))));

  @Test
  void anEditThatWouldDamageThemIsRefusedByName() {
    Site.play(
        1,
        site -> {
          write(site, "main");
          Link part = firstPart(site);
          String other = new ChunkClient(site.branch("main")).upload("/q/c/2", "f9");
          Map<String, Object> props = Map.of(Chunks.SIZE, 6, Chunks.HASH, "0");
          List<Consumer<SimTransaction>> edits =
              List.of(
                  tx -> tx.set(ID, Map.of(Chunks.SIZE, 4)),
                  tx -> tx.add(ID, Map.of(Chunks.SIZE, 1)),
                  tx -> tx.set(ID, Map.of(Chunks.METADATA + "/q/zarr.json", "f 2")),
                  tx -> tx.query("MATCH (n {note: 'x'}) REMOVE n.`~size`"),
                  tx -> tx.create("copy", "File", props, Chunks.STAND_IN),
                  tx -> tx.set(part.getSource(), Map.of("state", "new")),
                  tx -> tx.put(part.getSource(), "", Map.of(Chunks.PART_SIZE, 1), Chunks.STAND_IN),
                  tx -> tx.edit(Edit.newBuilder().setUnlink(part).build()),
                  tx ->
                      tx.edit(
                          Edit.newBuilder().setDelete(part.getTarget()).setDetach(true).build()),
                  tx -> tx.link(ID, Chunks.TYPE, other, "/q/c/2", Map.of()),
                  tx -> tx.link("root", "has", other),
                  tx -> {
                    String bare = Chunks.indexId("/q/c/0", List.of(other));
                    tx.create(bare, Chunks.TYPE, Map.of(), Chunks.STAND_IN);
                    tx.edit(ChunkClient.fill(ID, "/q/c/0", bare));
                  },
                  tx -> tx.query("MATCH (n), (m {note: 'x'}) CREATE (m)-[:has]->(n)"));
          for (Consumer<SimTransaction> edit : edits) {
            assertThatThrownBy(() -> site.branch("main").write(edit))
                .as("edit %s", edits.indexOf(edit))
                .hasMessageStartingWith(ErrorCode.INVALID_ARGUMENT.name())
                .hasMessageContaining("'~chunk'");
          }
          assertThat(read(site, "main")).isEqualTo(FIRST);
        });
  }

  @Test
  void aQueryThatDeletesInRoundsComesToAnEnd() {
    Site.play(
        1,
        site -> {
          write(site, "main");
          String all = "MATCH (n) WHERE elementId(n) <> 'root' DETACH DELETE n";
          String chunks = "MATCH (n:`~chunk`) DETACH DELETE n";
          assertThatThrownBy(() -> site.branch("main").write(tx -> tx.query(chunks)))
              .hasMessageContaining("'~chunk'");
          assertThat(read(site, "main")).isEqualTo(FIRST);

          site.branch("main").write(tx -> tx.query(all));
          site.branch("main").write(tx -> tx.query(all));

          assertThat(site.graph("main").entities()).containsOnlyKeys("root");
        });
  }

  @Test
  void theyCanStillBeCopiedAndDeletedAsAWhole() {
    Site.play(
        1,
        site -> {
          write(site, "main");
          site.branch("main")
              .write(
                  tx -> {
                    Entity copy =
                        tx.scan().stream()
                            .filter(it -> it.getId().equals(ID))
                            .findAny()
                            .orElseThrow()
                            .toBuilder()
                            .setId("copy")
                            .setContent(Chunks.STAND_IN)
                            .build();
                    tx.edit(Edit.newBuilder().setCreate(copy).build());
                    for (Link link : tx.linksFrom(ID)) {
                      tx.link("copy", link.getType(), link.getTarget(), link.getKey(), Map.of());
                    }
                  });
          site.branch("main").write(tx -> tx.query("MATCH (n {`~id`: 'results'}) DELETE n"));
          PlainStore copy = site.branch("main").read(tx -> ChunkClient.read(tx, "copy"));
          assertThat(copy).isEqualTo(FIRST);
          site.branch("main")
              .write(
                  tx ->
                      tx.scan().stream()
                          .map(Entity::getId)
                          .filter(id -> !id.equals("root"))
                          .forEach(
                              id ->
                                  tx.edit(
                                      Edit.newBuilder().setDelete(id).setDetach(true).build())));
          assertThat(site.graph("main").entities()).containsOnlyKeys("root");
        });
  }

  @Test
  void earlierDamageIsNamedAndThenMendedByARevertAWriteOrAMerge() {
    Site.play(
        1,
        site -> {
          write(site, "main");
          int forks = 0;
          for (List<Version> damage : damages(site)) {
            for (String remedy : List.of("revert", "write", "merge")) {
              String name = "f" + forks++;
              site.branch("main").fork(name);
              long stamp = site.commit(name, damage);
              assertThat(ClientError.codeOf(() -> read(site, name))).isEqualTo(ErrorCode.NOT_FOUND);
              assertThat(site.inspector.check(List.of(name)).problems())
                  .as("%s", damage)
                  .isNotEmpty()
                  .allMatch(problem -> problem.contains("the file or store 'results'"));
              switch (remedy) {
                case "revert" -> new Commits(site).revert(name, stamp, Side.NEITHER);
                case "write" -> write(site, name);
                default -> {
                  site.branch(name).fork(name + "-mended");
                  write(site, name + "-mended");
                  new Merges(site).merge(name + "-mended", name);
                }
              }
              assertThat(read(site, name)).as("%s of %s", remedy, damage).isEqualTo(FIRST);
            }
          }
          site.assertSound();
        });
  }

  @Test
  void aMergeDoesNotSpreadEarlierDamage() {
    Site.play(
        1,
        site -> {
          site.branch("main").fork("empty");
          write(site, "main");
          int forks = 0;
          for (List<Version> damage : damages(site)) {
            String name = "f" + forks++;
            site.branch("main").fork(name);
            site.commit(name, damage);
            for (String parent : List.of("main", "empty")) {
              String target = site.branch(parent).fork(name + parent).name();
              ErrorCode refusal = ClientError.codeOf(() -> new Merges(site).merge(name, target));
              PlainStore found = site.branch(target).read(tx -> ChunkClient.read(tx, ID));
              assertThat(refusal).isIn(null, ErrorCode.INVALID_ARGUMENT);
              assertThat(found)
                  .as("%s", damage)
                  .isEqualTo(refusal != null && parent.equals("empty") ? null : FIRST);
            }
          }
        });
  }

  @Test
  void anEarlierLinkToAChunkIsMergedWithIt() {
    Site.play(
        1,
        site -> {
          String chunk = new ChunkClient(site.branch("main").fork("wet")).upload("0", "aa");
          site.commit(
              "wet", linking(Slots.link("root", "k", chunk).toBuilder().setType("has").build()));
          new Merges(site).merge("wet", "main");
          assertThat(site.graph("main").entities()).containsKey(chunk);
          site.assertSound();
        });
  }

  @Test
  void aScanConflictsWithAWriteButNotWithItsOwnUploads() {
    Site.play(
        2,
        site -> {
          site.populate("main", "reach", 5);
          for (boolean meetsWriter : List.of(false, true)) {
            SimTransaction tx = site.branch("main").strong();
            tx.scan();
            tx.query("MATCH (n)-[r]->() RETURN count(r)");
            var edits = new ChunkClient(site.branch("main")).upload("own", PlainStore.EMPTY, FIRST);
            if (meetsWriter) {
              write(site, "main");
            }
            edits.forEach(tx::edit);
            assertThat(ClientError.codeOf(tx::commit))
                .isEqualTo(meetsWriter ? ErrorCode.CONFLICT : null);
          }
        });
  }

  /** What ordinary edits could do under release 0.6.0. */
  private static List<List<Version>> damages(Site site) {
    Link part = firstPart(site);
    String index = part.getSource();
    List<Version> withoutLeaf = new ArrayList<>(unlinking(part));
    withoutLeaf.add(Records.tombstone(Keys.header(part.getTarget())));
    withoutLeaf.add(Records.tombstone(Keys.content(part.getTarget())));
    String other = new ChunkClient(site.branch("main")).upload("0", "zz");
    return List.of(
        unlinking(part),
        withoutLeaf,
        linking(Slots.link(index, "0", other)),
        List.of(Records.of(Keys.prop(index, Chunks.PART_SIZE), ByteString.EMPTY)),
        List.of(Records.of(Keys.prop(index, Chunks.SIZE), Props.toValue(4))),
        List.of(Records.of(Keys.prop(ID, Chunks.SIZE), Props.toValue(4))),
        unlinking(Slots.link(ID, Chunks.FILE_SLOT, index)));
  }

  private static List<Version> linking(Link link) {
    return List.of(
        Records.of(Keys.out(link), ByteString.EMPTY), Records.of(Keys.in(link), ByteString.EMPTY));
  }

  private static List<Version> unlinking(Link link) {
    return List.of(Records.tombstone(Keys.out(link)), Records.tombstone(Keys.in(link)));
  }

  private static Link firstPart(Site site) {
    String chunk = Chunks.id("0", ByteString.copyFromUtf8("aa"));
    return site.branch("main").read(tx -> tx.linksTo(chunk)).getFirst();
  }

  private static PlainStore read(Site site, String branch) {
    List<PlainStore> found = new ArrayList<>();
    site.branch(branch)
        .write(
            tx -> {
              tx.send(Request.newBuilder().setContent(ReadContent.newBuilder().setId(ID)));
              found.add(ChunkClient.read(tx, ID));
            });
    return found.getLast();
  }

  private static void write(Site site, String branch) {
    var edits = new ChunkClient(site.branch(branch)).upload(ID, PlainStore.EMPTY, FIRST);
    site.branch(branch).write(tx -> edits.forEach(tx::edit));
  }
}
