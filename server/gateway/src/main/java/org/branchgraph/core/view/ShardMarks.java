package org.branchgraph.core.view;

import com.google.common.collect.Lists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Losses;
import org.branchgraph.core.catalog.SentMarks;
import org.branchgraph.core.catalog.Shard;
import org.branchgraph.core.catalog.Timelines;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.shard.AdminCommand;
import org.branchgraph.core.shard.ReplicaStatus;
import org.branchgraph.core.shard.SentMark;
import org.branchgraph.core.shard.ShardCalls;
import org.branchgraph.core.shard.route.Router;

/**
 * Checks that the shards still have what the catalog says was sent or received. Snapshots of
 * running nodes are taken at different moments, so a catalog may remember a sync of commits that a
 * shard lacks.
 *
 * <p>Each plan's stamp is logged by the shards that it reads, and only then by the catalog. A shard
 * that lacks the catalog's stamp has therefore gone back, and is treated like a revived one.
 */
public record ShardMarks(Router router, Catalog catalog, Clock clock) {
  private record Answer(Shard shard, long expected, long found) {}

  /**
   * False if a shard had gone back, which is then on record.
   *
   * @param stamp 0 only checks
   */
  public boolean mark(Function<CatalogView, Stream<Shard>> shards, long stamp, Deadline deadline) {
    Optional<List<Shard>> marked = log(shards, stamp, deadline);
    if (marked.isPresent() && stamp != 0) {
      update(deadline, update -> SentMarks.raise(update, marked.get(), stamp));
    }
    return marked.isPresent();
  }

  /** As {@link #mark}, but leaves {@link SentMarks#raise} to an update of the caller's. */
  public Optional<List<Shard>> log(
      Function<CatalogView, Stream<Shard>> shards, long stamp, Deadline deadline) {
    // A mark that expected too little would wipe out the sign.
    catalog.refresh(deadline);
    List<Answer> answers =
        router.routed(
            deadline, map -> askAll(new SentMarks(map), shards.apply(map), stamp, deadline));
    List<Answer> behind = answers.stream().filter(each -> each.found() < each.expected()).toList();
    if (!behind.isEmpty()) {
      update(deadline, update -> noteLosses(update, behind));
      update(deadline, this::drawTimeline);
      return Optional.empty();
    }
    return Optional.of(Lists.transform(answers, Answer::shard));
  }

  private List<Answer> askAll(
      SentMarks marks, Stream<Shard> shards, long stamp, Deadline deadline) {
    return Promise.awaitAll(
        shards
            .distinct()
            .map(
                shard ->
                    router.lane().spawn(() -> ask(shard, marks.expectedOf(shard), stamp, deadline)))
            .toList());
  }

  private Answer ask(Shard shard, long expected, long stamp, Deadline deadline) {
    SentMark mark = SentMark.newBuilder().setStamp(stamp).setExpected(expected).build();
    AdminCommand adminCommand = AdminCommand.newBuilder().setSent(mark).build();
    ReplicaStatus status =
        router.leaderCall(shard.getId(), ShardCalls.ADMIN_COMMAND, adminCommand, deadline);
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
    Losses.recordFound(update, kept, clock.now(), router.lane().random());
  }

  private void drawTimeline(Catalog.Update update) {
    new Timelines(update.unguarded())
        .enter(clock.era(), clock.now(), router.lane().random())
        .store(update);
  }

  /** Each may be repeated, and a caller must not take its outcome for that of its own commit. */
  private void update(Deadline deadline, Consumer<Catalog.Update> body) {
    try {
      catalog.change(deadline, body);
    } catch (Failure failure) {
      throw failure.kind() == Failure.Kind.OUTCOME_UNKNOWN
          ? Failure.Kind.UNAVAILABLE.because(failure.getMessage())
          : failure;
    }
  }
}
