package org.branchgraph.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.branchgraph.api.Glob;
import org.branchgraph.pump.Workers;
import org.jspecify.annotations.Nullable;

/** The rows of one query on many branches. It begins on a few of them ahead of its reader. */
final class BranchesQuery extends AbstractIterator<List<@Nullable Object>> {
  private static final int AT_ONCE = 16;
  private static final String NO_MEMORY = "other requests fill this node's memory";

  private record Begun(String branch, QueryResult result, Iterator<List<@Nullable Object>> rows) {}

  private final Query query;
  private final List<Branch> all;
  private final Map<String, LongSupplier> stamps = new LinkedHashMap<>();
  private final Deque<Branch> left;
  private final Deque<Begun> begun = new ArrayDeque<>();
  private int atOnce = AT_ONCE;
  private boolean cutShort;

  private BranchesQuery(List<Branch> branches, Query query) {
    this.query = query.readOnly();
    all = branches;
    left = new ArrayDeque<>(branches);
  }

  static List<Branch> select(List<Branch> all, List<String> globs, Map<String, String> where) {
    if (globs.isEmpty()) {
      throw new InvalidArgumentException("give at least one branch");
    }
    Set<Branch> found = new LinkedHashSet<>();
    for (String glob : globs) {
      List<Branch> matches = matching(glob, all);
      if (matches.isEmpty()) {
        throw new NotFoundException("no branch matches '" + glob + "'");
      }
      matches.stream().filter(branch -> Labels.include(branch, where)).forEach(found::add);
    }
    if (found.isEmpty()) {
      throw new NotFoundException("none of the branches has the labels " + where);
    }
    return List.copyOf(found);
  }

  static QueryResult run(List<Branch> branches, Query query) {
    Branch first = branches.get(0);
    QueryResult result =
        query.across && !query.request.hasScan()
            ? first.query(query.on(branches))
            : each(branches, query);
    return result.warningBy(change -> first.query(change.apply(query.warnings()).on(branches)));
  }

  private static QueryResult each(List<Branch> branches, Query query) {
    var rows = new BranchesQuery(branches, query);
    rows.beginMore();
    List<String> columns = new ArrayList<>(List.of("branch"));
    columns.addAll(rows.begun.getFirst().result().columns());
    return new QueryResult(
        columns,
        () -> 0,
        () -> new LinkedHashMap<>(Maps.transformValues(rows.stamps, LongSupplier::getAsLong)),
        rows,
        rows::close);
  }

  /** A branch whose name looks like a glob is meant alone. */
  static List<Branch> matching(String pattern, List<Branch> all) {
    var glob = new Glob(Values.text("a branch's name", pattern));
    List<Branch> found =
        all.stream()
            .filter(branch -> branch.name().equals(pattern) || branch.ref().equals(pattern))
            .toList();
    if (found.isEmpty()) {
      found = all.stream().filter(branch -> glob.matches(branch.name())).toList();
    }
    return found.stream().sorted(Comparator.comparing(Branch::name)).toList();
  }

  @Override
  protected @Nullable List<@Nullable Object> computeNext() {
    if (cutShort) {
      throw new InvalidArgumentException("the result has been closed");
    }
    while (begun.isEmpty() || !begun.getFirst().rows().hasNext()) {
      if (!begun.isEmpty()) {
        Begun ended = begun.remove();
        stamps.put(ended.branch(), ended.result().stamp);
      } else if (!left.isEmpty()) {
        beginMore();
      } else {
        if (query.request.hasScan()) {
          requireUnchanged();
        }
        return endOfData();
      }
    }
    List<@Nullable Object> row = new ArrayList<>();
    row.add(begun.getFirst().branch());
    row.addAll(begun.getFirst().rows().next());
    return Collections.unmodifiableList(row);
  }

  /**
   * Those that were read first may have gone since. A query across them ends with that check, and
   * unlike a listing it gets by in a cut.
   */
  private void requireUnchanged() {
    try (QueryResult nothing = all.get(0).query(query.readingNothing(all))) {
      nothing.forEach(row -> {});
    }
  }

  private void beginMore() {
    Futures.requireMayBlock();
    while (begun.isEmpty() && !left.isEmpty()) {
      Map<Branch, QueryResult> results = begin(left.stream().limit(atOnce).toList());
      for (QueryResult next; !left.isEmpty() && (next = results.remove(left.element())) != null; ) {
        begun.add(new Begun(left.remove().name(), next, next.iterator()));
      }
      results.values().forEach(QueryResult::close);
    }
  }

  /** Leaves out the branches that found no memory, if the others may have taken it. */
  private Map<Branch, QueryResult> begin(List<Branch> batch) {
    Map<Branch, QueryResult> results = new ConcurrentHashMap<>();
    try {
      Workers.threads(AT_ONCE).forEach(batch, branch -> results.put(branch, branch.query(query)));
    } catch (RuntimeException e) {
      boolean crowded =
          e instanceof UnavailableException && String.valueOf(e.getMessage()).contains(NO_MEMORY);
      if (!crowded || batch.size() == 1) {
        results.values().forEach(QueryResult::close);
        throw e;
      }
      atOnce = Math.max(1, batch.size() / 4);
    }
    return results;
  }

  private void close() {
    cutShort = !begun.isEmpty() || !left.isEmpty();
    begun.forEach(each -> each.result().close());
  }
}
