package org.branchgraph.files;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.branchgraph.api.Edit;
import org.branchgraph.client.AlreadyExistsException;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Entity;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Link;
import org.branchgraph.client.Query;
import org.branchgraph.client.QueryResult;
import org.branchgraph.client.Transaction;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Sorter;
import org.jspecify.annotations.Nullable;

/**
 * A branch while an import writes to it.
 *
 * <p>Until its links are there, an entity is unreachable, and an import may outlast the retention.
 * So one transaction stays open throughout: the collector waits for it.
 */
public final class Workspace implements Graph, AutoCloseable {
  private static final int PROPS_PER_SCAN = 10_000;

  private final Branch branch;
  private final long startStamp;
  private final LongFunction<Transaction> begin;
  private final Transaction guard;

  public Workspace(Branch branch) {
    this(
        branch,
        Retry.patiently(branch::latestStamp),
        stamp -> branch.transactionAfter(Isolation.WEAK, stamp));
  }

  private Workspace(Branch branch, long startStamp, LongFunction<Transaction> begin) {
    this.branch = branch;
    this.startStamp = startStamp;
    this.begin = begin;
    guard = Retry.patiently(() -> started(begin.apply(startStamp)));
  }

  private static Transaction started(Transaction transaction) {
    try {
      transaction.snapshot();
      return transaction;
    } catch (RuntimeException failure) {
      transaction.close();
      throw failure;
    }
  }

  static Workspace readingAt(Branch branch, long stamp) {
    return new Workspace(branch, stamp, branch::transactionAt);
  }

  /** Sees every acknowledged commit, and takes no lock. */
  public static <T> T readLatest(Branch branch, Function<Transaction, T> read) {
    return Retry.patiently(
        () -> {
          try (Transaction reader = branch.transactionAt(branch.latestStamp())) {
            return read.apply(reader);
          }
        });
  }

  /** Checks the facts against the branch as it is now, so many at a time. */
  public static boolean allHold(
      Branch branch, Sorter facts, int perRead, BiPredicate<Transaction, List<Fact>> check) {
    var hold = new AtomicBoolean(true);
    facts.forEachRange(
        range -> {
          if (!Iterators.all(
              Iterators.partition(range, perRead),
              some -> readLatest(branch, reader -> check.test(reader, some)))) {
            hold.set(false);
          }
        });
    return hold.get();
  }

  long startStamp() {
    return startStamp;
  }

  /**
   * Runs a function in a transaction that sees all that came before the import, and the import's
   * own commits. It rides out failing nodes, so the function must be safe to repeat.
   */
  public <T> T run(Function<Transaction, T> work) {
    return Retry.patiently(
        () -> {
          try (Transaction transaction = begin.apply(startStamp)) {
            T result = work.apply(transaction);
            transaction.commit();
            return result;
          }
        });
  }

  public void commit(List<Edit> edits) {
    ifAny(edits, transaction -> edits.forEach(transaction::edit));
  }

  boolean hasTag(String name) {
    return run(_ -> branch.tags().containsKey(name));
  }

  void tag(String name) {
    try {
      run(_ -> branch.tag(name));
    } catch (AlreadyExistsException e) {
      // An earlier try or run made it.
    }
  }

  @Override
  public Map<String, Entity> entities(List<String> ids) {
    List<Optional<Entity>> found = ids.isEmpty() ? List.of() : run(tx -> tx.getMany(ids, false));
    return Maps.uniqueIndex(found.stream().flatMap(Optional::stream).iterator(), Entity::id);
  }

  @Override
  public void linksFrom(List<String> ids, Consumer<Link> links) {
    ifAny(ids, transaction -> transaction.forEach(ids, _ -> {}, links));
  }

  @Override
  public void linksTo(List<String> ids, Consumer<Link> links) {
    ifAny(ids, transaction -> ids.forEach(id -> transaction.linksTo(id).forEach(links)));
  }

  @Override
  public void scan(@Nullable String type, Predicate<Entity> goOn) {
    run(transaction -> transaction.scan(type).allMatch(goOn));
  }

  @Override
  public boolean ownProps(List<String> props, BiConsumer<String, List<String>> entities) {
    try {
      return branch.info().getParentId() != 0
          && Lists.partition(props, PROPS_PER_SCAN).stream()
              .allMatch(some -> Retry.patiently(() -> scanOwn(some, entities)));
    } catch (InvalidArgumentException cannotTell) {
      return false;
    }
  }

  private boolean scanOwn(List<String> props, BiConsumer<String, List<String>> entities) {
    try (QueryResult rows = branch.query(Query.scan(null, props, false).at(startStamp))) {
      for (List<@Nullable Object> row : rows) {
        entities.accept(
            String.valueOf(row.getFirst()),
            IntStream.range(0, props.size())
                .filter(i -> row.get(i + 1) != null)
                .mapToObj(props::get)
                .toList());
      }
      return true;
    }
  }

  private void ifAny(List<?> subjects, Consumer<Transaction> work) {
    if (!subjects.isEmpty()) {
      run(
          transaction -> {
            work.accept(transaction);
            return true;
          });
    }
  }

  @Override
  public void close() {
    guard.close();
  }
}
