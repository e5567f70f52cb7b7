package org.branchgraph.core.image;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LinkChunkTest {
  private static final List<String> ODD_IDS =
      List.of("0", "00", "7", "007", "100", "a0", "a10", "å/1x", "9".repeat(18), "9".repeat(40));

  @Test
  void idsAndEdgesComeBackAsTheyWere() {
    List<Edge> edges = ODD_IDS.stream().map(id -> new Edge("to " + id, SplitId.of(id))).toList();
    LinkPart part = partOf(ODD_IDS.stream().map(SplitId::of), edges);
    for (String text : ODD_IDS) {
      assertThat(SplitId.of(text).text()).isEqualTo(text);
      assertThat(SplitId.of(text).hash()).isEqualTo(Keys.hash(Keys.header(text)));
      assertThat(edgesOf(part, SplitId.of(text), 0)).isEqualTo(edges);
    }
    assertThat(edgesOf(part, SplitId.of("a7"), 0)).isNull();
  }

  @Test
  void aMarkHidesEveryListOfItsHashFromItsFirstWindowOn() {
    // Among so many ids, about ten pairs share a hash.
    List<SplitId> ids = IntStream.range(0, 300_000).mapToObj(i -> SplitId.of("r" + i)).toList();
    Set<Long> hashes = new HashSet<>();
    List<Long> shared = ids.stream().map(SplitId::hash).filter(hash -> !hashes.add(hash)).toList();
    assertThat(shared).isNotEmpty();
    LinkPart part = partOf(ids.stream(), List.of());
    part.mark(MarkChanged.newBuilder().setWindow(1).build());
    MarkChanged.Builder marks = MarkChanged.newBuilder();
    shared.forEach(hash -> marks.addHashes(hash.intValue()));
    part.mark(marks.setWindow(2).build());
    part.mark(marks.setWindow(3).build());

    assertThat(ids).allMatch(id -> edgesOf(part, id, 1) != null);
    assertThat(ids).allMatch(id -> (edgesOf(part, id, 2) == null) == shared.contains(id.hash()));
  }

  private static @Nullable List<Edge> edgesOf(LinkPart part, SplitId id, int window) {
    WalkPart walk = WalkPart.newBuilder().setWindow(window).addIds(id.text()).addAhead(0).build();
    LinkChunk.Reader lists = LinkChunk.readOnly(part.walk(walk).getChunk()).reader();
    return lists.next() ? lists.edges() : null;
  }

  private static LinkPart partOf(Stream<SplitId> ids, List<Edge> edges) {
    ChunkWriter writer = new ChunkWriter();
    ids.sorted(Comparator.comparingLong(SplitId::hash)).forEach(id -> writer.add(id, edges));
    LinkPart part =
        new IdRangePart(new ImageMemory(1 << 30, 0, bytes -> {}), ReservePart.getDefaultInstance());
    part.put(PutChunk.newBuilder().setTo(Spans.HASHES).setChunk(writer.build()).build());
    part.seal(SealPart.newBuilder().setTo(Spans.HASHES).build());
    return part;
  }
}
