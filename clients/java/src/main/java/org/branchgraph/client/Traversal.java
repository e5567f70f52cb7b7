package org.branchgraph.client;

import java.util.List;
import org.branchgraph.api.Traverse;

/** A breadth-first walk, such as {@code Traversal.in("reach/1").type("flows_to").maxDepth(3)}. */
public final class Traversal {
  private final Traverse request;

  private Traversal(Traverse.Builder request) {
    this.request = request.build();
  }

  /** Follows links from source to target. */
  public static Traversal out(String start) {
    return new Traversal(Traverse.newBuilder().setStart(Edits.id(start)));
  }

  /** Follows links from target to source. */
  public static Traversal in(String start) {
    return new Traversal(Traverse.newBuilder().setStart(Edits.id(start)).setIncoming(true));
  }

  /** Walks from these entities as well, and leaves them out as it does the start. */
  public Traversal alsoFrom(List<String> starts) {
    starts.forEach(Edits::id);
    return new Traversal(request.toBuilder().addAllOtherStarts(starts));
  }

  /** Follows only links of this type. */
  public Traversal type(String type) {
    return new Traversal(request.toBuilder().setType(Values.text("a link's type", type)));
  }

  public Traversal maxDepth(int depth) {
    if (depth < 0) {
      throw new InvalidArgumentException("the depth is " + depth + "; give 0 or more");
    }
    return new Traversal(request.toBuilder().setMaxDepth(depth));
  }

  /** Stops after this many ids. */
  public Traversal limit(long ids) {
    if (ids < 1) {
      throw new InvalidArgumentException("the limit is " + ids + "; give 1 or more");
    }
    return new Traversal(request.toBuilder().setLimit(ids));
  }

  Traverse request() {
    return request;
  }
}
