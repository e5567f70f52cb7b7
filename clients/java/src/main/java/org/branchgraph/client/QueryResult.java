package org.branchgraph.client;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a query. Its rows are fetched as they are consumed, and can be read once. A row has
 * a value for each column: null, what a prop can hold, an {@link Entity} without content, a {@link
 * Link}, a {@link GraphPath}, or a list or map of those. Use it from one thread at a time.
 */
public final class QueryResult implements AutoCloseable, Iterable<List<@Nullable Object>> {
  private final List<String> columns;
  final LongSupplier stamp;
  private final Iterator<List<@Nullable Object>> rows;
  private final Runnable closing;
  private final Supplier<Map<String, Long>> stamps;
  private @Nullable Function<UnaryOperator<Query>, QueryResult> warner;
  private @Nullable List<String> warnings;
  private boolean taken;

  QueryResult(
      List<String> columns,
      LongSupplier stamp,
      Supplier<Map<String, Long>> stamps,
      Iterator<List<@Nullable Object>> rows,
      Runnable closing) {
    this.columns = List.copyOf(columns);
    this.stamp = stamp;
    this.stamps = stamps;
    this.rows = rows;
    this.closing = closing;
  }

  public List<String> columns() {
    return columns;
  }

  /**
   * Of a lone query's commit, or else of its snapshot, which can throw as {@link
   * Transaction#snapshot} does. It is 0 if it read many branches.
   */
  public long stamp() {
    return stamp.getAsLong();
  }

  /** If it read many branches: once its last row has been read, the snapshot of each by name. */
  public Map<String, Long> stamps() {
    return stamps.get();
  }

  /**
   * One for each label, link type or prop that the query reads, and no branch of it has. They are
   * looked for when first asked, which for a missing name reads the whole branch.
   */
  public List<String> warnings() {
    if (warnings == null) {
      warnings = warner == null ? List.of() : texts(warner.apply(UnaryOperator.identity()));
    }
    return warnings;
  }

  /** As {@link #warnings()}, but none if they cannot be told in about this time. */
  public List<String> warningsWithin(Duration patience) {
    if (warnings != null || warner == null) {
      return warnings();
    }
    // A node ends a page after a quarter of its timeout.
    try (QueryResult first = warner.apply(query -> query.timeout(patience.multipliedBy(4)))) {
      return first.rows instanceof QueryCursor cursor && cursor.isFetched()
          ? texts(first)
          : List.of();
    } catch (BranchgraphException untold) {
      return List.of();
    }
  }

  private static List<String> texts(QueryResult result) {
    return result.rows().map(row -> String.valueOf(row.get(0))).toList();
  }

  /**
   * @param asking runs the query for the warnings, with a change
   */
  QueryResult warningBy(Function<UnaryOperator<Query>, QueryResult> asking) {
    warner = asking;
    return this;
  }

  @Override
  public Iterator<List<@Nullable Object>> iterator() {
    if (taken) {
      throw new InvalidArgumentException("a result can be read only once; keep its rows");
    }
    taken = true;
    return rows;
  }

  public Stream<List<@Nullable Object>> rows() {
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(iterator(), Spliterator.ORDERED), false)
        .onClose(this::close);
  }

  /** Lets the node drop the rows that have not been fetched. Needless once all have been read. */
  @Override
  public void close() {
    closing.run();
  }
}
