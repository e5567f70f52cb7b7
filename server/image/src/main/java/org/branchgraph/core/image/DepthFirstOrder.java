package org.branchgraph.core.image;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Searches an image that is cut by ids, and visits each list once, soon after one that leads to it.
 * Cutting that order into parts keeps a walk within few of them, whatever the ids are.
 *
 * <p>Take links that lead to a river's outlet. The search starts at any reach, its <em>seed</em>,
 * and follows them to the outlet. The next seed's path ends where it joins the first. So the main
 * stems come first, and a path only ever moves on to an earlier part.
 *
 * <p>Each step costs a round trip, so it takes many entities off the stack at once, and makes up
 * for a short stack with seeds. The parts remember what was visited. It does no input or output,
 * and one thread at a time may use it.
 */
final class DepthFirstOrder {
  /**
   * A part's end cuts every path that is under way, and the first paths are the longest. So steps
   * widen as the search goes on, by one entity for so many that it has visited.
   */
  private static final int VISITS_PER_WIDENING = 2048;

  private static final int WIDTH_MAX = 4096;

  /** What falls off the bottom becomes a seed later. */
  private static final int STACK_MAX = 8 * WIDTH_MAX;

  private final ImageLayout source;
  private final Partition partition;
  private final long copy;
  private final Deque<SplitId> stack = new ArrayDeque<>();
  private final long[] stepsByPart;
  private final BitSet exhausted = new BitSet();
  private int seedPart;
  private long visited;

  DepthFirstOrder(ImageLayout source, long copy) {
    this.source = source;
    this.copy = copy;
    partition = new Partition(source.getBoundsList());
    stepsByPart = new long[partition.parts()];
  }

  /** A part is exhausted once it has given all of its lists. */
  boolean isDone() {
    return exhausted.cardinality() == partition.parts();
  }

  /** The calls of the next step, at most one for each part. */
  List<TakeLists> nextStep() {
    List<TakeLists.Builder> calls =
        IntStream.range(0, partition.parts())
            .mapToObj(part -> TakeLists.newBuilder().setName(ImageCalls.partOf(source, part)))
            .toList();
    int room = Math.clamp(1 + visited / VISITS_PER_WIDENING, 1, WIDTH_MAX);
    for (; room > 0 && !stack.isEmpty(); room--) {
      SplitId id = stack.pop();
      calls.get(partition.partOf(id)).addIds(id.text());
    }
    do {
      seedPart = (seedPart + 1) % calls.size();
    } while (exhausted.get(seedPart));
    calls.get(seedPart).setSeeds(room);
    return calls.stream()
        .filter(call -> call.getIdsCount() + call.getSeeds() > 0)
        .map(call -> call.setCopy(copy).setStep(++stepsByPart[call.getName().getPart()]).build())
        .toList();
  }

  /** Takes the reply to one call of the step. */
  void follow(TakeLists call, TakenLists reply, BiConsumer<SplitId, List<Edge>> visitor) {
    exhausted.set(call.getName().getPart(), reply.getExhausted());
    call.getIdsList().stream().skip(reply.getAnswered()).map(SplitId::of).forEach(stack::push);
    for (LinkChunk.Reader list = LinkChunk.readOnly(reply.getChunk()).reader(); list.next(); ) {
      List<Edge> edges = list.edges();
      visited++;
      visitor.accept(list.id(), edges);
      edges.forEach(edge -> stack.push(edge.far()));
    }
    while (stack.size() > STACK_MAX) {
      stack.removeLast();
    }
  }
}
