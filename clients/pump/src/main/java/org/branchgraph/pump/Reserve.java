package org.branchgraph.pump;

import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.branchgraph.api.CutRequest.Piece;
import org.branchgraph.api.Run;
import org.jspecify.annotations.Nullable;

/**
 * The runs of new mirrors that get their places last, on whichever of the partner's nodes is free.
 * If all were dealt out evenly, the slowest copyset would decide when a sync ends.
 */
final class Reserve {
  /** One in so many is held back. More would help only a copyset that is over a third slower. */
  private static final int SHARE = 3;

  /** With fewer for each node, the calls that place them cost more than they can gain. */
  private static final int RUNS_PER_NODE_MIN = 12;

  /** A few runs go through their steps together, so it takes several such to keep a node busy. */
  private static final int WORKERS_PER_TAKER = 14;

  private static final int TAKEN_MIN = 6;

  /** The pieces that are not held back, where they will lie, and the reserve. */
  record Division(List<Piece> placed, Places places, Reserve reserve) {}

  private final int nodes;

  // Guarded by this. The pieces of each run.
  private final Queue<List<Piece>> left;

  private Reserve(List<Piece> pieces, int nodes) {
    this.nodes = nodes;
    left = new ArrayDeque<>(Multimaps.asMap(Multimaps.index(pieces, Piece::getRun)).values());
  }

  /** Has the partner place all pieces but those of the reserve. */
  static Division divide(List<Piece> pieces, @Nullable Partner partner, Workers workers) {
    List<Run> runs = runsOf(pieces);
    int held = runs.size() / SHARE;
    if (partner == null || pieces.size() < 2) {
      return whole(pieces, Places.UNKNOWN);
    } else if (held < 2 * RUNS_PER_NODE_MIN) {
      return whole(pieces, partner.places(runs));
    }
    List<Run> last = runs.subList(runs.size() - held, runs.size());
    Places places =
        partner.places(runs.subList(0, runs.size() - held)).and(partner.knownPlaces(last));
    Map<Boolean, List<Piece>> byDecided =
        pieces.stream().collect(partitioningBy(piece -> places.isDecided(piece.getRun())));
    List<Piece> placed = Objects.requireNonNull(byDecided.get(true));
    List<Piece> open = Objects.requireNonNull(byDecided.get(false));
    int nodes = places.countNodes(placed);
    // If nodes had to wait for workers, the first would take it all.
    if (nodes < 2 || nodes > workers.count() || open.size() < RUNS_PER_NODE_MIN * nodes) {
      return whole(pieces, places.and(partner.places(runsOf(open))));
    }
    return new Division(placed, places, new Reserve(open, nodes));
  }

  private static Division whole(List<Piece> pieces, Places places) {
    return new Division(pieces, places, new Reserve(List.of(), 1));
  }

  static List<Run> runsOf(List<Piece> pieces) {
    return Lists.transform(pieces, Piece::getRun).stream().distinct().toList();
  }

  /** How many tasks of a node should take from it side by side. */
  synchronized int takersAt(Destination node) {
    return left.isEmpty() ? 0 : 1 + (node.workers.count() - 1) / WORKERS_PER_TAKER;
  }

  /** The pieces of some runs: the fewer, the nearer the end. Empty once all are taken. */
  synchronized List<Piece> take(Destination node) {
    int runs = Math.max(TAKEN_MIN, left.size() / Math.max(1, 2 * nodes * takersAt(node)));
    List<Piece> taken = new ArrayList<>();
    for (int i = 0; i < runs && !left.isEmpty(); i++) {
      taken.addAll(left.remove());
    }
    return taken;
  }
}
