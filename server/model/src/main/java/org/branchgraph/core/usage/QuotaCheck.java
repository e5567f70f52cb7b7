package org.branchgraph.core.usage;

import java.util.List;
import java.util.Set;
import org.branchgraph.api.Edit;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.runtime.Deadline;

/** One lane's check of writes against the quota of their branch's owner. */
public final class QuotaCheck {
  private final Catalog catalog;
  private long version;
  private Set<String> overdrawn = Set.of();

  public QuotaCheck(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Costs no look-up in the catalog while that stays the same. */
  private boolean mayBeOverdrawn(Branch branch) {
    CatalogView view = catalog.view();
    if (view.version() != version) {
      version = view.version();
      overdrawn = Quotas.overdrafts(view).keySet();
    }
    return !overdrawn.isEmpty() && overdrawn.contains(branch.getOwner());
  }

  public void requireRoom(Branch branch, Deadline deadline) {
    if (mayBeOverdrawn(branch)) {
      Quotas.requireRoom(catalog.refresh(deadline), branch.getOwner());
    }
  }

  /** Edits that only take away always pass. */
  public void requireRoom(Branch branch, List<Edit> edits, Deadline deadline) {
    if (mayBeOverdrawn(branch) && edits.stream().anyMatch(QuotaCheck::adds)) {
      requireRoom(branch, deadline);
    }
  }

  private static boolean adds(Edit edit) {
    return switch (edit.getKindCase()) {
      case CREATE, SET, SET_CONTENT, SET_FRAME, LINK, ADD, PUT, KEEP -> true;
      case CHUNKS -> !edit.getChunks().getSet().getChunk().isEmpty();
      default -> false;
    };
  }
}
