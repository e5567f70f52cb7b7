package org.branchgraph.core.merge;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import org.branchgraph.api.EntityState;
import org.jspecify.annotations.Nullable;

/**
 * Decides about entities that one side has deleted. A fate depends on the three snapshots alone, so
 * every page that meets the entity, through its body or through any link, finds the same one.
 */
final class Fates {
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
   * @param link the outgoing key of the first link that it has added, if any
   * @param unexplained whether it may be the collector that removed it from the source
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
    boolean isDeletedByOne() {
      return base != null && (source == null) != (target == null);
    }
  }

  private final Sides sides;

  /** Spares a hub, whose links fill many pages, from being gone through for each of them. */
  private final SequencedMap<String, Verdict> recent = new LinkedHashMap<>();

  Fates(Sides sides) {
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
    List<@Nullable EntityState> base = sides.base().states(unknown);
    List<@Nullable EntityState> source = sides.source().states(unknown);
    List<@Nullable EntityState> target = sides.target().states(unknown);
    List<Bodies> bodies = new ArrayList<>();
    for (String id : unknown) {
      int i = bodies.size();
      bodies.add(new Bodies(id, base.get(i), source.get(i), target.get(i)));
      verdicts.put(id, Verdict.UNDISPUTED);
    }
    verdicts.putAll(judge(bodies));
    return verdicts;
  }

  /** The verdicts on those that one side has deleted. */
  Map<String, Verdict> judge(List<Bodies> all) {
    List<Bodies> deleted = all.stream().filter(Bodies::isDeletedByOne).toList();
    Set<String> unexplained =
        sides.sourceAbsences().unexplainedEntities(ids(deleted, each -> each.source() == null));
    boolean sourceWins = sides.sourceWins();
    Map<String, ByteString> linked = new HashMap<>();
    findNewLinks(sides.target(), !sourceWins, deleted, each -> each.source() == null, linked);
    findNewLinks(sides.source(), sourceWins, deleted, each -> each.target() == null, linked);
    Map<String, Verdict> verdicts = new LinkedHashMap<>();

    for (Bodies each : deleted) {
      boolean bySource = each.source() == null;
      boolean changed =
          sides.base().isChanged(each.base(), bySource ? each.target() : each.source());
      boolean conflict =
          changed || linked.containsKey(each.id()) || unexplained.contains(each.id());
      Fate fate;
      if (bySource) {
        fate = conflict && !sourceWins ? Fate.KEPT : Fate.DELETED;
      } else {
        fate = conflict && sourceWins ? Fate.REVIVED : Fate.ABSENT;
      }
      verdicts.put(
          each.id(),
          new Verdict(fate, changed, linked.get(each.id()), unexplained.contains(each.id())));
    }
    verdicts.forEach(recent::putLast);
    while (recent.size() > REMEMBERED_MAX) {
      recent.pollFirstEntry();
    }
    return verdicts;
  }

  private static List<String> ids(List<Bodies> entities, Predicate<Bodies> which) {
    return entities.stream().filter(which).map(Bodies::id).toList();
  }

  /** A link with other props is a conflict of its own, so it counts only on the side that wins. */
  private void findNewLinks(
      Side side,
      boolean wins,
      List<Bodies> entities,
      Predicate<Bodies> which,
      Map<String, ByteString> first) {
    sides.forEachLink(
        side,
        Sides.links(ids(entities, which)),
        links ->
            links.stream()
                .filter(link -> link.inBase() == null || (wins && !link.isUnchanged()))
                .forEach(link -> first.computeIfAbsent(link.entity(), id -> link.outgoingKey())));
  }
}
