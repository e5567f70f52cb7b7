package org.branchgraph.core.collector.sweep;

import com.google.common.collect.ListMultimap;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.branchgraph.core.collector.mark.MarkPlan;

/** What a mark says of one branch. It may be wrong in any way. */
public interface Advice {
  /** The unmarked entities that the branch has written to; at best, linked ones are adjacent. */
  Iterator<String> seeds();

  int seedCount();

  /** The entities on which an earlier sweep left a flag. */
  Iterator<String> flagged();

  List<String> unmarkedOf(List<String> ids);

  /** By fork, those of the ids that it may have written since the mark began. */
  ListMultimap<Integer, String> writtenByForks(Stream<String> ids);

  /** With which other nodes can ask the same. Without it, this node makes all the surveys. */
  Optional<MarkPlan> mark();
}
