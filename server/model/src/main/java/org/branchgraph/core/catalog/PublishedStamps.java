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

  public static @Nullable Published find(Branch copy, long stamp) {
    List<Published> all = of(copy);
    int found = Collections.binarySearch(Lists.transform(all, Published::getStamp), stamp);
    return found < 0 ? null : all.get(found);
  }
}
