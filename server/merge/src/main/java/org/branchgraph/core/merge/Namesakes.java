package org.branchgraph.core.merge;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.StoredSides.Headers;

/**
 * Finds the remains that a rebase, pick or revert must do without. These repeat or undo what users
 * have done, and whoever made an entity under a collected id never saw the old one.
 */
record Namesakes(MergeKind kind, StoredSides stored, Bygones bygones) {
  /** Takes remains of bodies, and names the bygones among the others too. */
  Set<ByteString> among(List<Version> remains) {
    Set<ByteString> own = ofNamesakes(remains);
    return Sets.union(
        own, bygones.among(remains.stream().filter(each -> !own.contains(each.getKey())).toList()));
  }

  private Set<ByteString> ofNamesakes(List<Version> remains) {
    if (kind == MergeKind.MERGE) {
      return Set.of();
    }
    List<String> ids = remains.stream().map(each -> Keys.entity(each.getKey())).distinct().toList();
    MergeSide later = kind == MergeKind.REVERT ? stored.bases().getFirst() : stored.source();
    Function<ByteString, Version> marks =
        StoredSides.lookUp(later, Lists.transform(ids, Rebirth::revival));
    Set<String> made =
        Set.copyOf(
            stored.where(
                ids, each -> isNew(each, marks.apply(Rebirth.revival(each.id())).hasValue())));
    return remains.stream()
        .map(Version::getKey)
        .filter(key -> made.contains(Keys.entity(key)))
        .collect(Collectors.toSet());
  }

  /** What a merge has revived is the old entity, and no namesake. */
  private boolean isNew(Headers headers, boolean revived) {
    Version source = headers.source();
    if (kind == MergeKind.REVERT) {
      return headers.isLiveInABase()
          && (Remains.areIn(source) ? !revived : !Remains.areIn(headers.target()));
    }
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
                && (kind == MergeKind.PICK || base.getStamp() <= bygones.partedAt());
    return source.hasValue() && !revived && headers.bases().stream().allMatch(isEarlierSweep);
  }
}
