package org.branchgraph.core.collector.prune;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pin;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.collector.prune.Relatives.Relative;

/**
 * Each partner's branches, as one relative of the trunk that they come from. The oldest may merge
 * whatever the partner was sent later, remains too, and the source never hears of that merge.
 */
final class Studies {
  private final CatalogView catalog;
  private final Table<Integer, String, Relative> byTrunkAndPartner = HashBasedTable.create();

  Studies(CatalogView catalog) {
    this.catalog = catalog;
  }

  /** Takes a pin that is {@link Pins#isForPartner for a partner}. */
  void add(String key, Pin pin) {
    String partner = Pins.partnerOf(key);
    Branch branch = catalog.branch(pin.getBranch());
    long bornAt = pin.getStamp();
    while (branch != null && branch.getParent() != 0) {
      bornAt = Math.min(bornAt, branch.getForkedAt());
      branch = catalog.branch(branch.getParent());
    }
    if (partner != null && branch != null) {
      byTrunkAndPartner
          .row(branch.getId())
          .merge(partner, new Relative(0, bornAt, pin.getStamp()), Studies::both);
    }
  }

  /** A single snapshot has nothing to merge. */
  Stream<Relative> of(Branch trunk) {
    return byTrunkAndPartner.row(trunk.getId()).values().stream()
        .filter(each -> each.bornAt() < each.until());
  }

  private static Relative both(Relative one, Relative other) {
    return new Relative(
        0, Math.min(one.bornAt(), other.bornAt()), Math.max(one.until(), other.until()));
  }
}
