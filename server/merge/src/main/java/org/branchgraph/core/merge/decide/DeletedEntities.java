package org.branchgraph.core.merge.decide;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.EntityState;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.SlotRows;
import org.jspecify.annotations.Nullable;

/**
 * Decides about entities that one side has deleted. A fate depends on the three snapshots alone, so
 * every page that meets the entity, through its body or through any link, finds the same one.
 */
final class DeletedEntities {
  private static final int REMEMBERED_MAX = 20_000;

  enum Fate {
    /** Both sides lack it, or neither has deleted it. */
    UNDISPUTED,
    /** The source has deleted it, and it goes with all its links. */
    DELETED,
    /** The source has deleted it, but it stays with the target's links. */
    KEPT,
    /** The target has deleted it, and it stays away. */
    ABSENT,
    /** The target has deleted it, but it comes back with the source's links. */
    REVIVED;

    boolean isGone() {
      return this == DELETED || this == ABSENT;
    }
  }

  /**
   * A fate, and what the side that has not deleted the entity has done to it.
   *
   * @param link the outgoing key of the first link that it has added, or of a slot that it has
   *     emptied
   * @param unexplained whether it may be the collector that removed it
   */
  record Verdict(Fate fate, boolean changed, @Nullable ByteString link, boolean unexplained) {
    static final Verdict UNDISPUTED = new Verdict(Fate.UNDISPUTED, false, null, false);

    boolean isConflict() {
      return changed || link != null || unexplained;
    }
  }

  /** An entity on each side; null where it is absent. */
  record Bodies(
      String id,
      @Nullable EntityState base,
      @Nullable EntityState source,
      @Nullable EntityState target) {
    boolean isNewToTarget() {
      return base == null && source != null && target == null;
    }

    boolean isDeletedByOne() {
      return base != null && (source == null) != (target == null);
    }
  }

  /**
   * What matters of an entity that one side has deleted, without the bodies, which may be large.
   */
  private record Deletion(String id, boolean bySource, boolean changed, boolean hadSlots) {}

  private final Sides sides;

  /** Spares a hub, whose links fill many pages, from being gone through for each of them. */
  private final SequencedMap<String, Verdict> recent = new LinkedHashMap<>();

  DeletedEntities(Sides sides) {
    this.sides = sides;
  }

  Map<String, Verdict> of(Collection<String> ids) {
    Map<String, Verdict> verdicts = new HashMap<>();
    List<String> unknown = new ArrayList<>();
    for (String id : new LinkedHashSet<>(ids)) {
      Verdict known = recent.get(id);
      if (known == null) {
        unknown.add(id);
      } else {
        verdicts.put(id, known);
        recent.putLast(id, known);
      }
    }
    unknown.forEach(id -> verdicts.put(id, Verdict.UNDISPUTED));
    Set<String> deleted =
        new LinkedHashSet<>(
            Sets.symmetricDifference(
                new LinkedHashSet<>(sides.source().missing(unknown)),
                new LinkedHashSet<>(sides.target().missing(unknown))));
    deleted.removeAll(sides.base().missing(deleted));
    List<String> disputed = List.copyOf(deleted);
    Iterator<@Nullable EntityState> base = sides.base().states(disputed);
    Iterator<@Nullable EntityState> source = sides.source().states(disputed);
    Iterator<@Nullable EntityState> target = sides.target().states(disputed);
    List<Deletion> deletions = new ArrayList<>();
    disputed.forEach(
        id -> deletions.add(deletion(new Bodies(id, base.next(), source.next(), target.next()))));
    verdicts.putAll(verdictsOn(deletions));
    return verdicts;
  }

  /** The verdicts on those that one side has deleted. */
  Map<String, Verdict> judge(List<Bodies> all) {
    return verdictsOn(all.stream().filter(Bodies::isDeletedByOne).map(this::deletion).toList());
  }

  private Deletion deletion(Bodies each) {
    boolean bySource = each.source() == null;
    return new Deletion(
        each.id(),
        bySource,
        sides.base().isChanged(each.base(), bySource ? each.target() : each.source()),
        each.base() instanceof EntityState base
            && base.getPropsList().stream().anyMatch(prop -> Chunks.isHidden(prop.getName())));
  }

  private Map<String, Verdict> verdictsOn(List<Deletion> deleted) {
    Set<String> unexplained =
        sides.sourceAbsences().unexplainedEntities(ids(deleted, Deletion::bySource));
    Set<String> unexplainedInTarget =
        sides.targetAbsences().unexplainedEntities(ids(deleted, each -> !each.bySource()));
    boolean sourceWins = sides.sourceWins();
    Map<String, ByteString> linked = new HashMap<>();
    findNewLinks(sides.target(), !sourceWins, deleted, Deletion::bySource, linked);
    findNewLinks(sides.source(), sourceWins, deleted, each -> !each.bySource(), linked);
    deleted.stream()
        .filter(each -> each.hadSlots() && !each.changed() && !linked.containsKey(each.id()))
        .forEach(each -> findEmptiedSlot(each, linked));
    Map<String, Verdict> verdicts = new LinkedHashMap<>();

    for (Deletion each : deleted) {
      boolean changed = each.changed();
      boolean conflict =
          changed || linked.containsKey(each.id()) || unexplained.contains(each.id());
      Fate fate;
      if (each.bySource()) {
        fate = conflict && !sourceWins ? Fate.KEPT : Fate.DELETED;
      } else {
        fate = conflict && sourceWins ? Fate.REVIVED : Fate.ABSENT;
      }
      verdicts.put(
          each.id(),
          new Verdict(
              fate,
              changed,
              linked.get(each.id()),
              unexplained.contains(each.id())
                  || (conflict && unexplainedInTarget.contains(each.id()))));
    }
    verdicts.forEach(recent::putLast);
    while (recent.size() > REMEMBERED_MAX) {
      recent.pollFirstEntry();
    }
    return verdicts;
  }

  private static List<String> ids(List<Deletion> entities, Predicate<Deletion> which) {
    return entities.stream().filter(which).map(Deletion::id).toList();
  }

  /** Zarr writes a chunk of fill values by removing it. */
  private void findEmptiedSlot(Deletion store, Map<String, ByteString> first) {
    List<MergeSide> all = new ArrayList<>(sides.base().all());
    all.add(store.bySource() ? sides.target() : sides.source());
    SlotRows.forEach(
        store.id(),
        all,
        (slot, chunks) -> {
          if (chunks.getLast().isEmpty()) {
            String chunk = Iterables.getLast(Iterables.concat(chunks));
            first.putIfAbsent(store.id(), Keys.out(Slots.link(store.id(), slot, chunk)));
          }
        });
  }

  /** A link with other props is a conflict of its own, so it counts only on the side that wins. */
  private void findNewLinks(
      MergeSide side,
      boolean wins,
      List<Deletion> entities,
      Predicate<Deletion> which,
      Map<String, ByteString> first) {
    sides.forEachLink(
        side,
        Sides.links(ids(entities, which)),
        links ->
            links.stream()
                .filter(link -> link.isNew() || (wins && !link.yieldsToRemoval()))
                .forEach(link -> first.computeIfAbsent(link.entity(), id -> link.outgoingKey())));
  }
}
