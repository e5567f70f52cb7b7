package org.branchgraph.core.query.run;

import org.branchgraph.core.query.plan.Fragment;
import java.util.Iterator;
import java.util.Map;
import org.branchgraph.core.query.value.Memory;
import org.jspecify.annotations.Nullable;
import org.branchgraph.core.graph.Span;
/** Runs fragments where the entities of a transaction's snapshot are. */
public interface Remote {
  /** The answer for one range of hashes. */
  sealed interface Piece {}

  record Answered(Findings findings) implements Piece {}

  /** The caller has to scan these entities itself. */
  record Declined(Span span) implements Piece {}

  /**
   * A scan.
   *
   * @param type one that the conditions ask for
   * @param onlyIfFew whether to decline a range of which it would return many nodes
   * @param stopsEarly whether the caller may want only the first pieces
   */
  record Scan(
      Fragment fragment,
      Map<String, Object> parameters,
      @Nullable String type,
      boolean onlyIfFew,
      boolean stopsEarly) {}

  /**
   * Pieces that cover each entity once, in the order of hashes. Null if an ordinary scan is better.
   *
   * @param memory pays for what is needed until the listing ends
   */
  @Nullable Iterator<Piece> scan(Scan scan, Memory memory);
}
