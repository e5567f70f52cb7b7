package org.branchgraph.core.merge.remains;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.Conflicts;
import org.branchgraph.core.merge.sides.Picks;
import org.branchgraph.core.merge.sides.Sides;

/**
 * Finds the remains that a merge must do without. Each copy of a branch prunes them at its own
 * time, which must not change the result.
 *
 * <p>Say {@code main} collects a dam and prunes its remains, while a partner's study still has
 * them. They name their sweep, and {@code main} holds that sweep. So it has neither deleted the dam
 * nor missed it, and the study's remains count for nothing.
 *
 * <p>Remains of data formats 3 and 4 have no name. Where the result depends on their origin, the
 * entity is {@link #unproven}. One merge's fibers share an instance.
 */
public final class PrunableRemains {
  /** What a side has last done with an id since it was collected. */
  private enum Use {
    CREATED,
    PUT,
    DELETED,
    /** It has deleted the collected entity, and then made another. */
    REPLACED,
    /** A merge has brought an entity, at a time when it marked a new one as the old one too. */
    MERGED,
    /** Nothing, or a merge has brought the old entity back. */
    OTHER
  }

  private final List<SweptSnapshot> bases;
  private final SweptSnapshot source;
  private final SweptSnapshot target;
  private final long partedAt;
  private final MergeRequest.Side prefer;
  private final SortedMap<String, MergeRequest.Side> unproven = new TreeMap<>();
  private final SortedSet<String> oneOrTwo = new TreeSet<>();
  private final long marksSince;

  /**
   * @param partedAt the sides descend from the bases up to this stamp. A later sweep may have
   *     passed a side by
   */
  public PrunableRemains(
      List<SweptSnapshot> bases,
      SweptSnapshot source,
      SweptSnapshot target,
      long partedAt,
      MergeRequest.Side prefer) {
    this.bases = bases;
    this.source = source;
    this.target = target;
    this.partedAt = partedAt;
    this.prefer = prefer;
    marksSince = parties().stream().mapToLong(SweptSnapshot::marksSince).max().orElseThrow();
  }

  List<SweptSnapshot> parties() {
    return Stream.concat(bases.stream(), Stream.of(source, target)).toList();
  }

  boolean sourceDescendsFromBases() {
    return bases.stream().allMatch(source::descendsFrom);
  }

  long partedAt() {
    return partedAt;
  }

  /** Whether what users did at this stamp may have left no mark, or a wrong one. */
  boolean isBeforeMarks(long stamp) {
    return stamp <= marksSince;
  }

  /** The source's marks are doubted up to this stamp; 0 if the target's are as well. */
  public long doubtedInSourceAlone() {
    long until = source.marksSince();
    return until > target.marksSince() ? until : 0;
  }

  public boolean partedBeforeMarks() {
    return partedAt != 0 && isBeforeMarks(partedAt);
  }

  /** Reports the ids met so far that may name one entity or two. */
  public void listUnproven(Picks picks, Conflicts conflicts) {
    Set<String> leftOut = picks.entitiesLeftOut(List.copyOf(unproven.keySet()));
    Maps.filterKeys(unproven, id -> !leftOut.contains(id)).forEach(conflicts::unproven);

    List<String> ids = new ArrayList<>(oneOrTwo);
    ids.removeAll(picks.entitiesLeftOut(ids));
    ids.removeAll(
        Sides.alike(ids, source.stored().shown().states(ids), target.stored().shown().states(ids)));
    ids.forEach(conflicts::oneOrTwo);
  }

  /** Takes remains of bodies. An entity's other remains count only if its header's do. */
  Set<ByteString> among(List<Version> remains) {
    List<Version> old =
        remains.stream()
            .filter(each -> wasWrittenBeforeParting(each) || Rebirth.isFormerHeader(each.getKey()))
            .toList();
    Set<String> remade = madeAgainOnBothSides(ids(old));
    Set<ByteString> bygone =
        prunedAnywhere(
            old.stream().filter(each -> each.getStamp() <= partedAt).map(Version::getKey).toList());
    old.stream()
        .map(Version::getKey)
        .filter(key -> remade.contains(Keys.entity(key)))
        .forEach(bygone::add);
    List<Version> others =
        remains.stream().filter(each -> !bygone.contains(each.getKey())).toList();
    bygone.addAll(ofPrunedSweeps(others));
    bygone.addAll(withoutName(others));
    bygone.addAll(
        lackedByOneSide(others.stream().filter(each -> !bygone.contains(each.getKey())).toList()));
    return bygone;
  }

  /** An undoing or a rebase gives remains a new stamp, which a copy may lack. */
  private boolean wasWrittenBeforeParting(Version remains) {
    long writtenAt = Remains.writtenAt(remains);
    return (writtenAt == 0 ? Remains.sweptAt(remains) : writtenAt) <= partedAt;
  }

  /** Otherwise the snapshots that still have them would seem to differ from the others. */
  private Set<ByteString> prunedAnywhere(List<ByteString> keys) {
    Set<ByteString> pruned = new HashSet<>();
    for (SweptSnapshot sweptSnapshot : parties()) {
      Set<ByteString> lacking =
          Sets.difference(Set.copyOf(keys), sweptSnapshot.records(keys).keySet());
      Set<String> ids = lacking.stream().map(Keys::entity).collect(Collectors.toSet());
      Function<String, Version> headers = stored(sweptSnapshot, ids, Keys::header);
      Function<String, Version> puts = stored(sweptSnapshot, ids, Rebirth::mark);
      for (ByteString key : lacking) {
        if (!hasReplacedBody(headers.apply(Keys.entity(key)), puts.apply(Keys.entity(key)))) {
          pruned.add(key);
        }
      }
    }
    return pruned;
  }

  /** Such a snapshot shows nothing of the old remains, whether or not it has pruned them. */
  private boolean hasReplacedBody(Version header, Version put) {
    return Remains.sweptAt(header) > partedAt && !isPartOf(put, header);
  }

  /** The same, of those that a merge has carried, and so may have any stamp. */
  private List<ByteString> ofPrunedSweeps(List<Version> remains) {
    Map<Version, GlobalSnapshot> sweeps = new LinkedHashMap<>();
    for (Version each : remains) {
      if (Remains.sweep(each) instanceof GlobalSnapshot sweep
          && source.holds(sweep)
          && target.holds(sweep)) {
        sweeps.put(each, sweep);
      }
    }
    Map<SweptSnapshot, Function<String, Version>> headers = headers(ids(sweeps.keySet()));
    List<ByteString> pruned = new ArrayList<>();
    sweeps.forEach(
        (each, sweep) -> {
          String id = Keys.entity(each.getKey());
          if (isPruned(
              sweep, sweptSnapshot -> requireNonNull(headers.get(sweptSnapshot)).apply(id))) {
            pruned.add(each.getKey());
          }
        });
    return pruned;
  }

  /** Takes a sweep that both sides hold, and gives the header that each snapshot has stored. */
  private boolean isPruned(GlobalSnapshot sweep, Function<SweptSnapshot, Version> header) {
    if (bases.stream().map(header).anyMatch(Version::hasValue)) {
      return false;
    }
    Predicate<SweptSnapshot> lacks =
        sweptSnapshot -> header.apply(sweptSnapshot).getKey().isEmpty();
    // A side that has only merged the sweep may have had the entity, and deleted it.
    return bases.stream().allMatch(lacks)
        || parties().stream()
            .anyMatch(lacks.and(sweptSnapshot -> sweptSnapshot.descendsFrom(sweep)));
  }

  /** What a merge of an earlier release has carried may be common garbage, or a third branch's. */
  private List<ByteString> withoutName(List<Version> remains) {
    Set<String> ids =
        ids(
            remains.stream()
                .filter(each -> Keys.part(each.getKey()) == Part.HEADER)
                .filter(each -> Remains.writtenAt(each) == 0 && Remains.sweep(each) == null)
                .toList());
    bases.forEach(base -> ids.retainAll(Set.copyOf(base.stored().missing(ids))));
    Function<String, Version> inSource = stored(source, ids, Keys::header);
    Function<String, Version> inTarget = stored(target, ids, Keys::header);
    List<ByteString> ignored = new ArrayList<>();
    for (String id : ids) {
      boolean liveInSource = inSource.apply(id).hasValue();
      if (liveInSource != inTarget.apply(id).hasValue() && leaveToPreference(id, liveInSource)) {
        ignored.add(Keys.header(id));
      }
    }
    return ignored;
  }

  /**
   * An earlier release pruned remains that a mirror kept, and so may a source that has forgotten
   * its partner. So if a base has such remains and one side has used the id again, the other's lack
   * of any record may or may not be a deletion.
   */
  private List<ByteString> lackedByOneSide(List<Version> remains) {
    Set<String> ids =
        ids(
            remains.stream()
                .filter(each -> Keys.part(each.getKey()) == Part.HEADER)
                .filter(this::mayBeKeptByABaseAlone)
                .toList());
    Function<String, Version> inSource = stored(source, ids, Keys::header);
    Function<String, Version> inTarget = stored(target, ids, Keys::header);
    ids.removeIf(
        id -> inSource.apply(id).getKey().isEmpty() == inTarget.apply(id).getKey().isEmpty());
    List<Function<String, Version>> inBases =
        bases.stream().map(base -> stored(base, ids, Keys::header)).toList();
    List<ByteString> ignored = new ArrayList<>();
    for (String id : ids) {
      boolean liveInSource = inSource.apply(id).hasValue();
      Version live = (liveInSource ? inSource : inTarget).apply(id);
      List<Version> old = inBases.stream().map(base -> base.apply(id)).toList();
      if (live.hasValue()
          && old.stream().noneMatch(Version::hasValue)
          && old.stream()
              .anyMatch(each -> Remains.areIn(each) && isMadeAfter(live, each.getStamp()))
          && leaveToPreference(id, liveInSource)) {
        ignored.add(Keys.header(id));
      }
    }
    return ignored;
  }

  private boolean mayBeKeptByABaseAlone(Version remains) {
    GlobalSnapshot sweep = Remains.sweep(remains);
    return sweep == null || bases.stream().anyMatch(base -> base.mayKeepAlone(sweep));
  }

  /** Returns whether the live entity counts as a new one, as it does unless its side loses. */
  private boolean leaveToPreference(String id, boolean liveInSource) {
    MergeRequest.Side live = liveInSource ? MergeRequest.Side.SOURCE : MergeRequest.Side.TARGET;
    unproven.put(id, live);
    return prefer == live || prefer == MergeRequest.Side.NEITHER;
  }

  /** These are two new entities, between which the old one must not decide. */
  private Set<String> madeAgainOnBothSides(Set<String> ids) {
    Map<String, Long> sweeps = new HashMap<>(Maps.asMap(ids, id -> 0L));
    Set<String> unnamed = new HashSet<>();
    for (SweptSnapshot base : bases) {
      Function<String, Version> header = stored(base, sweeps.keySet(), Keys::header);
      sweeps.keySet().removeIf(id -> !Remains.areIn(header.apply(id)));
      sweeps.replaceAll((id, stamp) -> Math.max(stamp, Remains.sweptAt(header.apply(id))));
      sweeps.keySet().stream()
          .filter(id -> Remains.sweep(header.apply(id)) == null)
          .forEach(unnamed::add);
    }
    sweeps.values().removeIf(stamp -> stamp > partedAt);
    Map<String, Use> inSource = uses(source, sweeps);
    Map<String, Use> inTarget = uses(target, sweeps);
    sweeps
        .keySet()
        .removeIf(
            id ->
                !areUnrelated(
                    id,
                    requireNonNull(inSource.get(id)),
                    requireNonNull(inTarget.get(id)),
                    unnamed));
    return sweeps.keySet();
  }

  /**
   * A put is an update of the old entity, so a deletion conflicts with it. Release 0.3.0 did not
   * mark what it revived, so after a sweep without a name, that may pass for a created entity.
   */
  private boolean areUnrelated(String id, Use inSource, Use inTarget, Set<String> unnamed) {
    Set<Use> uses = EnumSet.of(inSource, inTarget);
    if (uses.contains(Use.MERGED) && !uses.contains(Use.OTHER)) {
      if (uses.contains(Use.DELETED)) {
        return leaveToPreference(id, inSource == Use.MERGED);
      }
      oneOrTwo.add(id);
      return true;
    }
    return (EnumSet.of(Use.CREATED, Use.PUT, Use.REPLACED).containsAll(uses)
            && !uses.equals(EnumSet.of(Use.REPLACED)))
        || (uses.equals(EnumSet.of(Use.CREATED, Use.DELETED))
            && (!unnamed.contains(id) || leaveToPreference(id, inSource == Use.CREATED)));
  }

  private Map<String, Use> uses(SweptSnapshot side, Map<String, Long> sweeps) {
    Function<String, Version> headers = stored(side, sweeps.keySet(), Keys::header);
    Set<String> made = new HashSet<>();
    sweeps.forEach(
        (id, sweep) -> {
          if (isMadeAfter(headers.apply(id), sweep)) {
            made.add(id);
          }
        });
    Function<String, Version> revivals = stored(side, made, Rebirth::revival);
    Function<String, Version> doubts = stored(side, made, Rebirth::doubt);
    Function<String, Version> puts = stored(side, made, Rebirth::mark);
    Function<String, Version> deletions = stored(side, made, Rebirth::deletion);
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
                return isBeforeMarks(sweep) || isPartOf(doubts.apply(id), header)
                    ? Use.MERGED
                    : Use.OTHER;
              } else if (deletes(deletions.apply(id), sweep)) {
                return Use.REPLACED;
              }
              return isPartOf(puts.apply(id), header) ? Use.PUT : Use.CREATED;
            }));
  }

  /** Whether the mark says that the entity of that sweep was deleted, so that users knew of it. */
  static boolean deletes(Version mark, long sweptAt) {
    return Rebirth.deletesCollected(mark) && Remains.sweptAt(mark) > sweptAt;
  }

  private static boolean isMadeAfter(Version header, long stamp) {
    return (header.hasValue() || Remains.areIn(header)) && Remains.writtenAt(header) > stamp;
  }

  /** Remains that are older than the header are those of an earlier entity. */
  static boolean isPartOf(Version record, Version header) {
    return record.hasValue() || (Remains.areIn(record) && record.getStamp() >= header.getStamp());
  }

  private Map<SweptSnapshot, Function<String, Version>> headers(Set<String> ids) {
    return Maps.toMap(parties(), sweptSnapshot -> stored(sweptSnapshot, ids, Keys::header));
  }

  private static Set<String> ids(Collection<Version> records) {
    return records.stream().map(each -> Keys.entity(each.getKey())).collect(Collectors.toSet());
  }

  private static Function<String, Version> stored(
      SweptSnapshot side, Set<String> ids, Function<String, ByteString> key) {
    Map<ByteString, Version> found = side.records(ids.stream().sorted().map(key).toList());
    return id -> found.getOrDefault(key.apply(id), Version.getDefaultInstance());
  }
}
