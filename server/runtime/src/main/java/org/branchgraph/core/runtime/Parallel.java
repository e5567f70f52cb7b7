package org.branchgraph.core.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Works through a list with a bounded number of fibers. */
public final class Parallel<T, R> {
  private final List<T> items;
  private final Function<T, R> work;
  private final List<Promise<R>> results = new ArrayList<>();
  private @Nullable Failure failure;

  private Parallel(List<T> items, Function<T, R> work) {
    this.items = items;
    this.work = work;
  }

  /**
   * Returns the results in the items' order. After a failure no further item is begun, and it is
   * thrown once those under way have ended.
   */
  public static <T, R> List<R> map(Lane lane, List<T> items, int atOnce, Function<T, R> work) {
    Parallel<T, R> run = new Parallel<>(items, work);
    List<Promise<Done>> fibers = new ArrayList<>();
    for (int i = 0; i < Math.min(atOnce, items.size()); i++) {
      fibers.add(lane.start(() -> run.takeItems(lane)));
    }
    Promise.awaitAll(fibers);
    return Promise.awaitAll(run.results);
  }

  public static <T> void forEach(Lane lane, List<T> items, int atOnce, Consumer<T> work) {
    map(
        lane,
        items,
        atOnce,
        item -> {
          work.accept(item);
          return Done.DONE;
        });
  }

  /**
   * Works on all items at once, each on an account of its own, and returns the first results, up to
   * an item that fails for now. None waits for memory, since those that are done would hold theirs
   * meanwhile.
   */
  public static <T, R> List<R> mapWhatFits(
      HeapBudget heap, List<T> items, Deadline deadline, BiFunction<T, Deadline, R> work) {
    List<Account> accounts = new ArrayList<>();
    List<Promise<R>> results = new ArrayList<>();
    for (T item : items) {
      accounts.add(heap.openForExtras());
      Deadline paid = deadline.chargedTo(accounts.getLast());
      results.add(deadline.lane().spawn(() -> work.apply(item, paid)));
    }
    results.forEach(Promise::settle);
    accounts.forEach(Account::close);
    return results.stream()
        .takeWhile(each -> !(each.failure() instanceof Failure failure && failure.isTransient()))
        .map(Promise::await)
        .toList();
  }

  private void takeItems(Lane lane) {
    while (failure == null && results.size() < items.size()) {
      T item = items.get(results.size());
      Promise<R> result = new Promise<>();
      results.add(result);
      result.follow(lane.spawn(() -> work.apply(item)));
      Failure failed = result.settle();
      failure = failure == null ? failed : failure;
    }
  }
}
