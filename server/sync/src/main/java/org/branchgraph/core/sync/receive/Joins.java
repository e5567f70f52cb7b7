package org.branchgraph.core.sync.receive;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.branchgraph.api.Descent;
import org.branchgraph.api.Origins;
import org.branchgraph.api.Run;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.sync.lineage.Copies;
import org.branchgraph.core.sync.lineage.RunVerdict;
import org.branchgraph.core.sync.lineage.Runs;

/**
 * Makes one layer of a branch whose snapshots lie in backups that do not go on from each other.
 * Each is loaded as a part, and the layer is synced from the parts in the order of its stamps.
 */
final class Joins {
  /** A run whose stops the part has. */
  record Step(Run run, Copies.Held part) {}

  private Joins() {}

  /** Empty once the join is published, and if its base or a part is missing. */
  static Optional<Step> next(CatalogView catalog, String origin, Run join) {
    List<Copies.Held> parts = Copies.bases(catalog, Origins.partsOf(origin), join.getBranch());
    for (Run rest = join; rest.getStopsCount() > 0; ) {
      Step step = longestStep(rest, parts).orElse(null);
      if (step == null) {
        break;
      }
      RunVerdict verdict = RunVerdict.on(catalog, origin, step.run());
      if (verdict instanceof RunVerdict.Found || verdict instanceof RunVerdict.Extend) {
        return Optional.of(step);
      }
      rest =
          join.toBuilder()
              .setBase(join.getBranch())
              .setBaseStamp(Runs.stamp(step.run()))
              .clearStops()
              .addAllStops(rest.getStopsList().stream().skip(step.run().getStopsCount()).toList())
              .build();
    }
    return Optional.empty();
  }

  private static Optional<Step> longestStep(Run rest, List<Copies.Held> parts) {
    return parts.stream()
        .filter(part -> part.has(rest.getStops(0)))
        .map(part -> new Step(start(rest, part), part))
        .max(Comparator.comparingInt(step -> step.run().getStopsCount()));
  }

  /** As much of the run as the part has, with what that knows of its source. */
  private static Run start(Run rest, Copies.Held part) {
    Branch told = part.branch();
    Run.Builder run =
        rest.toBuilder()
            .clearStops()
            .addAllStops(rest.getStopsList().stream().takeWhile(part::has).toList())
            .setImportsKeptFrom(told.getImportsKeptFrom())
            .clearDescent();
    Runs.handOn(told, run);
    if (told.hasDescent()) {
      Descent.Builder descent = told.getDescent().toBuilder().clearRemainsKeptAfter();
      descent.clearAncestors().addAllAncestors(rest.getDescent().getAncestorsList());
      descent.clearTimelineOf().putAllTimelineOf(rest.getDescent().getTimelineOfMap());
      descent.clearPlannedAt().putAllPlannedAt(rest.getDescent().getPlannedAtMap());
      // What is missing from the part may then have been collected, and its remains pruned.
      if (Runs.continues(rest) && told.getDescent().getRemainsKeptAfter() > rest.getBaseStamp()) {
        descent.setRemainsSince(Math.max(descent.getRemainsSince(), rest.getStops(0)));
      }
      run.setDescent(descent);
    }
    return run.build();
  }
}
