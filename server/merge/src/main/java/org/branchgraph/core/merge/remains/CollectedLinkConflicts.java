package org.branchgraph.core.merge.remains;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.LinkFate;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.compare.Uncollected;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.Conflicts;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.StoredReader;
import org.branchgraph.core.merge.sides.StoredSides;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/**
 * Reports a conflict for each link that one side still has, while the other has collected it and
 * then made its far end anew. Whoever did that never saw the link.
 */
public record CollectedLinkConflicts(
    Sides sides,
    PrunableRemains prunableRemains,
    Side source,
    Side target,
    Conflicts conflicts,
    Edits edits) {
  /** The source or the target. */
  public record Side(
      StoredReader reads, Uncollected uncollected, MergeSide stored, Supplier<View> view) {
    public List<ByteString> withFate(List<ByteString> links, LinkFate... wanted) {
      List<Version> remains =
          stored.newest(links).values().stream().filter(Remains::areIn).toList();
      Map<ByteString, LinkFate> fates =
          uncollected.fates(view.get(), remains, reads.deadline().get());
      return List.copyOf(Maps.filterValues(fates, Set.of(wanted)::contains).keySet());
    }
  }

  /** Takes entities that come back or go. Under those, such remains would pass for former links. */
  void clearInTarget(List<String> ids, MergeSide written) {
    forEachLink(
        ids,
        written,
        links ->
            target
                .withFate(links, LinkFate.SEVERED)
                .forEach(link -> edits.writeAtBothEnds(Records.tombstone(link))));
  }

  /** Takes entities that come back. */
  void inTarget(List<String> ids, MergeSide written) {
    forEachLink(ids, written, this::inTarget);
    clearInTarget(ids, written);
  }

  private void inTarget(List<ByteString> links) {
    Map<ByteString, Version> severed =
        severed(target, source, target.withFate(links, LinkFate.SEVERED, LinkFate.COLLECTED));
    // One whose props the source has changed has had its conflict.
    Iterator<@Nullable ByteString> inBase =
        sides.base().links(List.copyOf(severed.keySet())).iterator();
    severed.values().removeIf(link -> !Objects.equals(inBase.next(), MergeSide.value(link)));
    severed.forEach(
        (key, link) -> {
          conflicts.link(new RecordChange(key, link.getValue(), link.getValue()), null);
          if (sides.sourceWins()) {
            edits.writeAtBothEnds(Records.of(key, link.getValue()));
          } else {
            edits.writeAtBothEnds(Records.tombstone(key));
          }
        });
  }

  /** The target's collected links from these entities, unless they have been decided. */
  private void forEachLink(
      List<String> ids, MergeSide written, Consumer<List<ByteString>> visitor) {
    target
        .stored()
        .forEach(
            Lists.transform(ids, id -> Spans.links(id, false, null)),
            false,
            records -> {
              List<ByteString> links =
                  records.stream().filter(Remains::areIn).map(Version::getKey).toList();
              Set<ByteString> decided = written.newest(links).keySet();
              visitor.accept(links.stream().filter(link -> !decided.contains(link)).toList());
            });
  }

  /** Of the links that the source has removed, those that are in conflict for it. */
  public Set<ByteString> amongRemoved(List<ByteString> links) {
    return severed(source, target, source.withFate(links, LinkFate.SEVERED)).keySet();
  }

  /** Takes a page of the source's changes, for the deletions that have left no mark. */
  void inSource(ChangePage changes, MergeSide written) {
    List<ByteString> collected =
        changes.list().stream()
            .filter(
                each ->
                    each.part() == Part.OUT
                        && each.before() != null
                        && !each.remainsAfter().isEmpty())
            .map(RecordChange::key)
            .toList();
    Map<ByteString, Version> severed =
        severed(source, target, source.withFate(collected, LinkFate.COLLECTED));
    severed.keySet().removeAll(written.newest(List.copyOf(severed.keySet())).keySet());
    severed.forEach(
        (key, link) -> {
          conflicts.link(new RecordChange(key, link.getValue(), null), link.getValue());
          if (sides.sourceWins()) {
            edits.link(key, null);
          }
        });
  }

  /** The entities whose mark of a deletion the source lacks. */
  static List<String> undeleted(ChangePage changes) {
    return changes.list().stream()
        .filter(each -> Rebirth.isDeletion(each.key()) && each.remainsAfter().isEmpty())
        .map(each -> Keys.entity(each.key()))
        .toList();
  }

  /** With the other side's records. One that a base lacks was added there, to whatever is now. */
  private Map<ByteString, Version> severed(Side side, Side other, List<ByteString> links) {
    Set<ByteString> suspects =
        new SeveredLinks(side.stored(), prunableRemains::isBeforeMarks)
            .among(new LinkedHashSet<>(links));
    Map<ByteString, Version> severed = other.stored().shown().newest(List.copyOf(suspects));
    severed.keySet().removeIf(Slots::isLink);
    for (MergeSide base : sides.stored().bases()) {
      severed.keySet().retainAll(base.shown().newest(List.copyOf(severed.keySet())).keySet());
    }
    Function<ByteString, Version> remains =
        StoredSides.lookUp(side.stored(), List.copyOf(severed.keySet()));
    severed
        .keySet()
        .removeIf(
            link ->
                !prunableRemains.isBeforeMarks(remains.apply(link).getStamp())
                    && side.reads().lastDeletion(side.view().get(), Keys.link(link).getTarget())
                        <= remains.apply(link).getStamp());
    return severed;
  }
}
