package org.branchgraph.core.query.push;

import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/** The items of a decoded list, taken one after another. */
final class ItemReader {
  private final Iterator<?> items;

  ItemReader(Object list) {
    items = ((List<?>) list).iterator();
  }

  Object next() {
    return items.next();
  }

  String text() {
    return (String) next();
  }

  boolean flag() {
    return (Boolean) next();
  }

  <T> List<T> list(Function<Object, T> decode) {
    return ((List<?>) next()).stream().map(decode).toList();
  }
}
