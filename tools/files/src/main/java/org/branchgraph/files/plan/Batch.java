package org.branchgraph.files.plan;

import com.google.common.collect.PeekingIterator;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.files.scratch.Fact;

/** The edits of one commit. */
public record Batch(List<Fact> facts, long bytes) {
  public static final int USUAL_EDITS = 2_000;
  private static final int USUAL_BYTES = 1 << 20;

  /** How many times the usual size it may have, to keep edits together. */
  static final int WEIGHT_MAX = 24;

  /** Takes the next from edits that are in the order of their places. */
  public static Batch next(PeekingIterator<Fact> edits) {
    List<Fact> facts = new ArrayList<>();
    long bytes = 0;
    do {
      bytes += edits.peek().body().byteSize();
      facts.add(edits.next());
    } while (edits.hasNext() && joins(edits.peek(), facts, bytes));
    return new Batch(facts, bytes);
  }

  /** How many of the usual size it counts as. */
  int weight() {
    return Math.clamp(Math.max(bytes / USUAL_BYTES, facts.size() / USUAL_EDITS), 1, WEIGHT_MAX);
  }

  /**
   * A reach's edits stay together, unless they are very many. So do those of a hub, whose links a
   * node of release 0.4.0 lists for each commit.
   */
  private static boolean joins(Fact next, List<Fact> facts, long bytes) {
    boolean samePlace = next.place() == facts.getLast().place();
    boolean sameReach = samePlace && !next.name().isEmpty();
    return facts.size() < (samePlace ? WEIGHT_MAX : 1) * USUAL_EDITS
        && bytes + next.body().byteSize() <= (sameReach ? WEIGHT_MAX : 1L) * USUAL_BYTES;
  }
}
