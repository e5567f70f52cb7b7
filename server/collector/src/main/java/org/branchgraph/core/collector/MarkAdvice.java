package org.branchgraph.core.collector;

import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Iterator;
import java.util.List;
import org.branchgraph.core.collector.mark.Fingerprints;
import org.branchgraph.core.collector.mark.Mark;
import org.branchgraph.core.collector.mark.Suspects;
import org.branchgraph.core.collector.sweep.Advice;

/** Passes on what a mark says of one branch, looking up the ids as they are wanted. */
final class MarkAdvice implements Advice {
  private static final int NAMES_AT_ONCE = 2000;

  private final Mark mark;
  private final Suspects suspects;
  private final LongSet passedOver = new LongOpenHashSet();

  MarkAdvice(Mark mark, Suspects suspects) {
    this.mark = mark;
    this.suspects = suspects;
  }

  @Override
  public Iterator<String> seeds() {
    return named(
        Iterators.filter(
            suspects.unmarked().iterator(), each -> !passedOver.contains((long) each)));
  }

  @Override
  public void passOver(String id) {
    passedOver.add(Fingerprints.of(id));
  }

  @Override
  public Iterator<String> flagged() {
    return named(suspects.flagged().iterator());
  }

  @Override
  public List<String> unmarkedOf(List<String> ids) {
    return mark.unmarked(suspects.layer(), ids);
  }

  private Iterator<String> named(Iterator<Long> entities) {
    return Iterators.concat(
        Iterators.transform(
            Iterators.partition(entities, NAMES_AT_ONCE),
            some -> mark.names(suspects.layer(), some).iterator()));
  }
}
