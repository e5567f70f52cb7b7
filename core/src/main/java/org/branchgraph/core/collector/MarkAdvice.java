package org.branchgraph.core.collector;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Iterator;
import java.util.List;
import org.branchgraph.core.collector.mark.Mark;
import org.branchgraph.core.collector.mark.Suspects;
import org.branchgraph.core.collector.sweep.Advice;

/** Passes on what a mark says of one branch, looking up the ids as they are wanted. */
record MarkAdvice(Mark mark, Suspects suspects) implements Advice {
  private static final int NAMES_AT_ONCE = 2000;

  @Override
  public Iterator<String> seeds() {
    return named(suspects.unmarked());
  }

  @Override
  public Iterator<String> flagged() {
    return named(suspects.flagged());
  }

  @Override
  public List<String> unmarkedOf(List<String> ids) {
    return mark.unmarked(suspects.layer(), ids);
  }

  private Iterator<String> named(LongList entities) {
    return Iterators.concat(
        Iterators.transform(
            Lists.partition(entities, NAMES_AT_ONCE).iterator(),
            some -> mark.names(suspects.layer(), some).iterator()));
  }
}
