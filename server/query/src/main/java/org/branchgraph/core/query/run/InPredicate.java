package org.branchgraph.core.query.run;

import static org.branchgraph.core.query.value.Null.NULL;

import java.lang.ref.WeakReference;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.branchgraph.core.query.value.IntegerRange;
import org.branchgraph.core.query.value.Key;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.QueryMemory;

/** One {@code IN} of a query. A long list that it is given again and again gets a hash table. */
final class InPredicate {
  private static final int ITEMS_MIN = 32;

  /** Together they cost about as much as building the table. */
  private static final int SEARCHES_BEFORE_TABLE = 16;

  private final Function<List<Object>, Object> search;
  private final Meter meter;
  private final QueryMemory memory;

  /** Weak, since nothing pays for the list once its row is gone. */
  private WeakReference<List<?>> lastList = new WeakReference<>(List.of());

  private int searches;
  private Set<Key> table = Set.of();

  /**
   * @param search compares the item with each of the list's
   */
  InPredicate(Function<List<Object>, Object> search, Meter meter) {
    this.search = search;
    this.meter = meter;
    memory = meter.memory().part();
  }

  /** Takes the item and the list. */
  Object test(List<Object> operands) {
    Object item = operands.get(0);
    if (equalsLikeAKey(item) && operands.get(1) instanceof List<?> list && hasTable(list)) {
      boolean found = table.contains(new Key(item, meter));
      return !found && table.contains(new Key(NULL, meter)) ? NULL : found;
    }
    return search.apply(operands);
  }

  /** A key takes null and NaN to equal themselves, also inside a list or map. */
  private static boolean equalsLikeAKey(Object item) {
    return !(item == NULL
        || item instanceof List
        || item instanceof Map
        || item.equals(Double.NaN));
  }

  private boolean hasTable(List<?> list) {
    if (list.size() < ITEMS_MIN || list instanceof IntegerRange) {
      return false;
    } else if (!lastList.refersTo(list)) {
      lastList = new WeakReference<>(list);
      searches = 0;
      table = Set.of();
      memory.clear();
    } else if (table.isEmpty() && ++searches >= SEARCHES_BEFORE_TABLE) {
      memory.add(Key.BYTES * (long) list.size() + meter.weigh(list));
      Set<Key> keys = new HashSet<>();
      list.forEach(each -> keys.add(new Key(each, meter)));
      table = keys;
    }
    return !table.isEmpty();
  }
}
