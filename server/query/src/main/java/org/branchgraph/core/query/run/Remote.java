package org.branchgraph.core.query.run;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.query.plan.Fragment;
import org.branchgraph.core.query.plan.Route;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.QueryMemory;
import org.jspecify.annotations.Nullable;

/** Runs fragments where the entities of a transaction's snapshot are. */
public interface Remote {
  /** The answer for one range of hashes. */
  sealed interface Piece {}

  record Answered(FragmentResult findings) implements Piece {}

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
  @Nullable Iterator<Piece> scan(Scan scan, QueryMemory memory);

  /** Whether a scan's fragment may ask for degrees. */
  boolean hasDegrees();

  /**
   * A walk, and the fragment for the nodes that it reaches.
   *
   * @param targets if there are any, only these are wanted
   */
  record Walk(
      NodeValue start,
      Supplier<Set<NodeValue>> targets,
      Route route,
      Fragment fragment,
      Map<String, Object> parameters) {}

  /**
   * The answer to a walk.
   *
   * @param steps those of the paths to the nodes found, if the route needs them
   */
  record Walked(List<PathStep> steps, Iterator<FragmentResult> findings) {}

  /**
   * One link of a path.
   *
   * @param previous the step before it, counted from 1. The start is 0.
   */
  record PathStep(int previous, NodeValue end, String type, boolean incoming) {}

  /** Between the caller's own walk, and a table's answer to it. */
  interface Race {
    /** Whether an answer may yet come. Until then, the caller must keep its own results back. */
    boolean isOpen();

    /** Counts the caller's work, in links that it has read. It may wait for the answer. */
    void spend(int links);

    @Nullable Walked answer();
  }

  /** It costs nothing until enough has been spent. */
  Race race(Walk walk, QueryMemory memory);
}
