package org.branchgraph.pump;

import com.google.common.collect.Multimaps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.branchgraph.api.CutRequest.Piece;
import org.branchgraph.api.Run;
import org.branchgraph.api.RunPlace;

/** Which of a partner's nodes will store some runs. It need not be right, or know them all. */
record Places(Map<Run, RunPlace> byRun) {
  static final Places UNKNOWN = new Places(Map.of());

  /** A lane works on four calls, and the others are being cut or are on their way. */
  private static final int CALLS_PER_LANE = 8;

  private static final int CALLS_PER_NODE_MIN = 16;

  Places and(Places others) {
    Map<Run, RunPlace> all = new HashMap<>(byRun);
    all.putAll(others.byRun);
    return new Places(all);
  }

  boolean isDecided(Run run) {
    return byRun.getOrDefault(run, RunPlace.getDefaultInstance()).getPartsCount() > 0;
  }

  int countNodes(List<Piece> pieces) {
    return (int) pieces.stream().map(this::nodeOf).distinct().count();
  }

  /** Divides the items and the workers by destination, and runs the task for all side by side. */
  <T> void forEach(
      Workers workers,
      List<T> items,
      Function<T, Piece> pieceOf,
      BiConsumer<Destination, List<T>> task) {
    var byNode = Multimaps.asMap(Multimaps.index(items, item -> nodeOf(pieceOf.apply(item))));
    int atOnce = Math.min(byNode.size(), workers.count());
    AtomicReference<RuntimeException> failure = new AtomicReference<>();
    workers.forEach(
        List.copyOf(byNode.entrySet()),
        each -> {
          RunPlace.Part node = each.getKey();
          int most =
              node.getNode().isEmpty()
                  ? workers.count()
                  : Math.max(CALLS_PER_NODE_MIN, CALLS_PER_LANE * node.getLanes());
          var to = new Destination(workers.shareOf(atOnce, most), node.getNode(), failure);
          to.runOrFailJob(() -> task.accept(to, each.getValue()));
        });
  }

  private RunPlace.Part nodeOf(Piece piece) {
    long hash = Slices.hash(piece.getRange().getFrom());
    RunPlace.Part found = RunPlace.Part.getDefaultInstance();
    for (RunPlace.Part part :
        byRun.getOrDefault(piece.getRun(), RunPlace.getDefaultInstance()).getPartsList()) {
      found = Integer.toUnsignedLong(part.getFirstHash()) <= hash ? part : found;
    }
    return found.toBuilder().clearFirstHash().build();
  }
}
