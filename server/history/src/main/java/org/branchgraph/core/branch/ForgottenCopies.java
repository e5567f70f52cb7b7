package org.branchgraph.core.branch;

import java.util.List;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogService;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.TokenRow;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * If all of the catalog's disks have gone back in time, it goes on from there, and replaces the
 * nodes' newer copies. This hands it what must outlast that: the revocations, and the ids under
 * which the shards still have the records of forgotten branches. On the control lane.
 */
public final class ForgottenCopies {
  private static final Logger LOG = LoggerFactory.getLogger(ForgottenCopies.class);
  private static final long TRY_MILLIS = 10_000;
  private static final long PAUSE_MILLIS = 200;

  private final Lane lane;
  private final Catalog catalog;

  private ForgottenCopies(Lane lane, Catalog catalog) {
    this.lane = lane;
    this.catalog = catalog;
  }

  public static void watch(CatalogService service, Lane lane) {
    ForgottenCopies copies = new ForgottenCopies(lane, service.on(lane));
    service.onParting(copy -> lane.execute(() -> lane.start(() -> copies.insistOn(copy))));
  }

  private void insistOn(CatalogView copy) {
    while (lane.start(() -> handOver(copy)).settle() != null) {
      lane.sleep(PAUSE_MILLIS);
    }
  }

  private void handOver(CatalogView copy) {
    Deadline deadline = lane.deadline(TRY_MILLIS);
    // That replaces this node's copy.
    CatalogView current = catalog.refresh(deadline);
    List<Branch> forgotten = copy.branches().filter(each -> !isKnown(current, each)).toList();
    catalog.change(
        deadline,
        update -> {
          keepRevocations(update, copy);
          SpentIds.add(
              update,
              forgotten.stream()
                  .map(Branch::getId)
                  .filter(id -> !SpentIds.include(update, id))
                  .toList());
        });
    List<String> names =
        forgotten.stream()
            .filter(each -> BranchStatus.of(each).isListed())
            .map(Branch::getName)
            .toList();
    LOG.warn("The catalog has gone back in time. The branches that it has lost: {}", names);
  }

  private static boolean isKnown(CatalogView catalog, Branch branch) {
    return catalog.branch(branch.getId()) instanceof Branch row
        && row.getCreatedIn() == branch.getCreatedIn();
  }

  private static void keepRevocations(Catalog.Update update, CatalogView copy) {
    copy.rows(CatalogTable.TOKENS, "")
        .forEach(
            (key, row) -> {
              if (row.getInfo().getRevoked()
                  && update.get(CatalogTable.TOKENS, key) instanceof TokenRow known
                  && !known.getInfo().getRevoked()) {
                update.put(CatalogTable.TOKENS, key, row);
              }
            });
  }
}
