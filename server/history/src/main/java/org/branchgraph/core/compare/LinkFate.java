package org.branchgraph.core.compare;

import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Version;

/**
 * What the remains of a link stand for. Users who create or delete an entity leave such remains as
 * they are, since there may be any number of them, so it is told from the link's ends.
 */
public enum LinkFate {
  /** It went with its source as that is now, and merges see it. */
  COLLECTED,
  /** As that, but its far end has been deleted since, which would have removed it. */
  SEVERED,
  /** Its source's id was used again. The new entity neither has it nor has removed it. */
  FORMER,
  /** Nothing is left of its source. */
  ORPHANED;

  /** Takes the stored headers of both ends, and the mark of the far end's deletion. */
  static LinkFate of(Version link, Version source, Version farEnd, Version deletion) {
    if (!exists(source)) {
      return ORPHANED;
    } else if (source.hasValue() || Remains.writtenAt(source) >= Remains.sweptAt(link)) {
      return FORMER;
    }
    return exists(farEnd) && !isMadeAnew(link, farEnd, deletion) ? COLLECTED : SEVERED;
  }

  private static boolean isMadeAnew(Version link, Version farEnd, Version deletion) {
    // A reset gives the mark a new stamp, but the one in its name stays.
    long deletedAfter = Math.min(Remains.sweptAt(deletion), deletion.getStamp() - 1);
    // Beside older remains, the mark is a namesake's, whose creation was undone.
    return Remains.areIn(deletion)
        && link.getStamp() <= deletedAfter
        && (farEnd.hasValue() || Remains.writtenAt(farEnd) > deletedAfter);
  }

  private static boolean exists(Version header) {
    return header.hasValue() || Remains.areIn(header);
  }
}
