package org.branchgraph.core.merge.base;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.RevivedMirrors;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.GlobalBranch;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;

/**
 * The sides of a merge that stand on a snapshot from which a revival may have taken records. Such a
 * side lacks them until it merges a snapshot of that branch from after the damage, and has not
 * deleted them.
 */
final class DamagedSides {
  private final CatalogView catalog;
  private final Descents descents;
  private final Map<GlobalBranch, Long> offered;
  private final Map<GlobalBranch, Long> held;
  private final Optional<Layer> ofSource;
  private final Optional<Layer> ofTarget;

  DamagedSides(
      CatalogView catalog,
      View source,
      Map<GlobalBranch, Long> offered,
      View target,
      Map<GlobalBranch, Long> held) {
    this.catalog = catalog;
    this.offered = offered;
    this.held = held;
    descents = new Descents(catalog);
    ofSource = damageIn(source, offered);
    ofTarget = damageIn(target, held);
  }

  List<Layer> layers() {
    return Stream.concat(ofSource.stream(), ofTarget.stream()).toList();
  }

  /** Refuses a merge after which the target's stamps would not tell whether it has the records. */
  void requireTraceable(String wayOut) {
    boolean spreads =
        ofSource.filter(layer -> !isPast(held, layer) || isPast(offered, layer)).isPresent();
    boolean mends =
        ofTarget
            .filter(layer -> reached(offered, layer) >= layer.stamp())
            .filter(layer -> !isPastTheDamage(offered, layer) || isPast(held, layer))
            .isPresent();
    if ((spreads || mends) && !ofSource.map(this::name).equals(ofTarget.map(this::name))) {
      throw EXPIRED.because(
          "the %s stands on a mirror that may have lost records in a revival; sync that mirror again and merge it into the %1$s first%s"
              .formatted(spreads ? "source" : "target", wayOut));
    }
  }

  /** The uppermost snapshot includes those below it. */
  private Optional<Layer> damageIn(View side, Map<GlobalBranch, Long> holds) {
    return side.layers().stream()
        .filter(
            layer -> RevivedMirrors.isDamaged(Snapshots.branch(catalog, layer.id()), layer.stamp()))
        .findFirst()
        .filter(layer -> !isPastTheDamage(holds, layer));
  }

  private boolean isPast(Map<GlobalBranch, Long> holds, Layer layer) {
    return reached(holds, layer) > layer.stamp();
  }

  /** A merge from before the revival brought only what had changed since the layer's stamp. */
  private boolean isPastTheDamage(Map<GlobalBranch, Long> holds, Layer layer) {
    return reached(holds, layer)
        > RevivedMirrors.damagedUntil(Snapshots.branch(catalog, layer.id()), layer.stamp());
  }

  private long reached(Map<GlobalBranch, Long> holds, Layer layer) {
    return holds.getOrDefault(GlobalBranch.of(name(layer)), 0L);
  }

  private GlobalSnapshot name(Layer layer) {
    return descents.name(layer.id(), layer.stamp());
  }
}
