package org.branchgraph.core.catalog;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stamps of a copy, or of the copy that a restore has made a branch of. */
public final class PublishedStamps {
  private PublishedStamps() {}

  public static List<Published> of(Branch branch) {
    return branch.getMirror() ? branch.getPublishedList() : branch.getCopiedList();
  }

  /**
   * The stamp of the last snapshot up to this one that the mirror was sent; 0 if it may be gone.
   */
  public static long lastUpTo(CatalogView catalog, Branch mirror, long stamp) {
    Published next = null;
    for (Published each : mirror.getPublishedList().reversed()) {
      if (each.getStamp() <= stamp) {
        // A snapshot leaves the list only once the horizon has passed the arrival of a later one.
        boolean certain =
            next == null
                || next.getSettledAt() >= catalog.horizon()
                || stamp == each.getStamp()
                || stamp < each.getFollowedBy();
        return certain ? each.getStamp() : 0;
      }
      next = each;
    }
    return 0;
  }

  public static @Nullable Published find(Branch copy, long stamp) {
    List<Published> all = of(copy);
    int found = Collections.binarySearch(Lists.transform(all, Published::getStamp), stamp);
    return found < 0 ? null : all.get(found);
  }
}
