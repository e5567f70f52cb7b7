package org.branchgraph.sim.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.github.luben.zstd.Zstd;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.ChunkHead;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Link;
import org.branchgraph.api.Manifest;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.sync.Chunk;
import org.branchgraph.core.sync.chunk.OversizedChunk;
import org.branchgraph.sim.SimSpec;
import org.branchgraph.sim.client.Props;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One record whose versions at forks and tags add up to more than a chunk can hold. */
class LargeVersionsTest {
  private static final int MIB = 1 << 20;

  @Test
  void propThatDiffersAtManyTagsIsRestoredWithThem() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          List<Long> stamps = tagManyVersions(home);

          Site heir = home.restoredAs("heir");
          for (long stamp : stamps) {
            assertThat(heir.digest("main", stamp)).isEqualTo(home.digest("main", stamp));
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void headersPropsAndLinksThatChangeBetweenForksAreSyncedInAnyCut(boolean direct) {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          home.populate("main", "r", 3);
          List<String> names = new ArrayList<>(List.of("main"));
          long since = 0;
          for (String line : List.of("main", "main", "f0")) {
            for (int i = 0; i < 6; i++) {
              change(home, line, names.size());
              home.branch(line).fork("f" + (names.size() - 1));
              names.add("f" + (names.size() - 1));
            }
            if (direct) {
              pair.syncAndDie(pair.world.pick(List.of(0, 2)), 3, "*");
              pair.sync(0, "*");
            } else {
              Pair.Export export = pair.export(since, pair.world.pick(List.of(0, 2)), "*");
              List<ByteString> chunks = export.chunks();
              assertThat(pair.apply(chunks.reversed())).isEmpty();
              since = export.stamp();
            }
            for (String name : names) {
              assertThat(pair.target.digest("origin/" + name)).isEqualTo(home.digest(name));
            }
            pair.target.assertSound();
          }
        });
  }

  @Test
  void oversizedChunkOfAnEarlierReleaseIsCutAnewAndRestored() {
    Pair.play(
        1,
        SimSpec.of(1),
        pair -> {
          Site home = pair.source;
          List<Long> stamps = tagManyVersions(home);
          List<ByteString> chunks = new ArrayList<>();
          Manifest manifest =
              pair.pump
                  .backup(List.of("*"), 0, m -> {}, (w, c) -> chunks.add(c.bytes()))
                  .manifest();
          ByteString oversized = joined(chunks);
          assertThatThrownBy(() -> pair.apply(List.of(oversized)))
              .hasMessageContaining("size is impossible");
          assertThat(isOversized(oversized)).isTrue();
          assertThat(chunks).noneMatch(LargeVersionsTest::isOversized);

          List<ByteString> recut = new ArrayList<>();
          OversizedChunk.recut(oversized, "it", recut::add);
          pair.target.restore(recut, List.of(manifest));
          for (long stamp : stamps) {
            assertThat(pair.target.digest("main", stamp)).isEqualTo(home.digest("main", stamp));
          }
        });
  }

  private static boolean isOversized(ByteString chunk) {
    return assertDoesNotThrow(() -> OversizedChunk.isIn(chunk.newInput()));
  }

  /** The chunks of one run as one, in format 2. */
  private static ByteString joined(List<ByteString> chunks) {
    List<Chunk> parsed =
        chunks.stream()
            .map(bytes -> Protos.parse(Chunk.parser(), bytes.substring(ChunkHead.BYTES)))
            .sorted(Comparator.comparing(chunk -> chunk.getSpan().getFrom(), Spans.ORDER))
            .toList();
    // Messages merge when their bytes are joined.
    List<ByteString> cargoes =
        Lists.transform(
            parsed, chunk -> ByteString.copyFrom(Zstd.decompress(chunk.getCargo().toByteArray())));
    byte[] cargo = Zstd.compress(ByteString.copyFrom(cargoes).toByteArray());
    ByteString body =
        parsed.getFirst().toBuilder()
            .setSpan(Spans.all().toMessage())
            .setCargo(ByteString.copyFrom(cargo))
            .build()
            .toByteString();
    return ChunkHead.of((byte) 2, body).concat(body);
  }

  private static List<Long> tagManyVersions(Site home) {
    home.populate("main", "r", 3);
    List<Long> stamps = new ArrayList<>();
    for (int i = 0; i < 42; i++) {
      Map<String, String> props = Map.of("series", i + "x".repeat(2 * MIB));
      stamps.add(home.branch("main").write(tx -> tx.set("r1", props)));
      home.tag("main", "t" + i, stamps.getLast());
    }
    return stamps;
  }

  private static void change(Site site, String branch, int round) {
    Map<String, String> large = Map.of("series", round + "x".repeat(MIB));
    Link link =
        Link.newBuilder()
            .setSource("r0")
            .setType("feeds")
            .setTarget("r2")
            .addAllProps(Props.of(large))
            .build();
    site.branch(branch)
        .write(
            tx -> {
              tx.set("r0", round % 7 == 3 ? Map.of("series", Props.NONE) : large);
              tx.edit(Edit.newBuilder().setLink(link).build());
              tx.unlink("root", "contains", "r1");
              tx.delete("r1");
              tx.create("r1", "Reach", large);
              tx.link("root", "contains", "r1");
            });
  }
}
