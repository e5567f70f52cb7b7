package org.branchgraph.core.sync.backup;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.SourceBranch;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.compare.BasePin;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.sync.lineage.Copies;

/** Matches what backups' manifests say with the copies that their chunks have made. */
final class ManifestReader {
  private final CatalogView catalog;
  private final String origin;
  private final ListMultimap<SourceBranch, Copies.Held> copies;
  private final Map<SourceBranch, Manifest.Entry> entries = new HashMap<>();

  /** By target, oldest first. */
  private final ListMultimap<SourceBranch, Manifest.Base> bases = ArrayListMultimap.create();

  /** Refuses if the newest backup lacks the chunks of a branch. */
  ManifestReader(CatalogView catalog, String origin, List<Manifest> manifests) {
    this.catalog = catalog;
    this.origin = origin;
    copies = Multimaps.index(Copies.withDeleted(catalog, origin), each -> each.copy().getSource());
    List<Manifest> oldestFirst =
        manifests.stream().sorted(Comparator.comparingLong(Manifest::getStamp)).toList();
    for (Manifest manifest : oldestFirst) {
      for (Manifest.Entry entry : manifest.getBranchesList()) {
        bases.putAll(entry.getBranch(), entry.getBasesList());
        // A branch is restored as of the last backup that was asked for it.
        entries.merge(
            entry.getBranch(),
            entry,
            (older, newer) -> newer.getStamp() < older.getStamp() ? older : newer);
      }
    }
    if (!oldestFirst.isEmpty()) {
      oldestFirst.getLast().getBranchesList().forEach(this::requireCopied);
    }
  }

  private void requireCopied(Manifest.Entry entry) {
    if (!entry.getName().isEmpty()
        && copies.get(entry.getBranch()).stream()
            .noneMatch(each -> !each.isHidden() && each.last() == entry.getStamp())) {
      throw INVALID_ARGUMENT.because(
          "the backup is not whole: the files of '%s' are missing".formatted(entry.getName()));
    }
  }

  /** An empty one if no manifest lists the copy's source. */
  Manifest.Entry entryOf(Copies.Held copy) {
    return entries.getOrDefault(copy.copy().getSource(), Manifest.Entry.getDefaultInstance());
  }

  /** The name that a mirror's branch had at its source. */
  String nameOf(Copies.Held mirror) {
    String listed = entryOf(mirror).getName();
    return listed.isEmpty() ? mirror.branch().getName().substring(origin.length() + 1) : listed;
  }

  /** Returns the names of the tags whose snapshots the copy does not have. */
  List<String> pin(Catalog.Update update, Copies.Held copy) {
    List<String> lost = new ArrayList<>();
    for (Manifest.Pin pin : entryOf(copy).getPinsList()) {
      String key = copy.layer() + "/" + pin.getKey();
      if (!(shows(copy, pin) && put(update, copy.layer(), pin)) && Pins.isOwnedBy(key, Pins.TAG)) {
        lost.add(key.substring((copy.layer() + Pins.TAG).length()));
      }
    }
    return lost;
  }

  private boolean shows(Copies.Held copy, Manifest.Pin pin) {
    int holder = ownerOf(catalog, copy.branch(), pin.getStamp());
    return copies.get(pin.getHolder()).stream()
        .anyMatch(each -> each.layer() == holder && each.has(pin.getStamp()));
  }

  /** False if it is of a kind that no manifest may list. */
  private static boolean put(Catalog.Update update, int layer, Manifest.Pin pin) {
    String key = layer + "/" + pin.getKey();
    boolean restorable = ManifestWriter.isRestorable(key);
    if (restorable) {
      update.put(
          CatalogTable.PINS,
          key,
          Pins.tag(layer, pin.getStamp(), pin.getTagger()).toBuilder()
              .setOtherCommit(pin.getOtherCommit())
              .build());
    }
    return restorable;
  }

  /** As {@link #pin}, for the tags that the branch has from before a rebase. */
  List<String> pinEarlierTags(
      Catalog.Update update, Manifest.Entry entry, Branch.Builder branch, RestoredRows rows) {
    List<String> lost = new ArrayList<>();
    Set<Integer> holders = new LinkedHashSet<>();
    for (Manifest.EarlierTag tag : entry.getEarlierTagsList()) {
      Manifest.Pin pin = tag.getPin();
      Optional<Integer> holder =
          stored(tag.getBranch())
              .filter(copy -> shows(copy, pin))
              .findFirst()
              .map(Copies.Held::layer)
              .or(
                  () ->
                      stored(pin.getHolder())
                          .filter(copy -> copy.has(pin.getStamp()))
                          .findFirst()
                          .map(
                              copy ->
                                  rows.standIn(tag.getBranch(), copy.layer(), pin.getStamp())
                                      .getId()));
      if (holder.isPresent() && put(update, holder.get(), pin)) {
        holders.add(holder.get());
      } else {
        lost.add(("/" + pin.getKey()).substring(Pins.TAG.length()));
      }
    }
    branch.addAllTagHolders(holders);
    return lost;
  }

  private Stream<Copies.Held> stored(SourceBranch source) {
    return copies.get(source).stream().filter(copy -> isStored(copy.branch()));
  }

  /** Before it was forked, a branch is its parent, whose copy may lack the stamp. */
  static int ownerOf(CatalogView catalog, Branch branch, long stamp) {
    Branch owner = branch;
    while (owner.getParent() != 0 && stamp <= owner.getForkedAt()) {
      owner = Snapshots.branch(catalog, owner.getParent());
    }
    return owner.getId();
  }

  /** A base that no copy has is left out, and a merge that needs it will be refused. */
  void pinBases(Catalog.Update update) {
    for (Copies.Held target : copies.values()) {
      for (Manifest.Base base : bases.get(target.copy().getSource())) {
        copies.get(base.getSource()).stream()
            .filter(each -> each.has(base.getStamp()) && isStored(each.branch()))
            .min(Comparator.comparing(Copies.Held::isHidden))
            .map(
                each ->
                    new BasePin(each.layer(), base.getStamp(), target.layer(), base.getMergedAt()))
            .ifPresent(pin -> pin.put(update));
      }
    }
  }

  private boolean isStored(Branch branch) {
    return BranchStatus.of(branch).isLive() || branch.getDeletedAt() >= catalog.horizon();
  }
}
