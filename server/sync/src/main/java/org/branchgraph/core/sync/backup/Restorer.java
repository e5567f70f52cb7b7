package org.branchgraph.core.sync.backup;

import static org.branchgraph.core.runtime.Failure.Kind.ALREADY_EXISTS;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Origins;
import org.branchgraph.api.RestoreResult;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.branch.BranchNames;
import org.branchgraph.core.branch.ForeignStamps;
import org.branchgraph.core.branch.Lifecycle;
import org.branchgraph.core.catalog.Ages;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchLabels;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClientChange;
import org.branchgraph.core.catalog.MergeRules;
import org.branchgraph.core.catalog.OldImports;
import org.branchgraph.core.catalog.Picked;
import org.branchgraph.core.catalog.Receipt;
import org.branchgraph.core.catalog.Retention;
import org.branchgraph.core.cluster.Charter;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.sync.Copy;
import org.branchgraph.core.sync.lineage.Copies;
import org.branchgraph.core.sync.lineage.Descents;
import org.branchgraph.core.sync.lineage.HeardHistories;
import org.branchgraph.core.sync.lineage.InheritedSyncs;
import org.branchgraph.core.sync.lineage.Predecessors;
import org.branchgraph.core.sync.lineage.SyncPins;
import org.branchgraph.core.sync.lineage.TimelineStamp;
import org.branchgraph.core.sync.receive.Arrival;
import org.branchgraph.core.sync.receive.DeliveryTransitions;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/**
 * Makes an origin's mirrors the cluster's own branches. No record moves: the layers are declared
 * writable and take their source's names, in one catalog update.
 */
public record Restorer(
    Catalog catalog,
    Clock clock,
    Router router,
    Views views,
    ViewReader reader,
    String origin,
    List<Manifest> manifests) {
  public RestoreResult restore(Caller caller, ClientChange change) {
    Receipt receipt;
    try {
      receipt = change.prepareAndMake(() -> prepare(caller, change));
    } catch (Failure failure) {
      // The janitor does this too, if it fails.
      router.lane().start(() -> thaw(change.deadline())).settle();
      throw failure;
    }
    RestoreResult result = Protos.parse(RestoreResult.parser(), receipt.getReply());
    new Lifecycle(catalog, clock, router).awaitShards(Set.of(Charter.MAIN), change.deadline());
    return result;
  }

  private void thaw(Deadline deadline) {
    catalog.change(
        deadline, update -> new Freeze(catalog, clock, router).end(update, Long.MAX_VALUE));
    new Lifecycle(catalog, clock, router).awaitShards(Set.of(Charter.MAIN), deadline);
  }

  private ClientChange.Body prepare(Caller caller, ClientChange change) {
    Deadline deadline = change.deadline();
    CatalogView catalogView = catalog.refresh(deadline);
    List<Copies.Held> copies = Copies.under(catalogView, origin);
    List<Copies.Held> mirrors = copies.stream().filter(each -> !each.isHidden()).toList();
    if (mirrors.isEmpty()) {
      throw NOT_FOUND.because("there is no mirror under '" + origin + "/' to restore");
    }
    ManifestReader backup = new ManifestReader(catalogView, origin, manifests);
    Optional<Branch> replaced =
        Optional.ofNullable(catalogView.branchNamed(Charter.MAIN))
            .filter(main -> mirrors.stream().map(backup::nameOf).anyMatch(Charter.MAIN::equals));
    replaced.ifPresent(caller::requireAdmittedBy);
    UnusedBranch unused = new UnusedBranch(catalog, router, views, reader);
    // A cluster that is in use must not be frozen, even briefly.
    replaced.ifPresent(main -> unused.require(main, deadline));
    long newest = copies.stream().mapToLong(Copies.Held::last).max().orElseThrow();
    ForeignStamps.overtake(catalog, clock, newest, deadline);
    List<Branch> branches = copies.stream().map(Copies.Held::branch).toList();
    long settledAt = new Snapshots(catalog, views).settle(branches, deadline);
    long epoch =
        replaced.map(main -> new Freeze(catalog, clock, router).begin(main, deadline)).orElse(0L);
    replaced.ifPresent(main -> unused.require(main, deadline));
    return update -> {
      replaced.ifPresent(main -> Freeze.requireUnbroken(update, main, epoch));
      branches.forEach(branch -> change.requireUnchanged(update, branch));
      return Receipt.newBuilder().setReply(convert(update, copies, settledAt).toByteString());
    };
  }

  private RestoreResult convert(Catalog.Update update, List<Copies.Held> copies, long settledAt) {
    if (!copies.equals(Copies.under(update, origin))
        || copies.stream().anyMatch(each -> !each.copy().getWriter().isEmpty())) {
      throw INVALID_ARGUMENT.because(
          "a sync into '" + origin + "/' is unfinished; apply the rest of its files first");
    }
    update.markAsTransfer();
    ManifestReader backup = new ManifestReader(update.unguarded(), origin, manifests);
    long now = clock.now();
    RestoreResult.Builder restored = RestoreResult.newBuilder();
    RestoredRows rows = new RestoredRows(update, router.rpc(), now);
    Map<Branch.Builder, Manifest.Entry> named = new LinkedHashMap<>();
    for (Copies.Held copy : copies) {
      Manifest.Entry entry = backup.entryOf(copy);
      Copies.forget(update, copy.layer(), copy.copy());
      Picked.note(update, copy.layer(), entry.getPickedUntil());

      if (copy.isHidden() && entry.hasMirrorOf()) {
        // Its own source's next sync goes on from it, unless it may lack records.
        if (copy.branch().getPublishedList().stream()
            .anyMatch(each -> each.getDamagedUntil() != 0)) {
          update.put(copy.branch().toBuilder().setIncomplete(true).setWholeUntil(copy.last()));
        }
        Copy.Builder mirror = copy.copy().toBuilder().clearPredecessors().clearInheritedUntil();
        Copies.add(
            update,
            copy.layer(),
            mirror.setOrigin(entry.getOrigin()).setSource(entry.getMirrorOf()));
      } else if (copy.isHidden()) {
        rows.add(
            copy,
            writable(update, copy, entry, settledAt)
                .setDeletedAt(now)
                .setKeepsRemains(entry.getKeepsRemains()));
        if (entry.getName().isEmpty()) {
          backup.pin(update, copy);
        }
      } else {
        String name = backup.nameOf(copy);
        takeName(update, name);
        Branch.Builder branch =
            writable(update, copy, entry, settledAt)
                .setName(name)
                .setOwner(entry.getOwner())
                .clearWriters()
                .addAllWriters(entry.getWritersList());
        named.put(branch, entry);
        rows.add(copy, Ages.confirmedBy(update, now).expireIn(timeToLive(entry, now), branch));
        Retention.setOwn(update, copy.layer(), Math.clamp(entry.getRetention(), 0, now));
        if (entry.getLabelsCount() > 0) {
          BranchLabels.copy(update, copy.layer(), entry.getLabelsMap());
        }
        MergeRules.set(update, copy.layer(), entry.getRulesList());
        SyncPins.pinRestored(update, copy.layer(), copy.last());
        backup.pin(update, copy).forEach(tag -> restored.addLostTags(name + "@" + tag));
        restored
            .addBranchesBuilder()
            .setName(name)
            .setSnapshot(Snapshots.of(copy.layer(), settledAt));
      }
    }
    named.forEach(
        (branch, entry) -> {
          rows.adopt(branch, entry);
          backup
              .pinEarlierTags(update, entry, branch, rows)
              .forEach(tag -> restored.addLostTags(branch.getName() + "@" + tag));
        });
    rows.store();
    Predecessors.succeed(update, copies, manifests);
    manifests.forEach(each -> InheritedSyncs.add(update, each));
    HeardHistories histories = new HeardHistories(update);
    manifests.forEach(each -> each.getHistoriesList().forEach(histories::hear));
    backup.pinBases(update);
    discardOtherAttempts(update, now);
    if (!manifests.stream().anyMatch(Manifest::getComplete)) {
      OldImports.surveyAgain(update);
    }
    return restored.build();
  }

  /** What refused or interrupted restores of other backups have loaded. */
  private void discardOtherAttempts(Catalog.Update update, long now) {
    Predicate<String> abandoned = other -> Origins.isRestoring(other) && !other.equals(origin);
    DeliveryTransitions transitions =
        new DeliveryTransitions(router.rpc(), clock, Caller.SYSTEM, update, 0);
    Arrival.under(update.unguarded(), "").stream()
        .filter(arrival -> abandoned.test(arrival.delivery().getOrigin()))
        .forEach(transitions::drop);
    update
        .unguarded()
        .rows(Copies.TABLE, "")
        .forEach(
            (layer, copy) -> {
              if (abandoned.test(copy.getOrigin())) {
                Copies.delete(update, Integer.parseInt(layer), now);
              }
            });
  }

  /** A branch that has run out since gets the time that it had left, or it would go at once. */
  private static long timeToLive(Manifest.Entry entry, long now) {
    long end = entry.getExpiresAt();
    return end == 0 ? 0 : Math.max(1, end - (end > now ? now : entry.getStamp()));
  }

  private static Branch.Builder writable(
      Catalog.Update update, Copies.Held copy, Manifest.Entry entry, long settledAt) {
    return copy.branch().toBuilder()
        .setDescent(new Descents(update.unguarded()).of(copy.branch()))
        .setRestoredAt(copy.last())
        .setRebasedAt(entry.getRebasedAt())
        .setForkPointIsOwn(entry.getForkPointIsOwn())
        .setRestoredFrom(TimelineStamp.in(copy.branch(), copy.last()).timeline())
        .setMirror(false)
        .setCopiedFrom(entry.getOrigin())
        .addAllCopied(entry.getOrigin().isEmpty() ? List.of() : copy.branch().getPublishedList())
        .clearPublished()
        .setSettledAt(settledAt);
  }

  private void takeName(Catalog.Update update, String name) {
    BranchNames.check("branch", name);
    Branch holder = update.branchNamed(name);
    if (holder != null && !name.equals(Charter.MAIN)) {
      throw ALREADY_EXISTS.because("the branch '" + name + "' exists; restore into a new cluster");
    } else if (holder != null) {
      new Lifecycle(catalog, clock, router).markDeleted(update, holder);
    }
  }
}
