package org.branchgraph.core.query.function;

import java.util.List;
import org.branchgraph.core.query.value.Elements;
import org.branchgraph.core.query.value.Meter;

/** The arguments of one call, whose kinds have been checked. */
public record Arguments(List<Object> all, Environment environment) {
  Object get(int index) {
    return all.get(index);
  }

  boolean has(int index) {
    return index < all.size();
  }

  long integer(int index) {
    return (Long) get(index);
  }

  double real(int index) {
    return ((Number) get(index)).doubleValue();
  }

  /** Counts as a pass over it. */
  String text(int index) {
    String text = (String) get(index);
    meter().pass(text.length());
    return text;
  }

  List<?> list(int index) {
    return (List<?>) get(index);
  }

  Meter meter() {
    return environment.meter();
  }

  Elements graph() {
    return environment.graph();
  }
}
