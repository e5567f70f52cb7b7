package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.MergeConflict;
import org.branchgraph.api.MergeRequest.Side;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Selection;
import org.branchgraph.sim.client.ClientError;
import org.branchgraph.sim.client.SimBranch;
import org.branchgraph.sim.sync.PlainStore.Array;
import org.junit.jupiter.api.Test;

/** Files and arrays in the kinds of merge that {@link FileHistory} does not draw. */
class FileMergesTest {
  private static final String ID = "results";
  private static final PlainStore FIRST = new PlainStore("aabbcc", "x", Map.of("q", array("f", 3)));

  @Test
  void aTypeTakesThemAndAPropNever() {
    Site.play(
        2,
        site -> {
          start(site);
          PlainStore changed = new PlainStore("ccbbaa!", "y", Map.of("q", array("i", 3)));
          write(site, "wet", _ -> changed);
          merge(site, Selection.newBuilder().addTypes(Chunks.TYPE));
          assertThat(read(site, "main")).isEqualTo(FIRST);
          merge(site, Selection.newBuilder().addProps("note").addProps(Chunks.SIZE));
          assertThat(read(site, "main")).isEqualTo(new PlainStore("aabbcc", "y", FIRST.arrays()));
          merge(site, Selection.newBuilder().addTypes("Store"));
          assertThat(read(site, "main")).isEqualTo(changed);
        });
  }

  @Test
  void whereTwoBasesDisagreeSoDoTheSides() {
    Site.play(
        2,
        site -> {
          start(site);
          write(site, "wet", store -> withChunk(store, 0, "f1"));
          write(site, "main", store -> withChunk(store, 0, "f2"));
          site.branch("main").fork("earlier");
          Merges merges = new Merges(site);
          merges.merge("wet", "main", Side.TARGET);
          merges.merge("earlier", "wet", Side.TARGET);
          write(site, "wet", store -> withChunk(store, 1, "f3"));
          MergeResult result = merges.merge("wet", "main", Side.TARGET);
          assertThat(result.getConflictsList())
              .extracting(MergeConflict::getName)
              .containsExactly("q/c/0");
          assertThat(read(site, "main")).isEqualTo(withChunk(withChunk(FIRST, 0, "f2"), 1, "f3"));
        });
  }

  /** One side fills an empty slot while the other's new data type is being merged. */
  @Test
  void aChunkThatIsWrittenDuringAMergeOrRebaseFitsItsArray() {
    Site.play(
        8,
        site -> {
          start(site);
          boolean rebases = site.world.seed() % 4 < 2;
          String writer = rebases ? "wet" : "main";
          write(site, rebases ? "main" : "wet", store -> store.with("q", array("i", 3)));
          site.populate("wet", "reach", 20);
          SimBranch branch = site.branch(writer);
          var edits = new ChunkClient(branch).upload(ID, FIRST, withChunk(FIRST, 2, "f9"));
          var late =
              site.world
                  .lane()
                  .start(
                      () -> {
                        site.world.sleep(site.world.random().nextLong(rebases ? 600 : 150));
                        Runnable commit =
                            () ->
                                branch.write(
                                    tx -> {
                                      if (FIRST.equals(ChunkClient.read(tx, ID))) {
                                        edits.forEach(tx::edit);
                                      }
                                    });
                        // A rebase may have taken the branch by then.
                        assertThat(ClientError.codeOf(commit)).isIn(null, ErrorCode.NOT_FOUND);
                      });
          new Commits(site)
              .run(
                  "wet",
                  writer,
                  request -> {
                    request.setPieceRecords(2).setPrefer(rebases ? Side.TARGET : Side.SOURCE);
                    return rebases ? request.setRebaseAt(0) : request;
                  });
          late.await();
          assertThat(read(site, writer)).isEqualTo(FIRST.with("q", array("i", 3)));
        });
  }

  @Test
  void noneIsWrittenWhileANodeMayMergeThemAsOtherEntities() {
    Site.play(
        1,
        site -> {
          site.takeFirstVersion();
          site.world.sleep(2000);
          for (String file : List.of("a", "aabbcc")) {
            PlainStore store = new PlainStore(file, "", Map.of());
            assertThat(ClientError.codeOf(() -> write(site, "main", _ -> store)))
                .isEqualTo(ErrorCode.INVALID_ARGUMENT);
          }
          assertThat(site.graph("main").entities()).containsOnlyKeys("root");
        });
  }

  private static void start(Site site) {
    write(site, "main", _ -> FIRST);
    site.branch("main").write(tx -> tx.put(ID, "Store", Map.of(), ByteString.EMPTY));
    site.branch("main").fork("wet");
  }

  private static void merge(Site site, Selection.Builder only) {
    MergeResult result = new Commits(site).run("wet", "main", request -> request.setOnly(only));
    assertThat(result.getConflictsList()).isEmpty();
  }

  /** Its last slot is empty. */
  private static Array array(String dataType, int length) {
    Map<Integer, String> chunks = new TreeMap<>();
    for (int index = 0; index < length - 1; index++) {
      chunks.put(index, dataType + "0");
    }
    return new Array(dataType, length, chunks);
  }

  private static PlainStore withChunk(PlainStore store, int index, String chunk) {
    return store.with("q", store.arrays().get("q").with(index, chunk));
  }

  private static PlainStore read(Site site, String branch) {
    return Objects.requireNonNullElse(
        site.branch(branch).read(tx -> ChunkClient.read(tx, ID)), PlainStore.EMPTY);
  }

  private static void write(Site site, String name, UnaryOperator<PlainStore> change) {
    PlainStore was = read(site, name);
    var edits = new ChunkClient(site.branch(name)).upload(ID, was, change.apply(was));
    site.branch(name).write(tx -> edits.forEach(tx::edit));
  }
}
