package org.branchgraph.core.image;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;

import com.google.common.base.Ascii;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Quarantine;
import org.branchgraph.core.catalog.RevivalLog;
import org.branchgraph.core.view.BranchReader;
import org.jspecify.annotations.Nullable;

/** What the catalog says of the layers that have images. */
final class ImagedLayers {
  private ImagedLayers() {}

  /** Null if the branch can have no image. A mirror's versions arrive long after their stamps. */
  static @Nullable ImageSubject of(CatalogView catalog, int layer, ImageKind kind) {
    Branch base = catalog.branch(layer);
    if (base == null || base.getParent() != 0 || base.getMirror() || Quarantine.covers(base)) {
      return null;
    }
    return ImageSubject.newBuilder()
        .setLayer(layer)
        .setCreatedIn(base.getCreatedIn())
        .addAllRevivals(RevivalLog.ids(catalog))
        .setKind(kind)
        .build();
  }

  static boolean isCurrent(CatalogView catalog, ImageSubject subject) {
    return subject.equals(of(catalog, subject.getLayer(), subject.getKind()));
  }

  /** Tells the stamps of which the shards have every version, and have pruned none so far. */
  static LongPredicate keptStamps(CatalogView catalog, ImageSubject subject) {
    Branch base = catalog.branch(subject.getLayer());
    if (base == null || !isCurrent(catalog, subject)) {
      return stamp -> false;
    }
    Set<Long> forkPoints =
        catalog
            .branches()
            .filter(fork -> fork.getParent() == base.getId())
            .filter(fork -> !BranchReader.mayBeErased(fork, catalog))
            .map(Branch::getForkedAt)
            .collect(Collectors.toSet());
    long retainedFrom =
        BranchReader.mayBeErased(base, catalog) ? Long.MAX_VALUE : catalog.horizon();
    return stamp ->
        stamp >= base.getSettledAt() && (stamp >= retainedFrom || forkPoints.contains(stamp));
  }

  /** For after a scan, which may have met pruned versions unless its stamps have outlasted it. */
  static void requireKept(CatalogView refreshed, ImageSubject subject, long... stamps) {
    if (!LongStream.of(stamps).allMatch(keptStamps(refreshed, subject))) {
      throw EXPIRED.because("the stamp that an image was read at is no longer kept");
    }
  }

  /** For the log. */
  static String describe(CatalogView catalog, ImageSubject subject) {
    Branch base = catalog.branch(subject.getLayer());
    return "the image of the %s%s of '%s'"
        .formatted(
            Ascii.toLowerCase(subject.getKind().name()),
            subject.getKind() == ImageKind.ENTITIES ? "" : " links",
            base == null ? subject.getLayer() : base.getName());
  }
}
