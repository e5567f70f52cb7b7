package org.branchgraph.core.sync.backup;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.SourceBranch;
import org.branchgraph.core.catalog.Branch;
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
      if (!pin(update, copy, pin) && Pins.isOwnedBy(key, Pins.TAG)) {
        lost.add(key.substring((copy.layer() + Pins.TAG).length()));
      }
    }
    return lost;
  }

  /** False if the copy does not have the snapshot. */
  private boolean pin(Catalog.Update update, Copies.Held copy, Manifest.Pin pin) {
    String key = copy.layer() + "/" + pin.getKey();
    int holder = ownerOf(copy.branch(), pin.getStamp());
    boolean stored =
        ManifestWriter.isRestorable(key)
            && copies.get(pin.getHolder()).stream()
                .anyMatch(each -> each.layer() == holder && each.has(pin.getStamp()));
    if (stored) {
      update.put(CatalogTable.PINS, key, Pins.tag(copy.layer(), pin.getStamp(), pin.getTagger()));
    }
    return stored;
  }

  /** The layers of the copies that have the branch's tags from before a rebase. */
  List<Integer> tagHolders(Manifest.Entry entry) {
    return entry.getEarlierTagsList().stream()
        .flatMap(this::holders)
        .map(Copies.Held::layer)
        .distinct()
        .toList();
  }

  /** As {@link #pin}, for those tags. */
  List<String> pinEarlierTags(Catalog.Update update, Manifest.Entry entry) {
    List<String> lost = new ArrayList<>();
    for (Manifest.EarlierTag tag : entry.getEarlierTagsList()) {
      if (holders(tag).noneMatch(copy -> pin(update, copy, tag.getPin()))) {
        lost.add(("/" + tag.getPin().getKey()).substring(Pins.TAG.length()));
      }
    }
    return lost;
  }

  private Stream<Copies.Held> holders(Manifest.EarlierTag tag) {
    return copies.get(tag.getBranch()).stream().filter(copy -> isStored(copy.branch()));
  }

  /** Before it was forked, a branch is its parent, whose copy may lack the stamp. */
  private int ownerOf(Branch branch, long stamp) {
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
    return branch.getDeletedAt() == 0 || branch.getDeletedAt() >= catalog.horizon();
  }
}
