package org.branchgraph.core.query.run;

import java.util.Iterator;
import java.util.function.Function;
import org.branchgraph.api.CellBatch;
import org.branchgraph.api.PropScan;
import org.branchgraph.core.query.function.Environment;
import org.branchgraph.core.query.graph.EditedGraph;
import org.jspecify.annotations.Nullable;

/** The branches of a query that reads many. */
public interface Branches {
  /** One of them, at its snapshot. */
  interface Member {
    String name();

    EditedGraph graph();

    Environment environment();

    Remote remote();

    /** Null unless the type is common, and the branch has no more than about so many entities. */
    @Nullable Iterator<CellBatch> columns(PropScan scan, long entitiesMax);
  }

  int count();

  /**
   * The items of each branch in turn, none of them null. It begins on a few branches at once.
   *
   * @param ahead how many items of a branch may be made before its turn
   */
  <T> Iterator<T> each(int ahead, Function<Member, Iterator<T>> items);
}
