package org.branchgraph.core.collector.mark;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Sets;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Chooses a mark's workers.
 *
 * @param bytesEach the most that a worker may hold
 * @param candidates asks which nodes answer, and returns the best first
 */
public record Staffing(String self, long bytesEach, Supplier<List<String>> candidates) {
  /** A share of this size takes about half a second of a core. */
  private static final long QUICK_BYTES = 16 << 20;

  /** Messages grow with the square of the workers, so more are taken only for their memory. */
  private static final int WORKERS_FOR_SPEED_MAX = 24;

  private static final int SHARES_PER_BUDGET = 4;

  /** Fewer gain less than their messages cost. */
  private static final int WORKERS_FOR_SPEED_MIN = 8;

  private static final int NODES_PER_SPARE = 16;

  /**
   * @param bytesAlone what the mark would take on one worker
   * @param bytesShared and on several, in all
   */
  List<String> choose(long bytesAlone, long bytesShared) {
    long forSpeed = Math.min(bytesShared / QUICK_BYTES, WORKERS_FOR_SPEED_MAX);
    if (needed(bytesAlone) <= 1 && forSpeed < WORKERS_FOR_SPEED_MIN) {
      return List.of(self);
    }
    List<String> nodes = candidates.get();
    int withSpares = nodes.size() - Math.ceilDiv(nodes.size(), NODES_PER_SPARE);
    if (nodes.isEmpty() || (needed(bytesAlone) <= 1 && withSpares < WORKERS_FOR_SPEED_MIN)) {
      return List.of(self);
    }
    int most = Math.clamp(needed(bytesShared), withSpares, nodes.size());
    long wanted = Math.max(forSpeed, Math.ceilDiv(SHARES_PER_BUDGET * bytesShared, bytesEach));
    return nodes.subList(0, (int) Math.min(wanted, most));
  }

  /** The last tenth is for the estimate's error. */
  private long needed(long bytes) {
    return Math.ceilDiv(10 * bytes, 9 * bytesEach);
  }

  List<String> moreThan(int workers) {
    long bytes = workers * bytesEach * 3 / 2;
    List<String> more = choose(bytes, bytes);
    if (more.size() <= workers) {
      throw INVALID_ARGUMENT.because(
          "the graph's links do not fit in the memory of the %s nodes that answer; %s"
              .formatted(more.size(), "add nodes, or give them larger heaps"));
    }
    return more;
  }

  /** Gives the shares of those that do not answer to other nodes. Empty if there are too few. */
  List<String> replaceSilent(List<String> workers) {
    Set<String> answering = new LinkedHashSet<>(candidates.get());
    Iterator<String> spares = Sets.difference(answering, Set.copyOf(workers)).iterator();
    return answering.size() < workers.size()
        ? List.of()
        : workers.stream().map(node -> answering.contains(node) ? node : spares.next()).toList();
  }
}
