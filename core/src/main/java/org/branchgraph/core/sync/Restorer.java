package org.branchgraph.core.sync;

import static org.branchgraph.core.runtime.Failure.Kind.ALREADY_EXISTS;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import java.util.List;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.RestoreResult;
import org.branchgraph.core.branch.Lifecycle;
import org.branchgraph.core.branch.Names;
import org.branchgraph.core.catalog.Ages;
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
record Restorer(Gateway gateway, String origin, List<Manifest> manifests) {
  RestoreResult restore(Deadline deadline) {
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

  private RestoreResult convert(Catalog.Update update, List<Copies.Held> copies, long settledAt) {
    if (!copies.equals(Copies.under(update, origin))
        || copies.stream().anyMatch(each -> !each.copy().getWriter().isEmpty())) {
      throw INVALID_ARGUMENT.because(
          "a sync into '" + origin + "/' is unfinished; apply the rest of its files first");
    }
    ManifestReader backup = new ManifestReader(update.unguarded(), origin, manifests);
    long now = gateway.clock().now();
    RestoreResult.Builder restored = RestoreResult.newBuilder();
    for (Copies.Held copy : copies) {
      Manifest.Entry entry = backup.entryOf(copy);
      Copies.forget(update, copy.layer(), copy.copy());
      Runs.succeed(update, copy.copy().getSource().getCluster());
      copy.copy().getPredecessorsList().forEach(cluster -> Runs.succeed(update, cluster));
      if (copy.isHidden() && entry.hasMirrorOf()) {
        // Its own source's next sync goes on from it.
        Copy.Builder mirror = copy.copy().toBuilder().clearPredecessors();
        Copies.add(
            update,
            copy.layer(),
            mirror.setOrigin(entry.getOrigin()).setSource(entry.getMirrorOf()));
      } else if (copy.isHidden()) {
        update.put(writable(update, copy, settledAt).setDeletedAt(now));
      } else {
        String name = ownName(copy);
        takeName(update, name);
        Branch.Builder branch =
            writable(update, copy, settledAt)
                .setName(name)
                .clearWriters()
                .addAllWriters(entry.getWritersList());
        update.put(Ages.at(update.unguarded(), now).expireIn(timeToLive(entry, now), branch));
        SyncPins.pinRestored(update, copy.layer(), copy.last());
        backup.pin(update, copy).forEach(tag -> restored.addLostTags(name + "@" + tag));
        restored
            .addBranchesBuilder()
            .setName(name)
            .setSnapshot(Snapshots.of(copy.layer(), settledAt));
      }
    }
    backup.pinBases(update);
    return restored.build();
  }

  /** A branch that has run out since gets the time that it had left, or it would go at once. */
  private static long timeToLive(Manifest.Entry entry, long now) {
    long end = entry.getExpiresAt();
    return end == 0 ? 0 : Math.max(1, end - (end > now ? now : entry.getStamp()));
  }

  private static Branch.Builder writable(Catalog.Update update, Copies.Held copy, long settledAt) {
    return copy.branch().toBuilder()
        .setDescent(new Descents(update.unguarded()).of(copy.branch()))
        .setRestoredAt(copy.last())
        .setMirror(false)
        .clearPublished()
        .setSettledAt(settledAt);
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
