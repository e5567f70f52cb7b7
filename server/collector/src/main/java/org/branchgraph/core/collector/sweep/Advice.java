package org.branchgraph.core.collector.sweep;

import java.util.Iterator;
import java.util.List;

/** What a mark says of one branch. It may be wrong in any way. */
public interface Advice {
  /** The unmarked entities that the branch has written to. */
  Iterator<String> seeds();

  /** Says that the entity is of no more use as a seed, which may spare looking up its id. */
  default void passOver(String id) {}

  /** The entities on which an earlier sweep left a flag. */
  Iterator<String> flagged();

  List<String> unmarkedOf(List<String> ids);
}
