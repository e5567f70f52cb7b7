package org.branchgraph.core.merge;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Version;

/**
 * Finds the remains from before the sides parted that a merge must do without. Those may be pruned
 * at any time, and at another in each copy, which must not change the result. All sides are read as
 * they are stored.
 *
 * @param partedAt the sides descend from the bases up to this stamp. A later sweep may have passed
 *     a side by
 * @param mergedInCommon whether the other side holds all that this one has merged
 */
record Bygones(
    List<Side> bases, Side source, Side target, long partedAt, Predicate<Side> mergedInCommon) {
  /** What a side has last done with an id since it was collected. */
  private enum Use {
    CREATED,
    PUT,
    DELETED,
    /** Nothing, or a merge has brought the old entity back. */
    OTHER
  }

  /** Takes remains of bodies. */
  Set<ByteString> among(List<Version> remains) {
    List<Version> old =
        remains.stream()
            .filter(each -> each.getStamp() <= partedAt || Rebirth.isFormerHeader(each.getKey()))
            .toList();
    Set<String> remade =
        madeAgainOnBothSides(
            old.stream().map(each -> Keys.entity(each.getKey())).collect(Collectors.toSet()));
    Set<ByteString> bygone =
        prunedAnywhere(
            old.stream().filter(each -> each.getStamp() <= partedAt).map(Version::getKey).toList());
    old.stream()
        .map(Version::getKey)
        .filter(key -> remade.contains(Keys.entity(key)))
        .forEach(bygone::add);
    List<Version> handedOn = remains.stream().filter(Bygones::isHandedOn).toList();
    Set<String> replaced = replacedSincePruning(handedOn);
    handedOn.stream()
        .map(Version::getKey)
        .filter(key -> replaced.contains(Keys.entity(key)))
        .forEach(bygone::add);
    return bygone;
  }

  /**
   * Remains that a merge has handed on have its stamp, and not the sweep's. They are from the
   * common past all the same if every such merge is, and then the bases lack them only for pruning.
   * Finds those whose id the other side has used again.
   */
  private Set<String> replacedSincePruning(List<Version> handedOn) {
    Set<String> ids = new HashSet<>(Lists.transform(handedOn, each -> Keys.entity(each.getKey())));
    Function<String, Version> inSource = stored(source, ids, Keys::header);
    Function<String, Version> inTarget = stored(target, ids, Keys::header);
    ids.removeIf(id -> inSource.apply(id).hasValue() == inTarget.apply(id).hasValue());
    for (Side base : bases) {
      ids.retainAll(Set.copyOf(base.missing(ids)));
    }
    ids.removeIf(
        id ->
            !(isHandedOn(inSource.apply(id)) && mergedInCommon.test(source))
                && !(isHandedOn(inTarget.apply(id)) && mergedInCommon.test(target)));
    return ids;
  }

  private static boolean isHandedOn(Version version) {
    return Remains.areIn(version) && Remains.writtenAt(version) == 0;
  }

  /** Otherwise the snapshots that still have them would seem to differ from the others. */
  private Set<ByteString> prunedAnywhere(List<ByteString> keys) {
    Set<ByteString> pruned = new HashSet<>();
    for (Side side : Iterables.concat(bases, List.of(source, target))) {
      pruned.addAll(Sets.difference(Set.copyOf(keys), side.newest(keys).keySet()));
    }
    return pruned;
  }

  /** These are two new entities, between which the old one must not decide. */
  private Set<String> madeAgainOnBothSides(Set<String> ids) {
    Map<String, Long> sweeps = new HashMap<>(Maps.asMap(ids, id -> 0L));
    for (Side base : bases) {
      Function<String, Version> header = stored(base, sweeps.keySet(), Keys::header);
      sweeps.keySet().removeIf(id -> !Remains.areIn(header.apply(id)));
      sweeps.replaceAll((id, stamp) -> Math.max(stamp, header.apply(id).getStamp()));
    }
    sweeps.values().removeIf(stamp -> stamp > partedAt);
    Map<String, Use> inSource = uses(source, sweeps);
    Map<String, Use> inTarget = uses(target, sweeps);
    sweeps.keySet().removeIf(id -> !areUnrelated(EnumSet.of(inSource.get(id), inTarget.get(id))));
    return sweeps.keySet();
  }

  /**
   * A put is an update of the old entity, so a deletion conflicts with it. Release 0.3.0 did not
   * mark what it revived, so one side at least must have had no merge that could do that.
   */
  private boolean areUnrelated(Set<Use> uses) {
    return EnumSet.of(Use.CREATED, Use.PUT).containsAll(uses)
        || (uses.equals(EnumSet.of(Use.CREATED, Use.DELETED))
            && (mergedInCommon.test(source) || mergedInCommon.test(target)));
  }

  private static Map<String, Use> uses(Side side, Map<String, Long> sweeps) {
    Function<String, Version> headers = stored(side, sweeps.keySet(), Keys::header);
    Set<String> made = new HashSet<>();
    sweeps.forEach(
        (id, sweep) -> {
          if (isMadeAfter(headers.apply(id), sweep)) {
            made.add(id);
          }
        });
    Function<String, Version> revivals = stored(side, made, Rebirth::revival);
    Function<String, Version> puts = stored(side, made, Rebirth::mark);
    return ImmutableMap.copyOf(
        Maps.transformEntries(
            sweeps,
            (id, sweep) -> {
              Version header = headers.apply(id);
              if (!made.contains(id)) {
                return !Remains.areIn(header) && header.getStamp() > sweep
                    ? Use.DELETED
                    : Use.OTHER;
              } else if (isPartOf(revivals.apply(id), header)) {
                return Use.OTHER;
              }
              return isPartOf(puts.apply(id), header) ? Use.PUT : Use.CREATED;
            }));
  }

  private static boolean isMadeAfter(Version header, long stamp) {
    return (header.hasValue() || Remains.areIn(header)) && Remains.writtenAt(header) > stamp;
  }

  /** Remains that are older than the header are those of an earlier entity. */
  private static boolean isPartOf(Version record, Version header) {
    return record.hasValue() || (Remains.areIn(record) && record.getStamp() >= header.getStamp());
  }

  private static Function<String, Version> stored(
      Side side, Set<String> ids, Function<String, ByteString> key) {
    Map<ByteString, Version> found = side.newest(ids.stream().sorted().map(key).toList());
    return id -> found.getOrDefault(key.apply(id), Version.getDefaultInstance());
  }
}
