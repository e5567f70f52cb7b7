package org.branchgraph.core.image;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Keys;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ChunkTest {
  private static final List<String> ODD_IDS =
      List.of("0", "00", "7", "007", "100", "a0", "a10", "å/1x", "9".repeat(18), "9".repeat(40));

  @Test
  void idsAndEdgesComeBackAsTheyWere() {
    List<Edge> edges = ODD_IDS.stream().map(id -> new Edge("to " + id, SplitId.of(id))).toList();
    Chunk chunk = chunkOf(ODD_IDS.stream().map(SplitId::of), edges);
    for (String text : ODD_IDS) {
      assertThat(SplitId.of(text).text()).isEqualTo(text);
      assertThat(chunk.edgesOf(SplitId.of(text), Keys.hash(Keys.header(text)), 0)).isEqualTo(edges);
    }
    assertThat(edgesOf(chunk, SplitId.of("a7"), 0)).isNull();
  }

  @Test
  void aMarkHidesEveryListOfItsHashFromItsFirstWindowOn() {
    // Among so many ids, about ten pairs share a hash.
    List<SplitId> ids = IntStream.range(0, 300_000).mapToObj(i -> SplitId.of("r" + i)).toList();
    Set<Long> hashes = new HashSet<>();
    List<Long> shared = ids.stream().map(SplitId::hash).filter(hash -> !hashes.add(hash)).toList();
    assertThat(shared).isNotEmpty();
    Chunk chunk = chunkOf(ids.stream(), List.of());
    shared.forEach(hash -> chunk.markChanged(hash, 200));
    shared.forEach(hash -> chunk.markChanged(hash, 201));

    assertThat(ids).allMatch(id -> edgesOf(chunk, id, 199) != null);
    assertThat(ids).allMatch(id -> (edgesOf(chunk, id, 200) == null) == shared.contains(id.hash()));
  }

  private static @Nullable List<Edge> edgesOf(Chunk chunk, SplitId id, int window) {
    return chunk.edgesOf(id, id.hash(), window);
  }

  private static Chunk chunkOf(Stream<SplitId> ids, List<Edge> edges) {
    ChunkWriter writer = new ChunkWriter();
    ids.sorted(Comparator.comparingLong(SplitId::hash)).forEach(id -> writer.add(id, edges));
    return Chunk.copiedTo(Arena.ofAuto(), writer.build());
  }
}
