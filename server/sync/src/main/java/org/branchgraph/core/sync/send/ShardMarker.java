package org.branchgraph.core.sync.send;

import com.google.common.collect.Lists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.LostCommits;
import org.branchgraph.core.catalog.RevivedMirrors;
import org.branchgraph.core.catalog.SentMarks;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.Timelines;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.SentMark;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.Upkeep;
import org.branchgraph.core.sync.chunk.Retries;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.Histories;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.View;

/**
 * Checks that the shards still have what the catalog says was sent or received. Snapshots of
 * running nodes are taken at different moments, so a catalog may remember a sync of commits that a
 * shard lacks.
 *
 * <p>Each plan's stamp is logged by the shards that it reads, and only then by the catalog. A shard
 * that lacks the catalog's stamp has therefore gone back, and is treated like a revived one.
 *
 * @param stamp the plan's, or that at which mirrors are published; 0 only checks
 */
public record ShardMarker(Gateway gateway, long stamp, Deadline deadline) {
  private record Answer(Shard shard, long expected, long found) {}

  /** Records any loss in the branches of this cluster that a copy has come back with. */
  public static void checkAncestors(Gateway gateway, View view, Deadline deadline) {
    CatalogView catalog = gateway.catalog().view();
    Descents descents = new Descents(catalog);
    Set<Integer> layers =
        new Histories(catalog)
            .ancestorsOf(view).stream()
                .filter(ancestor -> !ancestor.original())
                .map(ancestor -> descents.localId(ancestor.name()))
                .filter(layer -> catalog.branch(layer) != null)
                .collect(Collectors.toCollection(TreeSet::new));
    new ShardMarker(gateway, 0, deadline).mark(layers);
  }

  /** False if a shard had gone back. That is then on record, and the caller starts again. */
  public boolean mark(Set<Integer> layers) {
    return layers.isEmpty()
        || mark(catalog -> layers.stream().flatMap(layer -> catalog.shardsOf(layer).stream()));
  }

  /** Records the loss on any shard that has been marked. */
  public static void checkAll(Gateway gateway, Deadline deadline) {
    SentMarks marks = new SentMarks(gateway.catalog().refresh(deadline));
    new ShardMarker(gateway, 0, deadline)
        .mark(catalog -> catalog.shards().stream().filter(shard -> marks.expectedOf(shard) != 0));
  }

  /** As {@link #mark(Set)}, for some shards. */
  public boolean mark(Function<CatalogView, Stream<Shard>> shards) {
    // A mark that expected too little would wipe out the sign.
    gateway.catalog().refresh(deadline);
    List<Answer> answers =
        gateway
            .router()
            .routed(deadline, catalog -> askAll(new SentMarks(catalog), shards.apply(catalog)));
    List<Answer> behind = answers.stream().filter(each -> each.found() < each.expected()).toList();
    if (!behind.isEmpty()) {
      update(update -> noteLosses(update, behind));
      update(this::drawTimeline);
    } else if (stamp != 0) {
      update(update -> SentMarks.raise(update, Lists.transform(answers, Answer::shard), stamp));
    }
    return behind.isEmpty();
  }

  private List<Answer> askAll(SentMarks marks, Stream<Shard> shards) {
    return Promise.awaitAll(
        shards
            .distinct()
            .map(shard -> gateway.lane().spawn(() -> ask(shard, marks.expectedOf(shard))))
            .toList());
  }

  private Answer ask(Shard shard, long expected) {
    SentMark mark = SentMark.newBuilder().setStamp(stamp).setExpected(expected).build();
    Upkeep upkeep = Upkeep.newBuilder().setSent(mark).build();
    ReplicaStatus status =
        gateway.router().leaderCall(shard.getId(), ShardCalls.UPKEEP, upkeep, deadline);
    if (status.getShard().getTo() < shard.getTo()) {
      throw Failure.Kind.WRONG_SHARD.because("shard " + shard.getId() + " has been split");
    }
    return new Answer(status.getShard(), expected, status.getSent());
  }

  private void noteLosses(Catalog.Update update, List<Answer> behind) {
    SentMarks marks = new SentMarks(update);
    Map<Shard, Long> kept = new LinkedHashMap<>();
    // Another plan may have recorded the loss meanwhile, and must not pass for lost itself.
    behind.stream()
        .filter(each -> marks.expectedOf(each.shard()) == each.expected())
        .forEach(each -> kept.put(each.shard(), each.found()));
    LostCommits.after(update, kept);
    RevivedMirrors.mark(update, kept, gateway.clock().now());
  }

  private void drawTimeline(Catalog.Update update) {
    Clock clock = gateway.clock();
    new Timelines(update.unguarded())
        .enter(clock.era(), clock.now(), gateway.lane().random())
        .store(update);
  }

  private void update(Consumer<Catalog.Update> body) {
    Retries.update(
        gateway,
        deadline,
        update -> {
          body.accept(update);
          return true;
        });
  }
}
