package org.branchgraph.core.merge.remains;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.branchgraph.api.GlobalSnapshot;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeKind;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.StoredSides;
import org.branchgraph.core.merge.sides.WalkMemory;

/**
 * Decides about the links that a base has, while the source has only their remains under an id that
 * was used again. Either the collector took such a link, and it stays in the target. Or it was made
 * again and that was undone, which removes it wherever it has arrived since, and nowhere else. The
 * same holds if the sweep came before the sides parted.
 *
 * <p>So a revert or reset leaves no tombstone there, but <em>undone</em> remains. These name the
 * stamp of the earlier remains, in the place where a header's name their sweep.
 */
public final class FormerLinks {
  private final MergeKind kind;
  private final StoredSides stored;
  private final PrunableRemains prunableRemains;
  private final WalkMemory memory;
  private final Set<ByteString> removed = new LinkedHashSet<>();

  public FormerLinks(
      MergeKind kind, StoredSides stored, PrunableRemains prunableRemains, WalkMemory memory) {
    this.prunableRemains = prunableRemains;
    this.kind = kind;
    this.stored = stored;
    this.memory = memory;
  }

  /** Takes a link's remains, with their stamp. */
  public static Version undone(Version link) {
    return Remains.sweep(link) == null
        ? Remains.withSweep(link, GlobalSnapshot.newBuilder().setStamp(link.getStamp()).build())
        : link.toBuilder().clearStamp().build();
  }

  /** Those of the links that the source counts as having removed. */
  public Set<ByteString> removedAmong(List<ByteString> links) {
    Map<ByteString, Version> found = stored.source().newest(links);
    if (kind == MergeKind.MERGE || kind == MergeKind.PICK) {
      // A base on another line may have the old link, unless the sweep lies in its past too.
      boolean basesAreOwn = kind == MergeKind.PICK || prunableRemains.sourceDescendsFromBases();
      Set<String> revived = revivedInABase(found.keySet());
      found
          .values()
          .removeIf(
              link ->
                  !(basesAreOwn && Remains.sweep(link) != null)
                      && (Remains.sweptAt(link) > prunableRemains.partedAt()
                          || revived.contains(Keys.entity(link.getKey()))));
    }
    if (kind == MergeKind.MERGE) {
      for (MergeSide side : Iterables.concat(stored.bases(), List.of(stored.target()))) {
        spareOlder(found, side, link -> link);
        spareOlder(found, side, link -> Keys.header(Keys.entity(link)));
      }
    }
    // A rebase copies all of its source's remains as they are.
    if (kind != MergeKind.REBASE) {
      found.values().stream()
          .map(link -> Records.detached(link).getKey())
          .filter(removed::add)
          .forEach(link -> memory.take(link.size()));
    }
    return found.keySet();
  }

  /** Takes out the links for which the side has had a record since before their sweep. */
  private static void spareOlder(
      Map<ByteString, Version> links, MergeSide side, UnaryOperator<ByteString> record) {
    Map<ByteString, Version> live =
        side.shown().newest(links.keySet().stream().map(record).toList());
    links
        .values()
        .removeIf(
            link ->
                live.get(record.apply(link.getKey())) instanceof Version theirs
                    && theirs.getStamp() <= Remains.sweptAt(link));
  }

  private Set<String> revivedInABase(Set<ByteString> links) {
    List<ByteString> marks =
        links.stream().map(link -> Rebirth.revival(Keys.entity(link))).toList();
    return stored.bases().stream()
        .flatMap(base -> base.shown().newest(marks).keySet().stream())
        .map(Keys::entity)
        .collect(Collectors.toSet());
  }

  /** Puts undone remains in the place of the tombstones that those links have been given. */
  public void markUndone(MergeSide written, Edits edits) {
    for (List<ByteString> some : Iterables.partition(removed, MergeSide.SPANS_PER_READ)) {
      Map<ByteString, Version> gone = written.newest(some);
      gone.values().removeIf(link -> link.hasValue() || Remains.areIn(link));
      stored
          .source()
          .newest(List.copyOf(gone.keySet()))
          .values()
          .forEach(link -> edits.writeAtBothEnds(undone(link)));
    }
  }
}
