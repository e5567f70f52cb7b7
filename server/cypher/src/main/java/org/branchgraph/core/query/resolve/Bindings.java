package org.branchgraph.core.query.resolve;

import java.util.Map;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.error.QueryError;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/**
 * The variable that each spelling stands for at one place. Immutable.
 *
 * @param grouped those that a grouping has dropped, and that only its keys can still mention
 * @param reservesGrouped whether a pattern may not declare such a spelling anew
 */
record Bindings(
    PMap<String, String> visible, PMap<String, String> grouped, boolean reservesGrouped) {
  static final Bindings NONE = new Bindings(HashTreePMap.empty(), HashTreePMap.empty(), false);

  String variable(String spelling, Position at) {
    String name = visible.containsKey(spelling) ? visible.get(spelling) : grouped.get(spelling);
    if (name == null) {
      throw at.error("the variable " + QueryError.quote(spelling) + " is not defined here");
    }
    return name;
  }

  Bindings with(String spelling, String name) {
    return new Bindings(visible.plus(spelling, name), grouped, reservesGrouped);
  }

  Bindings with(Map<String, String> others) {
    return new Bindings(visible.plusAll(others), grouped, reservesGrouped);
  }

  /** Within a projection that groups, where only these variables have a value. */
  Bindings afterGrouping(Bindings kept, boolean reserving) {
    return new Bindings(kept.visible, grouped.plusAll(visible), reserving || reservesGrouped);
  }
}
