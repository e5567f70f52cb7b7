package org.branchgraph.core.sync;

import static org.branchgraph.core.runtime.Failure.Kind.ALREADY_EXISTS;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import java.util.List;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.SnapshotList;
import org.branchgraph.core.branch.Lifecycle;
import org.branchgraph.core.branch.Names;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.compare.Delta;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.View;

/**
 * Makes an origin's mirrors the cluster's own branches. No record moves: the layers are declared
 * writable and take their source's names, in one catalog update.
 */
record Restorer(Gateway gateway, String origin) {
  SnapshotList restore(Deadline deadline) {
    CatalogView catalog = gateway.catalog().refresh(deadline);
    List<Copies.Held> copies = Copies.under(catalog, origin);
    List<Copies.Held> mirrors = copies.stream().filter(each -> !each.isHidden()).toList();
    if (mirrors.isEmpty()) {
      throw NOT_FOUND.because("there is no mirror under '" + origin + "/' to restore");
    }
    for (Copies.Held copy : copies) {
      // The branch's next commit must get a higher stamp than any that it has.
      if (copy.last() >= gateway.clock().now()) {
        throw INVALID_ARGUMENT.because(
            "the backup was made later than this cluster's clock says it is; set the clock");
      }
    }
    Branch main = catalog.branchNamed(Charter.MAIN);
    if (main != null && mirrors.stream().anyMatch(each -> ownName(each).equals(Charter.MAIN))) {
      requireEmpty(main, deadline);
    }
    List<Branch> branches = copies.stream().map(Copies.Held::branch).toList();
    long settledAt = new Snapshots(gateway).settle(branches, deadline);
    return gateway.catalog().update(deadline, update -> convert(update, copies, settledAt));
  }

  private void requireEmpty(Branch main, Deadline deadline) {
    View view = gateway.views().latest(main, deadline);
    for (Span span = Spans.all(); span != null; ) {
      Difference.Slice slice =
          new Difference(gateway, Delta.NOTHING, view).page(span, 16, deadline);
      if (!slice.links().isEmpty() || !slice.entities().stream().allMatch(Restorer::isBareRoot)) {
        throw ALREADY_EXISTS.because(
            "'main' holds data; restore into a new cluster, or use `sync --apply` for mirrors");
      }
      span = slice.resume().isEmpty() ? null : Spans.between(slice.resume(), span.getTo());
    }
  }

  private static boolean isBareRoot(EntityChange entity) {
    return entity.getId().equals(Keys.ROOT)
        && entity.getAfter().getPropsCount() == 0
        && entity.getAfter().getContentSize() == 0;
  }

  private SnapshotList convert(Catalog.Update update, List<Copies.Held> copies, long settledAt) {
    if (!copies.equals(Copies.under(update, origin))
        || copies.stream().anyMatch(each -> !each.copy().getWriter().isEmpty())) {
      throw INVALID_ARGUMENT.because(
          "a sync into '" + origin + "/' is unfinished; apply the rest of its files first");
    }
    long now = gateway.clock().now();
    SnapshotList.Builder restored = SnapshotList.newBuilder();
    for (Copies.Held copy : copies) {
      Branch.Builder branch =
          copy.branch().toBuilder().setMirror(false).clearPublished().setSettledAt(settledAt);
      if (copy.isHidden()) {
        branch.setDeletedAt(now);
      } else {
        takeName(update, ownName(copy));
        branch.setName(ownName(copy));
        restored
            .addSnapshotsBuilder()
            .setName(branch.getName())
            .setSnapshot(Snapshots.of(copy.layer(), settledAt));
      }
      update.put(branch);
      Copies.forget(update, copy.layer(), copy.copy());
    }
    return restored.build();
  }

  private void takeName(Catalog.Update update, String name) {
    Names.check("branch", name);
    Branch holder = update.branchNamed(name);
    if (holder != null && !name.equals(Charter.MAIN)) {
      throw ALREADY_EXISTS.because("the branch '" + name + "' exists; restore into a new cluster");
    } else if (holder != null) {
      new Lifecycle(gateway).markDeleted(update, holder);
    }
  }

  private String ownName(Copies.Held mirror) {
    return mirror.branch().getName().substring(origin.length() + 1);
  }
}
