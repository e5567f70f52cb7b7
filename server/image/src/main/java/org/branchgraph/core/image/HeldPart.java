package org.branchgraph.core.image;

import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import com.google.protobuf.ByteString;
import java.lang.foreign.Arena;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** One part of an image, outside the heap. It gives no answer for an entity that it lacks. */
final class HeldPart {
  private static final int REPLY_BYTES = 32 << 10;

  final long reservedBytes;
  private final Predicate<SplitId> covers;
  private final Arena arena = Arena.ofAuto();
  private final NavigableMap<Long, Chunk> chunks = new TreeMap<>();
  private long usedBytes;
  private int lastWindow;

  HeldPart(long reservedBytes, Predicate<SplitId> covers) {
    this.covers = covers;
    this.reservedBytes = reservedBytes;
  }

  /** Ignores a chunk that it has no room for, and a late copy, which would lack the marks. */
  void put(long from, ByteString chunk) {
    if (lastWindow == 0 && usedBytes + chunk.size() <= reservedBytes && !chunks.containsKey(from)) {
      chunks.put(from, Chunk.copiedTo(arena, chunk));
      usedBytes += chunk.size();
    }
  }

  void mark(MarkChanged changed) {
    requireWindow(changed.getWindow() - 1);
    lastWindow = Math.max(lastWindow, changed.getWindow());
    for (int i = 0; i < changed.getHashesCount(); i++) {
      long hash = Integer.toUnsignedLong(changed.getHashes(i));
      Map.Entry<Long, Chunk> chunk = chunks.floorEntry(hash);
      if (chunk != null) {
        chunk.getValue().markChanged(hash, changed.getWindow());
      }
    }
  }

  PartLists walk(WalkPart request) {
    requireWindow(request.getWindow());
    return new Walk(request).run();
  }

  private void requireWindow(int window) {
    if (window > lastWindow) {
      throw NOT_FOUND.because("this part of the image has missed some changes");
    }
  }

  /** An entity from which so many more links are to be followed. */
  private record Step(SplitId id, int ahead) {}

  /** Answers for the ids that were asked, and then for what they lead to, the nearest first. */
  private final class Walk {
    private final WalkPart request;
    private final ChunkWriter reply = new ChunkWriter();
    private final Set<SplitId> seen = new HashSet<>();
    private final Queue<Step> steps =
        new PriorityQueue<>((one, other) -> other.ahead() - one.ahead());

    Walk(WalkPart request) {
      this.request = request;
    }

    PartLists run() {
      List<SplitId> asked = request.getIdsList().stream().map(SplitId::of).toList();
      seen.addAll(asked);
      int answered = 0;
      for (; answered < asked.size() && reply.bytes() < REPLY_BYTES; answered++) {
        visit(new Step(asked.get(answered), request.getAhead(answered)));
      }
      int extra = 0;
      while (!steps.isEmpty() && extra < request.getExtraLists() && reply.bytes() < REPLY_BYTES) {
        extra += visit(steps.remove()) ? 1 : 0;
      }
      return PartLists.newBuilder().setChunk(reply.build()).setAnswered(answered).build();
    }

    private boolean visit(Step step) {
      long hash = step.id().hash();
      Map.Entry<Long, Chunk> chunk = chunks.floorEntry(hash);
      List<Edge> edges =
          chunk == null ? null : chunk.getValue().edgesOf(step.id(), hash, request.getWindow());
      if (edges == null) {
        return false;
      } else if (request.hasType()) {
        edges.removeIf(edge -> !edge.type().equals(request.getType()));
      }
      reply.add(step.id(), edges);
      for (Edge edge : edges) {
        if (step.ahead() > 0 && covers.test(edge.far()) && seen.add(edge.far())) {
          steps.add(new Step(edge.far(), step.ahead() - 1));
        }
      }
      return true;
    }
  }
}
