package org.branchgraph.core.view;

import java.util.List;
import java.util.function.Supplier;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.PointAnswer;

/** Copies of the farthest layers that are cheaper to ask than their shards. One for each lane. */
public interface LayerImages {
  int ABSENT = 0;
  int UNKNOWN = -1;

  /**
   * No less than the page of the entity's header and props takes, or one of the two constants. It
   * asks nobody.
   */
  int bodyBytes(Layer layer, String id, long hash);

  /**
   * The live records of a {@linkplain Span#isPoint point} within what an entity owns. Never waits.
   *
   * @param fromShards starts the same read, for when no image gives the answer soon
   */
  Promise<PointAnswer> read(
      Layer layer, Span span, Deadline deadline, Supplier<Promise<PointAnswer>> fromShards);

  /**
   * Whether {@link #scan} may be called in this step, for a range of entities or else for points.
   */
  boolean canScan(Layer layer, boolean range);

  /**
   * For each span, a page of the live records that its entities own, in so many bytes together. One
   * that the shards must give is unread. It never fails.
   */
  Promise<List<Page>> scan(Layer layer, List<Span> spans, int limit, int room, Deadline deadline);

  /** An image knows nothing of the horizon, and has no layer whose versions arrived late. */
  static boolean mayHave(Layer layer) {
    return layer.pinned() && layer.settledAt() == 0;
  }

  static boolean isOwnedPoint(Span span) {
    return span.isPoint() && span.parts() < 1 << Part.IN.code();
  }
}
