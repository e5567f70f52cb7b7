package org.branchgraph.sim.campaign;

import static org.branchgraph.api.ErrorCode.ALREADY_EXISTS;
import static org.branchgraph.api.ErrorCode.NOT_FOUND;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.branchgraph.api.ErrorCode;
import org.jspecify.annotations.Nullable;

/** What the catalog holds of some branches if each change acts once, and in order. */
final class CatalogModel {
  /**
   * What a change would do now.
   *
   * @param subjectChangedIn the step that last changed what it would act on
   */
  record Forecast(@Nullable ErrorCode refusal, int subjectChangedIn, Runnable effect) {
    static Forecast refused(ErrorCode code) {
      return new Forecast(code, 0, () -> {});
    }
  }

  /** What a client can see of a branch. */
  record Settings(boolean expires, List<String> writers, List<String> tags) {}

  private static final class Branch {
    final Map<String, Integer> taggedIn = new TreeMap<>();
    List<String> writers = List.of();
    boolean expires;
    int changedIn;
  }

  private final Map<String, Branch> live = new TreeMap<>();
  private final Map<String, Branch> lastDeleted = new TreeMap<>();
  private int step;

  /** Counts the changes that were made. */
  int step() {
    return step;
  }

  Map<String, Settings> settings() {
    Map<String, Settings> settings = new TreeMap<>();
    live.forEach(
        (name, branch) ->
            settings.put(
                name,
                new Settings(
                    branch.expires, branch.writers, List.copyOf(branch.taggedIn.keySet()))));
    return settings;
  }

  Forecast fork(String name) {
    Branch fork = new Branch();
    return live.containsKey(name)
        ? Forecast.refused(ALREADY_EXISTS)
        : change(fork, () -> live.put(name, fork));
  }

  Forecast delete(String name) {
    return ifLive(name, () -> change(live(name), () -> lastDeleted.put(name, live.remove(name))));
  }

  Forecast undelete(String name) {
    Branch deleted = lastDeleted.get(name);
    if (live.containsKey(name) || deleted == null) {
      return Forecast.refused(live.containsKey(name) ? ALREADY_EXISTS : NOT_FOUND);
    }
    return change(
        deleted,
        () -> {
          deleted.expires = false;
          live.put(name, deleted);
        });
  }

  Forecast setExpiry(String name, boolean expires) {
    return ifLive(name, () -> change(live(name), () -> live(name).expires = expires));
  }

  Forecast protect(String name, List<String> writers) {
    return ifLive(name, () -> change(live(name), () -> live(name).writers = writers));
  }

  Forecast tag(String name, String tag) {
    return ifLive(
        name,
        () ->
            live(name).taggedIn.containsKey(tag)
                ? Forecast.refused(ALREADY_EXISTS)
                : new Forecast(
                    null, live(name).changedIn, () -> live(name).taggedIn.put(tag, ++step)));
  }

  Forecast deleteTag(String name, String tag) {
    return ifLive(
        name,
        () -> {
          Integer taggedIn = live(name).taggedIn.get(tag);
          return taggedIn == null
              ? Forecast.refused(NOT_FOUND)
              : new Forecast(
                  null,
                  Math.max(taggedIn, live(name).changedIn),
                  () -> live(name).taggedIn.remove(tag));
        });
  }

  private Branch live(String name) {
    return live.get(name);
  }

  private Forecast ifLive(String name, Supplier<Forecast> forecast) {
    return live.containsKey(name) ? forecast.get() : Forecast.refused(NOT_FOUND);
  }

  private Forecast change(Branch branch, Runnable effect) {
    return new Forecast(
        null,
        branch.changedIn,
        () -> {
          branch.changedIn = ++step;
          effect.run();
        });
  }
}
