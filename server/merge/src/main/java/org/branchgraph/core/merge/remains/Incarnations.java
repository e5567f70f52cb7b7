package org.branchgraph.core.merge.remains;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.StoredSides;

/**
 * Leaves the marks by which later merges know what became of an entity after it was collected: that
 * it was deleted and not pruned, or that it has returned and is no namesake. See {@link Rebirth}.
 *
 * @param marksDeletions whether the cluster's version allows that
 * @param doubtedUntil the source's marks of sweeps up to this stamp may be wrong, which later
 *     merges of the target would not know; 0 if there are none such
 */
public record Incarnations(
    Past source, Past target, boolean marksDeletions, long doubtedUntil, long now, Edits edits) {
  /**
   * A side as it is stored.
   *
   * @param lastSweeps gives the stamps of the last remains of those entities that have had any
   */
  public record Past(MergeSide stored, Function<List<String>, Map<String, Long>> lastSweeps) {
    private Set<String> withMark(List<String> ids, Function<String, ByteString> mark) {
      return where(ids, mark, each -> each.hasValue() || Remains.areIn(each));
    }

    private Set<String> where(
        List<String> ids, Function<String, ByteString> key, Predicate<Version> test) {
      return stored.newest(ids.stream().map(key).toList()).values().stream()
          .filter(test)
          .map(each -> Keys.entity(each.getKey()))
          .collect(Collectors.toSet());
    }
  }

  public void deleted(List<String> ids) {
    if (marksDeletions) {
      Map<String, Long> swept = target.lastSweeps().apply(ids);
      Set<String> revived = target.withMark(ids, Rebirth::revival);
      List<String> marked =
          ids.stream().filter(id -> swept.containsKey(id) || revived.contains(id)).toList();
      Set<String> collected = wereCollected(marked);
      marked.forEach(id -> edits.write(Rebirth.deleted(id, now, collected.contains(id))));
    }
  }

  /** Of the deleted ids, those whose collected entity goes, or has gone with an earlier mark. */
  private Set<String> wereCollected(List<String> ids) {
    Set<String> collected = new HashSet<>(target.where(ids, Keys::header, Remains::areIn));
    // A source that had collected the entity too has deleted a namesake, unless its mark differs.
    collected.removeAll(onceSweptInSource(List.copyOf(collected)));
    collected.addAll(source.where(ids, Rebirth::deletion, Rebirth::deletesCollected));
    collected.addAll(target.where(ids, Rebirth::deletion, Rebirth::deletesCollected));
    collected.addAll(target.where(ids, Rebirth::revival, Version::hasValue));
    return collected;
  }

  /** Takes live entities that give way to remains. That deletes those which are namesakes. */
  public void hidden(List<String> ids) {
    Set<String> revived = target.withMark(ids, Rebirth::revival);
    deleted(ids.stream().filter(id -> !revived.contains(id)).toList());
  }

  /** Takes entities whose sweep the target comes to hold, though it stays without their remains. */
  void passedOver(List<String> ids) {
    if (marksDeletions) {
      Set<String> marked = target.withMark(ids, Rebirth::deletion);
      List<String> unmarked = ids.stream().filter(id -> !marked.contains(id)).toList();
      Function<ByteString, Version> inSource =
          StoredSides.lookUp(
              source.stored(),
              unmarked.stream()
                  .flatMap(id -> Stream.of(Keys.header(id), Rebirth.deletion(id)))
                  .toList());
      for (String id : unmarked) {
        Version header = inSource.apply(Keys.header(id));
        Version mark = inSource.apply(Rebirth.deletion(id));
        // Unless the source has deleted a namesake since, the target deleted what that collected.
        boolean isLast =
            Remains.areIn(header)
                && (!Remains.areIn(mark) || Remains.sweptAt(mark) < Remains.sweptAt(header));
        edits.write(Rebirth.deleted(id, now, isLast || Rebirth.deletesCollected(mark)));
      }
    }
  }

  /**
   * Takes entities that the target lacks, and gets from the source.
   *
   * @param withMarks whether the source's own marks are copied with them
   */
  public void returned(List<String> ids, boolean withMarks) {
    unmarkReturnedRemains(ids);

    Map<String, Long> swept = target.lastSweeps().apply(ids);
    List<String> again = ids.stream().filter(swept::containsKey).toList();
    Map<String, Long> sweptInSource = source.lastSweeps().apply(again);
    Set<String> marked = source.withMark(again, Rebirth::revival);
    for (String id : again) {
      boolean isOld = sweptInSource.getOrDefault(id, 0L) < swept.getOrDefault(id, 0L);
      if (marked.contains(id) ? !withMarks : isOld) {
        edits.write(Records.of(Rebirth.revival(id), ByteString.EMPTY));
      }
    }
    handOnDoubts(doubtedUntil == 0 ? again : ids);
  }

  /** Takes entities that have come from the source. */
  public void handOnDoubts(Collection<String> ids) {
    Iterables.partition(ids, MergeSide.SPANS_PER_READ).forEach(this::markDoubted);
  }

  private void markDoubted(List<String> ids) {
    Set<String> doubted = new TreeSet<>(source.where(ids, Rebirth::doubt, Version::hasValue));
    if (doubtedUntil != 0) {
      Set<String> marked = source.where(ids, Rebirth::revival, Version::hasValue);
      Map<String, Long> swept =
          source.lastSweeps().apply(ids.stream().filter(marked::contains).toList());
      marked.stream()
          .filter(id -> swept.getOrDefault(id, 0L) <= doubtedUntil)
          .forEach(doubted::add);
    }
    doubted.forEach(id -> edits.write(Records.of(Rebirth.doubt(id), ByteString.EMPTY)));
  }

  public Set<String> onceSweptInSource(List<String> ids) {
    return source.lastSweeps().apply(ids).keySet();
  }

  /** Beside remains that have come back, the mark would say that a namesake was deleted. */
  public void unmarkReturnedRemains(List<String> ids) {
    List<String> marked =
        ids.stream().filter(target.withMark(ids, Rebirth::deletion)::contains).toList();
    Set<String> inSource = source.withMark(marked, Rebirth::deletion);
    source.stored().shown().missing(marked).stream()
        .filter(id -> !inSource.contains(id))
        .forEach(id -> edits.write(Records.tombstone(Rebirth.deletion(id))));
  }
}
