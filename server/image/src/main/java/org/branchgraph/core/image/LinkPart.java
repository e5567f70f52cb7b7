package org.branchgraph.core.image;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The lists of some entities. It gives no answer for an entity that it lacks. */
abstract class LinkPart extends HeldPart {
  private final int replyBytes;

  LinkPart(ImageMemory memory, int replyBytes) {
    super(memory);
    this.replyBytes = replyBytes;
  }

  /** Null if it lacks the entity. */
  abstract LinkChunk.@Nullable Reader find(SplitId id, long wideHash);

  /** Whether no other part has the entity's list. */
  abstract boolean isHomeOf(SplitId id);

  PartLists walk(WalkPart request) {
    return new Walk(request).run();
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
    private final BitSet staying = new BitSet();
    private int lists;
    private int edgeCount;

    Walk(WalkPart request) {
      this.request = request;
    }

    PartLists run() {
      List<SplitId> asked = request.getIdsList().stream().map(SplitId::of).toList();
      seen.addAll(asked);
      int answered = 0;
      for (; answered < asked.size() && reply.bytes() < replyBytes; answered++) {
        visit(new Step(asked.get(answered), request.getAhead(answered)));
      }
      double seenMax =
          asked.size()
              + Math.min(request.getEntitiesAhead(), lists * request.getEntitiesAheadEach());
      while (!steps.isEmpty() && seen.size() < seenMax && reply.bytes() < replyBytes) {
        visit(steps.remove());
      }
      return PartLists.newBuilder()
          .setChunk(reply.build())
          .setAnswered(answered)
          .setStaying(ByteString.copyFrom(staying.toByteArray()))
          .build();
    }

    private void visit(Step step) {
      long hash = step.id().wideHash();
      LinkChunk.Reader list = request.getWindow() < wrongFrom(hash) ? find(step.id(), hash) : null;
      if (list == null) {
        return;
      }
      List<Edge> edges = list.edges();
      if (request.hasType()) {
        edges.removeIf(edge -> !edge.type().equals(request.getType()));
      }
      reply.add(step.id(), edges);
      lists++;
      for (Edge edge : edges) {
        if (seen.add(edge.far()) && isHomeOf(edge.far())) {
          staying.set(edgeCount);
          if (step.ahead() > 0) {
            steps.add(new Step(edge.far(), step.ahead() - 1));
          }
        }
        edgeCount++;
      }
    }
  }
}
