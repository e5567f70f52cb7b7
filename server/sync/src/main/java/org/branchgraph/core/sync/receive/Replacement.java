package org.branchgraph.core.sync.receive;

import com.google.common.base.CharMatcher;
import java.util.List;
import org.branchgraph.api.Descent;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.sync.Copy;
import org.branchgraph.core.sync.lineage.Copies;

/**
 * What becomes of a mirror when a copy of another branch is due to have its name. The partner's
 * tags are on stamps of the mirror's own layer, so one that has any must stay.
 */
record Replacement(Catalog.Update update, Copies.Held mirror) {
  /** At four bytes each, a name then has room for a suffix. */
  private static final int NAME_CHARACTERS_KEPT = 100;

  /** Returns whether the name is free now. If not, the mirror is to catch up with the heir. */
  boolean frees(Branch.Builder heir, Copy.Builder copy, long now) {
    boolean tagged = !update.rows(CatalogTable.PINS, mirror.layer() + Pins.TAG).isEmpty();
    if (tagged && goesOnIn(heir)) {
      follow(heir.getDescent(), copy);
      return false;
    }
    Copies.put(update, mirror.layer(), mirror.copy().toBuilder().setReplaced(true));
    if (tagged) {
      update.put(mirror.branch().toBuilder().setName(otherName()));
    } else {
      Copies.delete(update, mirror.layer(), now);
    }
    return true;
  }

  /** Whether the heir was restored from this branch with all its commits, and is further on. */
  private boolean goesOnIn(Branch.Builder heir) {
    List<Descent.Segment> own = mirror.branch().getDescent().getOwnList();
    List<Descent.Segment> later = heir.getDescent().getOwnList();
    return !own.isEmpty()
        && !mirror.branch().getIncomplete()
        && later.size() > own.size()
        && later.subList(0, own.size()).equals(own)
        && later.get(own.size()).getAfter() >= mirror.last()
        && heir.getPublishedList().getLast().getStamp() > mirror.last();
  }

  private void follow(Descent descent, Copy.Builder heir) {
    Branch.Builder branch = mirror.branch().toBuilder();
    branch.getDescentBuilder().clearOwn().addAllOwn(descent.getOwnList());
    update.put(branch);
    Copy.Builder copy = mirror.copy().toBuilder().setSource(heir.getSource());
    // No delivery has this key, so the original's unfinished run is erased and never published.
    copy.setWriter(copy.getWriter().isEmpty() ? "" : "/");
    copy.clearPredecessors().addAllPredecessors(heir.getPredecessorsList());
    Copies.forget(update, mirror.layer(), mirror.copy());
    Copies.add(update, mirror.layer(), copy);
  }

  /** As opposed to one that was deleted, and may have been undeleted under its own name. */
  static boolean isSetAside(Copies.Held mirror) {
    return mirror.copy().getReplaced()
        && CharMatcher.is('~')
            .trimTrailingFrom(mirror.branch().getName())
            .endsWith("~" + mirror.layer());
  }

  private String otherName() {
    int[] start = mirror.branch().getName().codePoints().limit(NAME_CHARACTERS_KEPT).toArray();
    String name = new String(start, 0, start.length) + "~" + mirror.layer();
    while (update.branchNamed(name) != null) {
      name += "~";
    }
    return name;
  }
}
