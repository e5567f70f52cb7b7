package org.branchgraph.core.merge.remains;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Sides;

/** Whether readers of the target will see what a merge writes to an entity. */
public enum Standing {
  /** It is live in the target, or comes to it from the source for the first time. */
  LIVE,
  /** The target has collected it, and the source has not. */
  LIVE_IN_SOURCE,
  COLLECTED;

  public static Map<String, Standing> of(
      Collection<String> ids, Sides sides, MergeSide liveSource, MergeSide liveTarget) {
    Map<String, Standing> standings = new HashMap<>();
    ids.forEach(id -> standings.put(id, LIVE));
    List<String> notLive = liveTarget.missing(ids);
    notLive.forEach(id -> standings.put(id, LIVE_IN_SOURCE));
    sides.target().missing(notLive).forEach(id -> standings.put(id, LIVE));
    liveSource.missing(notLive).forEach(id -> standings.put(id, COLLECTED));
    return standings;
  }
}
