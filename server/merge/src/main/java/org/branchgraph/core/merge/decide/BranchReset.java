package org.branchgraph.core.merge.decide;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.LinkFate;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.remains.CollectedLinkConflicts;
import org.branchgraph.core.merge.remains.FormerLinks;
import org.branchgraph.core.merge.remains.Incarnations;
import org.branchgraph.core.merge.remains.RemainsUnseenByReplay;
import org.branchgraph.core.merge.remains.UndoneDeletions;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.StoredSides;

/**
 * Gives the target the very records of another snapshot. With the target as its own base nothing
 * can conflict, and unlike a merge this also brings back the garbage that was collected since.
 *
 * <p>That goes for the collector's remains too. Later merges take those for live, and would
 * otherwise see a change that was undone, or a deletion of what was only collected.
 *
 * @param withContent adds its content to the remains of one
 */
public record BranchReset(
    MergeSide source,
    MergeSide target,
    CollectedLinkConflicts.Side storedSource,
    UnaryOperator<Version> withContent,
    UndoneDeletions undone,
    Incarnations incarnations,
    Edits edits) {
  /** Takes the pages of the difference from the target to the source, with remains. */
  void write(Iterator<ChangePage> pages) {
    ByteString lastBody = ByteString.EMPTY;
    ByteString lastReplaced = ByteString.EMPTY;
    while (pages.hasNext()) {
      List<Span> contents = new ArrayList<>();
      List<Version> collected = new ArrayList<>();
      List<RecordChange> changes = withoutOutdated(withoutLastingDeletions(pages.next().list()));
      List<String> touched = new ArrayList<>();
      markIncarnations(changes);
      Set<ByteString> unlinked = unlinked(changes);
      Set<String> namesakes =
          incarnations.onceSweptInSource(
              entities(
                  changes,
                  each ->
                      revives(each)
                          && RemainsUnseenByReplay.isMadeAfter(each.stamp(), remainsBefore(each))));
      for (RecordChange change : changes) {
        ByteString key = change.key();
        if (revives(change) && !namesakes.contains(Keys.entity(key))) {
          edits.write(Records.of(Rebirth.revival(Keys.entity(key)), ByteString.EMPTY));
        } else if (change.part() == Part.HEADER) {
          lastReplaced = key;
        } else if (Rebirth.isRevival(key) && !Keys.sameEntity(key, lastReplaced)) {
          // The mark says where the header came from, so it changes only with that.
          continue;
        }
        boolean visible =
            !Objects.equals(change.before(), change.after()) && !Slots.isChunkOrLink(key);
        if (visible && change.part() == Part.OUT) {
          edits.count(0, 1);
        } else if (visible && !Keys.sameEntity(key, lastBody)) {
          lastBody = key;
          touched.add(Keys.entity(key));
        }
        if (change.part() == Part.CONTENT && change.after() != null) {
          contents.add(Spans.of(key));
        } else if (change.part() == Part.HEADER && !change.remainsAfter().isEmpty()) {
          collected.add(inSource(change));
        } else {
          edits.writeAtBothEnds(
              unlinked.contains(key)
                  ? FormerLinks.undone(
                      inSource(change).toBuilder().setStamp(change.stamp()).build())
                  : inSource(change));
        }
      }
      // Other records may hold the same values.
      edits.count(
          touched.size()
              - Sides.alike(touched, source.states(touched), target.states(touched)).size(),
          0);
      undone.rename(collected).forEach(edits::writeAtBothEnds);
      edits.copy(source, contents);
    }
  }

  /**
   * With a new stamp, a link's remains would seem later than the deletion of its far end, and an
   * earlier entity's would pass for the later one's.
   */
  private List<RecordChange> withoutOutdated(List<RecordChange> changes) {
    List<ByteString> remains =
        changes.stream()
            .filter(each -> !each.remainsAfter().isEmpty())
            .map(RecordChange::key)
            .toList();
    List<ByteString> links = remains.stream().filter(key -> Keys.part(key) == Part.OUT).toList();
    Set<ByteString> outdated = new HashSet<>(storedSource.withFate(links, LinkFate.SEVERED));
    outdated.addAll(StoredSides.staleAmong(storedSource.stored(), remains));
    return changes.stream()
        .map(
            each ->
                outdated.contains(each.key())
                    ? new RecordChange(each.key(), each.before(), null)
                    : each)
        .toList();
  }

  /** The mark of a deletion goes only if its entity comes back. */
  private List<RecordChange> withoutLastingDeletions(List<RecordChange> changes) {
    Set<String> absent =
        Set.copyOf(
            source.missing(
                changes.stream()
                    .map(RecordChange::key)
                    .filter(Rebirth::isDeletion)
                    .map(Keys::entity)
                    .toList()));
    return changes.stream()
        .filter(
            each ->
                !Rebirth.isDeletion(each.key())
                    || each.remainsBefore().isEmpty()
                    || !absent.contains(Keys.entity(each.key())))
        .toList();
  }

  private void markIncarnations(List<RecordChange> changes) {
    incarnations.deleted(
        entities(changes, each -> each.after() == null && each.remainsAfter().isEmpty()));
    incarnations.hidden(
        entities(changes, each -> each.before() != null && !each.remainsAfter().isEmpty()));
    incarnations.unmarkReturnedRemains(
        entities(
            changes,
            each ->
                each.before() == null
                    && each.remainsBefore().isEmpty()
                    && !each.remainsAfter().isEmpty()));
    incarnations.returned(
        entities(changes, each -> each.before() == null && !each.hasRemains()), true);
  }

  private static List<String> entities(List<RecordChange> changes, Predicate<RecordChange> header) {
    return changes.stream()
        .filter(each -> each.part() == Part.HEADER && header.test(each))
        .map(each -> Keys.entity(each.key()))
        .toList();
  }

  /** The links of live entities that become {@link FormerLinks} again. */
  private Set<ByteString> unlinked(List<RecordChange> changes) {
    Set<ByteString> links =
        changes.stream()
            .filter(
                each ->
                    each.part() == Part.OUT
                        && (each.before() != null || Remains.sweep(remainsBefore(each)) != null)
                        && !each.remainsAfter().isEmpty())
            .map(RecordChange::key)
            .collect(Collectors.toCollection(LinkedHashSet::new));
    Set<String> collected = Set.copyOf(source.missing(links.stream().map(Keys::entity).toList()));
    links.removeIf(link -> collected.contains(Keys.entity(link)));
    return links;
  }

  /**
   * Takes the pages of the difference in incoming links. A revival may have left one of those
   * changed without its outgoing record.
   */
  void mendIncoming(Iterator<ChangePage> pages, MergeSide written) {
    while (pages.hasNext()) {
      List<RecordChange> changes = pages.next().list();
      Set<ByteString> done = written.newest(Lists.transform(changes, RecordChange::key)).keySet();
      changes.stream()
          .filter(each -> !done.contains(each.key()))
          .forEach(each -> edits.write(Records.detached(inSource(each))));
    }
  }

  /** Without the mark, a merge would take it for a new entity under a collected id. */
  private static boolean revives(RecordChange change) {
    return change.part() == Part.HEADER
        && change.after() != null
        && !change.remainsBefore().isEmpty();
  }

  private static Version remainsBefore(RecordChange change) {
    return Version.newBuilder().setRemains(change.remainsBefore()).build();
  }

  private Version inSource(RecordChange change) {
    if (change.after() != null) {
      return Records.of(change.key(), change.after());
    }
    Version gone =
        Records.tombstone(change.key()).toBuilder().setRemains(change.remainsAfter()).build();
    return change.part() == Part.CONTENT && Remains.areIn(gone) ? withContent.apply(gone) : gone;
  }
}
