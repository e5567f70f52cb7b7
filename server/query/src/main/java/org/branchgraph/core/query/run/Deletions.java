package org.branchgraph.core.query.run;

import com.google.common.collect.Iterables;
import java.util.LinkedHashMap;
import java.util.Map;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.Path;
import org.branchgraph.core.query.value.Relationship;

/**
 * What one {@code DELETE} removes. It passes over chunks, which go with their files, unless it
 * meets no other entity: a program that deletes in rounds would then meet the same chunks for ever.
 */
final class Deletions {
  private static final int CHUNK_BYTES = 64;

  private final Context context;
  private final boolean detach;
  private final Map<NodeValue, Position> chunks = new LinkedHashMap<>();
  private boolean hasOthers;

  Deletions(Context context, boolean detach) {
    this.context = context;
    this.detach = detach;
  }

  void add(Object target, Position at) {
    context.meter().tick(2);
    switch (target) {
      case NodeValue node when context.graph().isChunk(node) -> {
        context.meter().memory().add(CHUNK_BYTES);
        chunks.put(node, at);
      }
      case NodeValue node -> {
        hasOthers = true;
        context.graph().delete(node, detach, at);
      }
      case Relationship link -> context.graph().delete(link);
      case Path path -> Iterables.concat(path.links(), path.nodes()).forEach(part -> add(part, at));
      default -> {}
    }
  }

  /** Its clause may run again, as in a subquery. */
  void finish() {
    if (!hasOthers) {
      chunks.forEach((chunk, at) -> context.graph().delete(chunk, detach, at));
    }
    chunks.clear();
    hasOthers = false;
  }
}
