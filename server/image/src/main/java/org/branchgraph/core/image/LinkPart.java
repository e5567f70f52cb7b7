package org.branchgraph.core.image;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;

/** The lists of one range of ids. It gives no answer for an entity that it lacks. */
final class LinkPart extends HeldPart {
  private static final int REPLY_BYTES = 32 << 10;

  private final Partition partition;
  private final int number;
  private List<LinkChunk> chunks = List.of();

  LinkPart(ImageMemory memory, ReservePart request) {
    super(memory);
    partition = new Partition(request.getBoundsList());
    number = request.getName().getPart();
  }

  @Override
  void open(List<ByteBuffer> all) {
    chunks = all.stream().map(LinkChunk::new).toList();
  }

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
      while (!steps.isEmpty()
          && seen.size() - asked.size() < request.getEntitiesAhead()
          && reply.bytes() < REPLY_BYTES) {
        visit(steps.remove());
      }
      return PartLists.newBuilder().setChunk(reply.build()).setAnswered(answered).build();
    }

    private void visit(Step step) {
      long hash = step.id().hash();
      List<Edge> edges =
          request.getWindow() < wrongFrom(hash)
              ? chunks.get(chunkOf(hash)).edgesOf(step.id(), hash)
              : null;
      if (edges == null) {
        return;
      } else if (request.hasType()) {
        edges.removeIf(edge -> !edge.type().equals(request.getType()));
      }
      reply.add(step.id(), edges);
      for (Edge edge : edges) {
        if (seen.add(edge.far()) && step.ahead() > 0 && partition.partOf(edge.far()) == number) {
          steps.add(new Step(edge.far(), step.ahead() - 1));
        }
      }
    }
  }
}
