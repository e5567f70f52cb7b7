package org.branchgraph.core.image;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MoreCollectors;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Spans;
import org.junit.jupiter.api.Test;

class DepthFirstOrderTest {
  private static final int ENTITIES = 60_000;
  private static final long PART_BYTES = 1 << 20;

  private final ImageMemory memory = new ImageMemory(1L << 30, 0, unused -> {});
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<SplitId, List<Edge>> lists = new HashMap<>();

  @Test
  void eachListIsCopiedOnceThoughRepliesAndTheStackOverflow() {
    fill(entity -> random.ints(entity % 50 == 0 ? 200 : entity % 3, 0, ENTITIES + 100));
    List<DepthFirstPart> parts = copy();
    lists.forEach(
        (id, edges) ->
            assertThat(requireNonNull(homeOf(parts, id).find(id, id.wideHash())).edges())
                .isEqualTo(edges));
    assertThat(parts).noneMatch(part -> part.isHomeOf(id(ENTITIES)));
  }

  @Test
  void aPathToTheOutletSeldomChangesParts() {
    fill(
        reach ->
            reach == 0
                ? IntStream.empty()
                : IntStream.of(random.nextInt(Math.max(0, reach - 40), reach)));
    List<DepthFirstPart> parts = copy();
    int levels = 0;
    int changes = 0;
    for (SplitId at = id(ENTITIES - 1); !at.equals(id(0)); levels++) {
      SplitId next = requireNonNull(lists.get(at)).getFirst().far();
      changes += homeOf(parts, at).isHomeOf(next) ? 0 : 1;
      at = next;
    }
    assertThat(parts).hasSizeGreaterThan(2);
    assertThat(levels).isGreaterThan(2000);
    assertThat(changes).isLessThan(parts.size());
  }

  private static SplitId id(int entity) {
    return SplitId.of(Long.toHexString(new SplittableRandom(entity).nextLong()));
  }

  private static DepthFirstPart homeOf(List<DepthFirstPart> parts, SplitId id) {
    return parts.stream().filter(part -> part.isHomeOf(id)).collect(MoreCollectors.onlyElement());
  }

  private void fill(IntFunction<IntStream> neighbours) {
    for (int entity = 0; entity < ENTITIES; entity++) {
      lists.put(
          id(entity),
          neighbours.apply(entity).mapToObj(far -> new Edge("feeds", id(far))).toList());
    }
  }

  private ChunkWriter chunkOf(Stream<SplitId> ids) {
    ChunkWriter chunk = new ChunkWriter();
    ids.sorted(Comparator.comparingLong(SplitId::hash))
        .forEach(id -> chunk.add(id, requireNonNull(lists.get(id))));
    return chunk;
  }

  private IdRangePart sourcePart(ImageLayout layout, int number) {
    ReservePart.Builder request = ReservePart.newBuilder().addAllBounds(layout.getBoundsList());
    IdRangePart part =
        new IdRangePart(memory, request.setName(ImageCalls.partOf(layout, number)).build());
    ChunkWriter chunk = chunkOf(lists.keySet().stream().filter(part::isHomeOf));
    part.put(PutChunk.newBuilder().setTo(Spans.HASHES).setChunk(chunk.build()).build());
    part.seal(SealPart.newBuilder().setTo(Spans.HASHES).build());
    return part;
  }

  /** Every call is made twice, as after a lost reply. */
  private List<DepthFirstPart> copy() {
    ImageLayout layout = ImageLayout.newBuilder().addBounds("8").build();
    List<IdRangePart> sources = List.of(sourcePart(layout, 0), sourcePart(layout, 1));
    long bytes =
        lists.entrySet().stream()
            .mapToLong(list -> ChunkWriter.bytesAtMost(list.getKey(), list.getValue()))
            .sum();
    Sample.Cut cut = new Sample.Cut(1, List.of(), bytes, 0, ENTITIES).depthFirst(PART_BYTES);
    List<DepthFirstPart> parts =
        Stream.generate(() -> new DepthFirstPart(memory, cut.listsPerPart()))
            .limit(cut.parts())
            .toList();
    DepthFirstOrder order = new DepthFirstOrder(layout, 1);
    DepthFirstPacker packer = new DepthFirstPacker(layout, cut);
    while (!order.isDone()) {
      for (TakeLists call : order.nextStep()) {
        IdRangePart source = sources.get(call.getName().getPart());
        source.take(call);
        order.follow(call, source.take(call), packer::add);
      }
    }
    packer.finishChunk();
    for (PutChunk chunk : packer.drain()) {
      parts.get(chunk.getName().getPart()).put(chunk);
      parts.get(chunk.getName().getPart()).put(chunk);
    }
    return parts;
  }
}
