package org.branchgraph.core.merge.remains;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.MergeKind;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.StoredSides;
import org.branchgraph.core.merge.sides.StoredSides.Headers;

/**
 * Finds the remains that a rebase, pick or revert must do without. These repeat or undo what users
 * have done, and whoever made an entity under a collected id never saw the old one.
 */
public record RemainsUnseenByReplay(
    MergeKind kind, StoredSides stored, PrunableRemains prunableRemains) {
  /** Takes remains of bodies, and names the bygones among the others too. */
  public Set<ByteString> among(List<Version> all) {
    // A chunk that is made again is the same chunk.
    List<Version> remains =
        all.stream().filter(each -> !Chunks.isChunk(Keys.entity(each.getKey()))).toList();
    Set<ByteString> own =
        new RemainsOfReusedIds(prunableRemains.parties(), kind != MergeKind.MERGE).among(remains);
    own.addAll(ofNamesakes(remains));
    own.addAll(underUndoneCreations(remains));
    return Sets.union(
        own,
        prunableRemains.among(
            remains.stream().filter(each -> !own.contains(each.getKey())).toList()));
  }

  /** The source has put these back in place of an entity that a base has, and so deleted that. */
  private Set<ByteString> underUndoneCreations(List<Version> remains) {
    Map<ByteString, Version> marks =
        stored
            .source()
            .newest(Lists.transform(remains, each -> Rebirth.deletion(Keys.entity(each.getKey()))));
    marks.values().removeIf(mark -> !Remains.areIn(mark));
    List<String> ids = marks.keySet().stream().map(Keys::entity).toList();
    Set<String> old = new HashSet<>();
    for (MergeSide base : stored.bases()) {
      old.addAll(withMark(base, ids, Rebirth::revival));
      // A merge takes a put for an update.
      old.addAll(withMark(base, kind == MergeKind.MERGE ? ids : List.of(), Rebirth::mark));
    }
    return ofEntities(
        remains,
        stored.where(
            ids,
            each ->
                !old.contains(each.id())
                    && marks.get(Rebirth.deletion(each.id())) instanceof Version mark
                    && mark.getStamp() >= each.source().getStamp()
                    && isMadeAgainInABase(each)));
  }

  private static boolean isMadeAgainInABase(Headers headers) {
    return Remains.sweep(headers.source()) instanceof GlobalSnapshot sweep
        && headers.bases().stream()
            .anyMatch(base -> base.hasValue() && base.getStamp() > sweep.getStamp());
  }

  private static Set<ByteString> ofEntities(List<Version> remains, List<String> ids) {
    Set<String> wanted = Set.copyOf(ids);
    return remains.stream()
        .map(Version::getKey)
        .filter(key -> wanted.contains(Keys.entity(key)))
        .collect(Collectors.toSet());
  }

  private Set<ByteString> ofNamesakes(List<Version> remains) {
    if (kind == MergeKind.MERGE) {
      return Set.of();
    }
    List<String> ids = remains.stream().map(each -> Keys.entity(each.getKey())).distinct().toList();
    Function<ByteString, Version> deletions =
        StoredSides.lookUp(stored.source(), Lists.transform(ids, Rebirth::deletion));
    // What a merge has revived is the old entity, and no namesake.
    Set<String> revivedInSource = withMark(stored.source(), ids, Rebirth::revival);
    Set<String> revivedInBase =
        withMark(
            stored.bases().getFirst(),
            kind == MergeKind.REVERT ? ids : List.of(),
            Rebirth::revival);
    return ofEntities(
        remains,
        stored.where(
            ids,
            each ->
                kind == MergeKind.REVERT && each.isLiveInABase()
                    ? wasNew(each, revivedInBase.contains(each.id()))
                    : isNew(each, revivedInSource.contains(each.id()))
                        && !replacesDeleted(each, deletions.apply(Rebirth.deletion(each.id())))));
  }

  /** Since the bases, the source has deleted the old entity, and so has seen it. */
  private boolean replacesDeleted(Headers headers, Version mark) {
    return kind != MergeKind.REVERT
        && headers.bases().stream()
            .allMatch(base -> PrunableRemains.deletes(mark, Remains.sweptAt(base)));
  }

  /** Whether a header of this stamp is of a later entity than the one whose remains these are. */
  public static boolean isMadeAfter(long stamp, Version remains) {
    long writtenAt = Remains.writtenAt(remains);
    return writtenAt == 0
        ? Remains.sweep(remains) instanceof GlobalSnapshot sweep && sweep.getStamp() < stamp
        : writtenAt < stamp;
  }

  private static Set<String> withMark(
      MergeSide side, List<String> ids, Function<String, ByteString> mark) {
    return side.shown().newest(ids.stream().map(mark).toList()).keySet().stream()
        .map(Keys::entity)
        .collect(Collectors.toSet());
  }

  private static boolean wasNew(Headers headers, boolean revived) {
    return Remains.areIn(headers.source()) ? !revived : !Remains.areIn(headers.target());
  }

  private boolean isNew(Headers headers, boolean revived) {
    Version source = headers.source();
    // Other remains in the target hold values that the source has never seen, and may conflict.
    ByteString inTarget = headers.target().getRemains();
    if (!inTarget.isEmpty()
        && headers.bases().stream().noneMatch(base -> base.getRemains().equals(inTarget))) {
      return false;
    }
    // A fork may still have the entity that its parent collected after they parted.
    Predicate<Version> isEarlierSweep =
        base ->
            Remains.areIn(base)
                && switch (kind) {
                  case PICK -> true;
                  case REVERT -> isMadeAfter(source.getStamp(), base);
                  case MERGE, REBASE -> Remains.sweptAt(base) <= prunableRemains.partedAt();
                };
    return source.hasValue() && !revived && headers.bases().stream().allMatch(isEarlierSweep);
  }
}
