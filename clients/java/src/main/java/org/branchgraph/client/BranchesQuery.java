package org.branchgraph.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.branchgraph.api.Glob;
import org.branchgraph.pump.Workers;
import org.jspecify.annotations.Nullable;

/** The rows of one query on many branches. It begins on a few of them ahead of its reader. */
final class BranchesQuery extends AbstractIterator<List<@Nullable Object>> {
  private static final int AT_ONCE = 16;

  private record Begun(String branch, QueryResult result, Iterator<List<@Nullable Object>> rows) {}

  private final Query query;
  private final Iterator<List<Branch>> batches;
  private final Deque<Begun> begun = new ArrayDeque<>();
  private boolean cutShort;

  private BranchesQuery(List<Branch> branches, Query query) {
    this.query = query.readOnly();
    batches = Iterators.partition(branches.iterator(), AT_ONCE);
  }

  static QueryResult run(List<Branch> all, List<String> globs, Query query) {
    if (globs.isEmpty()) {
      throw new InvalidArgumentException("give at least one branch");
    }
    var rows =
        new BranchesQuery(
            globs.stream().flatMap(glob -> matching(glob, all).stream()).distinct().toList(),
            query);
    rows.beginMore();
    List<String> columns = new ArrayList<>(List.of("branch"));
    columns.addAll(rows.begun.getFirst().result().columns());
    return new QueryResult(columns, 0, rows, rows::close);
  }

  /** A branch whose name looks like a glob is meant alone. */
  private static List<Branch> matching(String pattern, List<Branch> all) {
    var glob = new Glob(Values.text("a branch's name", pattern));
    List<Branch> found =
        all.stream()
            .filter(branch -> branch.name().equals(pattern) || branch.ref().equals(pattern))
            .toList();
    if (found.isEmpty()) {
      found = all.stream().filter(branch -> glob.matches(branch.name())).toList();
    }
    if (found.isEmpty()) {
      throw new NotFoundException("no branch matches '" + pattern + "'");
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
        begun.remove();
      } else if (batches.hasNext()) {
        beginMore();
      } else {
        return endOfData();
      }
    }
    List<@Nullable Object> row = new ArrayList<>();
    row.add(begun.getFirst().branch());
    row.addAll(begun.getFirst().rows().next());
    return Collections.unmodifiableList(row);
  }

  private void beginMore() {
    List<Branch> batch = batches.next();
    Map<Branch, QueryResult> results = new ConcurrentHashMap<>();
    try {
      Workers.threads(AT_ONCE).forEach(batch, branch -> results.put(branch, branch.query(query)));
    } catch (RuntimeException e) {
      results.values().forEach(QueryResult::close);
      throw e;
    }
    for (Branch branch : batch) {
      QueryResult result = Objects.requireNonNull(results.get(branch));
      begun.add(new Begun(branch.name(), result, result.iterator()));
    }
  }

  private void close() {
    cutShort = !begun.isEmpty() || batches.hasNext();
    begun.forEach(each -> each.result().close());
  }
}
