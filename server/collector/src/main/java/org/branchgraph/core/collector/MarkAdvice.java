package org.branchgraph.core.collector;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.branchgraph.core.collector.mark.ForkWrites;
import org.branchgraph.core.collector.mark.Mark;
import org.branchgraph.core.collector.mark.MarkPlan;
import org.branchgraph.core.collector.mark.Naming;
import org.branchgraph.core.collector.mark.Suspects;
import org.branchgraph.core.collector.scan.StepTimes;
import org.branchgraph.core.collector.sweep.Advice;
import org.branchgraph.core.shard.route.Router;
import org.jspecify.annotations.Nullable;

/** Passes on what a mark says of one branch, looking up the ids as they are wanted. */
record MarkAdvice(
    Router router,
    Mark source,
    Suspects suspects,
    @Nullable ForkWrites forks,
    int namesAtOnce,
    StepTimes times)
    implements Advice {
  @Override
  public Iterator<String> seeds() {
    return named(suspects.unmarked());
  }

  @Override
  public int seedCount() {
    return suspects.unmarked().size();
  }

  @Override
  public Iterator<String> flagged() {
    return named(suspects.flagged());
  }

  @Override
  public List<String> unmarkedOf(List<String> ids) {
    return source.unmarked(suspects.layer(), ids);
  }

  @Override
  public ListMultimap<Integer, String> writtenByForks(Stream<String> ids) {
    return forks == null ? ImmutableListMultimap.of() : forks.among(ids);
  }

  @Override
  public Optional<MarkPlan> mark() {
    return Optional.of(source.finishedPlan());
  }

  private Iterator<String> named(List<Long> entities) {
    return Iterators.concat(
        Iterators.transform(
            Lists.partition(entities, namesAtOnce).iterator(),
            some ->
                times
                    .get(StepTimes.Step.LIST, () -> Naming.ids(router, suspects.layer(), some))
                    .iterator()));
  }
}
