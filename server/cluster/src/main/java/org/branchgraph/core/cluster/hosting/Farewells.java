package org.branchgraph.core.cluster.hosting;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.branchgraph.core.log.Member;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * Runs the last greeting of each removed replica to its former peers, one of which may have
 * forgotten writes that only this replica still has. On the control lane.
 */
final class Farewells {
  private final Lane lane;
  private final IntFunction<Site> sites;
  private final Runnable onNews;
  private final Map<Integer, Promise<List<Member>>> latest = new HashMap<>();
  private final Map<Integer, List<Member>> silent = new HashMap<>();

  /** How many more farewells must end before the silence counts as confirmed. */
  private final Map<Integer, Integer> unconfirmed = new HashMap<>();

  Farewells(Lane lane, IntFunction<Site> sites, Runnable onNews) {
    this.lane = lane;
    this.sites = sites;
    this.onNews = onNews;
  }

  /** Null until the first farewell has ended. Does not wait, as that would hold up all replicas. */
  @Nullable List<Member> silentVoters(int group) {
    Promise<List<Member>> farewell = latest.get(group);
    if (farewell != null && farewell.isDone()) {
      silent.put(group, farewell.await());
      unconfirmed.computeIfPresent(group, (unused, left) -> Math.max(0, left - 1));
    }
    if (farewell == null || (farewell.isDone() && !farewell.await().isEmpty())) {
      Site site = sites.apply(group);
      Promise<List<Member>> next = lane.on(site.lane(), () -> site.log(group).takeLeave().await());
      latest.put(group, next);
      next.onDone(unused -> onNews.run());
    }
    return silent.get(group);
  }

  /** Whether the silent voters are those of a farewell that began after this was first asked. */
  boolean isSilenceConfirmed(int group) {
    return unconfirmed.computeIfAbsent(group, unused -> 2) == 0;
  }

  void forget(int group) {
    unconfirmed.remove(group);
    latest.remove(group);
    silent.remove(group);
  }
}
