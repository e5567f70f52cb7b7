package org.branchgraph.core.image;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;

import java.util.Optional;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.view.BranchReader;

/** A stamp of an image's layer, with a fork that keeps the versions of that stamp from pruning. */
record ForkPoint(ImageSubject subject, Branch fork) {
  /** Empty if no live fork was made at the stamp. */
  static Optional<ForkPoint> at(CatalogView catalog, ImageSubject subject, long stamp) {
    return catalog
        .branches()
        .filter(fork -> fork.getParent() == subject.getLayer() && fork.getForkedAt() == stamp)
        .map(fork -> new ForkPoint(subject, fork))
        .filter(point -> point.holdsIn(catalog))
        .findFirst();
  }

  long stamp() {
    return fork.getForkedAt();
  }

  boolean holdsIn(CatalogView catalog) {
    Branch base = catalog.branch(subject.getLayer());
    Branch present = catalog.branch(fork.getId());
    return base != null
        && present != null
        && present.getCreatedIn() == fork.getCreatedIn()
        && present.getForkedAt() == stamp()
        && !BranchReader.mayBeErased(present, catalog)
        && !Quarantine.covers(base)
        && Placement.subjectOf(catalog, base, subject.getIncoming()).equals(subject);
  }

  /** For after a scan, which may have met pruned versions unless the fork has outlasted it. */
  void requireHeld(CatalogView refreshed) {
    if (!holdsIn(refreshed)) {
      throw EXPIRED.because("the fork that an image was read for is gone");
    }
  }
}
