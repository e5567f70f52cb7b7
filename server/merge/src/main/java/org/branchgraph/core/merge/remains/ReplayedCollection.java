package org.branchgraph.core.merge.remains;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.Chunks;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.Entities;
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
import org.branchgraph.core.merge.sides.Bases;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeKind;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.StoredSides;
import org.branchgraph.core.merge.sides.WalkMemory;
import org.jspecify.annotations.Nullable;

/**
 * The last step of a rebase, pick or revert: what the source has out of sight goes out of sight in
 * the result. It gets the source's remains, since a tombstone would travel on as a deletion, also
 * to a branch that still uses the collected entity.
 */
final class ReplayedCollection {
  private final MergeKind kind;
  private final Sides sides;
  private final StoredSides stored;
  private final MergeSide wholeSource;
  private final UnaryOperator<Version> withContent;
  private final Edits edits;
  private final MergeSide written;
  private final MergeSide result;

  /**
   * @param wholeSource with all of its remains as live, those of {@link RemainsUnseenByReplay} too
   * @param withContent adds its content to the source's remains of one
   */
  ReplayedCollection(
      MergeKind kind,
      Sides sides,
      StoredSides stored,
      MergeSide wholeSource,
      UnaryOperator<Version> withContent,
      MergeSide written,
      Edits edits) {
    this.kind = kind;
    this.sides = sides;
    this.stored = stored;
    this.wholeSource = wholeSource;
    this.withContent = withContent;
    this.written = written;
    this.edits = edits;
    result = stored.target().storedUnder(written);
  }

  /** Takes the source's changes with their remains, and the entities that the merge has revived. */
  void settle(Iterable<ChangePage> changes, Collection<String> revived, WalkMemory memory) {
    Departures departures = new Departures(sides, stored, written, memory);
    Iterable<List<String>> candidates =
        Iterables.concat(
            Iterables.transform(changes, ReplayedCollection::collected),
            Iterables.partition(revived, MergeSide.SPANS_PER_READ));
    candidates.forEach(departures::examine);
    candidates.forEach(ids -> hide(departures.among(ids)));
    for (ChangePage page : changes) {
      copyPuts(entities(page, change -> change.part().isBody()));
      restoreUnderPuts(page);
      restoreNamesakes(collected(page));
      if (kind == MergeKind.REVERT) {
        unmarkDeletions(CollectedLinkConflicts.undeleted(page));
      } else if (kind == MergeKind.REBASE) {
        copyLinks(
            removed(
                page.list().stream()
                    .filter(each -> each.part() == Part.OUT && !each.remainsAfter().isEmpty())
                    .map(RecordChange::key)
                    .toList()));
      }
    }
  }

  private void unmarkDeletions(List<String> ids) {
    Set<String> absent = Set.copyOf(result.shown().missing(ids));
    ids.stream()
        .filter(id -> !absent.contains(id))
        .forEach(id -> edits.write(Records.tombstone(Rebirth.deletion(id))));
  }

  private void hide(List<String> ids) {
    copyBodies(ids);
    clearEarlierSlots(ids);
    result
        .shown()
        .forEach(
            Lists.transform(ids, id -> Spans.links(id, false, null)),
            false,
            links -> {
              List<ByteString> keys = Lists.transform(links, Version::getKey);
              Function<ByteString, Version> inTarget = StoredSides.lookUp(stored.target(), keys);
              for (Version link : Iterables.filter(links, each -> !Slots.isLink(each.getKey()))) {
                edits.count(
                    0,
                    moreChanges(
                        RecordChange.valueOf(inTarget.apply(link.getKey())),
                        link.getValue(),
                        null));
              }
              copyLinks(keys);
            });
  }

  /** Beside the source's header, they would pass for slots of the entity that is hidden now. */
  private void clearEarlierSlots(List<String> ids) {
    result.forEach(
        Lists.transform(ids, Slots::all),
        false,
        links ->
            links.stream()
                .filter(Remains::areIn)
                .forEach(link -> edits.writeAtBothEnds(Records.tombstone(link.getKey()))));
  }

  /** The entities that were made under these ids have been deleted. */
  private void restoreNamesakes(List<String> collected) {
    List<String> ids =
        Lists.transform(removed(Lists.transform(collected, Keys::header)), Keys::entity);
    copyBodies(ids);
    wholeSource.forEach(
        Sides.links(ids),
        false,
        links -> {
          List<ByteString> keys = removed(Lists.transform(links, Version::getKey));
          Function<ByteString, String> owner = key -> Keys.link(key).getSource();
          Set<String> hidden =
              Set.copyOf(result.shown().missing(keys.stream().map(owner).toList()));
          stored
              .source()
              .newest(keys.stream().filter(key -> hidden.contains(owner.apply(key))).toList())
              .values()
              .forEach(link -> copy(FormerLinks.undone(link)));
        });
  }

  /** A put on remains stays one, and shows no more of them, where the target has left it alone. */
  private void copyPuts(List<String> changed) {
    Set<String> puts = puts(stored.source(), changed);
    Set<String> wanted = new HashSet<>(stored.target().shown().missing(puts));
    if (kind != MergeKind.REVERT) {
      wanted.addAll(kind == MergeKind.REBASE ? puts : puts(stored.target(), List.copyOf(puts)));
    }
    result.shown().missing(puts).forEach(wanted::remove);
    List<String> ids = puts.stream().filter(wanted::contains).toList();
    Bases bases = new Bases(Lists.transform(stored.bases(), MergeSide::shown), false);
    Set<String> leftAlone =
        Sides.alike(ids, bases.states(ids), stored.target().shown().states(ids));
    leftAlone.addAll(stored.target().shown().missing(ids));
    leftAlone.retainAll(
        Sides.alike(ids, sides.target().under(written).states(ids), sides.source().states(ids)));
    copyBodies(List.copyOf(leftAlone));
  }

  /** A removal there would also take the old entity's value, from the branches that have that. */
  private void restoreUnderPuts(ChangePage page) {
    Map<ByteString, Version> removals =
        written.newest(
            page.list().stream()
                .filter(each -> each.part() == Part.PROP || each.part() == Part.CONTENT)
                .filter(each -> each.before() != null && !each.remainsAfter().isEmpty())
                .map(RecordChange::key)
                .toList());
    removals.values().removeIf(each -> Remains.areIn(each) || !each.getValue().isEmpty());
    List<String> ids = removals.keySet().stream().map(Keys::entity).toList();
    Set<String> puts = Sets.intersection(puts(stored.source(), ids), puts(result, ids));
    stored
        .source()
        .newest(removals.keySet().stream().filter(key -> puts.contains(Keys.entity(key))).toList())
        .values()
        .forEach(this::copy);
  }

  private static Set<String> puts(MergeSide stored, List<String> ids) {
    return stored.shown().newest(Lists.transform(ids, Rebirth::mark)).keySet().stream()
        .map(Keys::entity)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Gives them the very records that the source stores. */
  private void copyBodies(List<String> ids) {
    List<String> counted = ids.stream().filter(id -> !Chunks.isChunk(id)).toList();
    var states =
        Stream.of(stored.target(), result, stored.source())
            .map(side -> side.shown().states(counted))
            .toList();
    counted.forEach(
        _ ->
            edits.count(
                moreChanges(states.get(0).next(), states.get(1).next(), states.get(2).next()), 0));
    List<Span> bodies = Lists.transform(ids, Entities::body);
    result.forEach(
        bodies,
        false,
        records -> {
          List<ByteString> keys =
              records.stream().filter(ReplayedCollection::holdsValue).map(Version::getKey).toList();
          Function<ByteString, Version> inSource = StoredSides.lookUp(stored.source(), keys);
          keys.stream()
              .filter(key -> !holdsValue(inSource.apply(key)) && !Rebirth.isDeletion(key))
              .forEach(key -> edits.writeAtBothEnds(Records.tombstone(key)));
        });
    stored
        .source()
        .forEach(
            bodies,
            true,
            records -> {
              Set<ByteString> stale =
                  StoredSides.staleAmong(
                      stored.source(),
                      records.stream()
                          .filter(Remains::areIn)
                          .map(each -> Records.detached(each).getKey())
                          .toList());
              records.stream()
                  .filter(each -> holdsValue(each) && !stale.contains(each.getKey()))
                  // A revert leaves a new mark, which an earlier one must not replace.
                  .filter(each -> kind != MergeKind.REVERT || !Rebirth.isDeletion(each.getKey()))
                  .forEach(this::copy);
            });
  }

  private void copyLinks(List<ByteString> keys) {
    stored.source().newest(keys).values().forEach(this::copy);
  }

  private void copy(Version record) {
    boolean lacksContent = Remains.areIn(record) && Keys.part(record.getKey()) == Part.CONTENT;
    edits.writeAtBothEnds(
        (lacksContent ? withContent.apply(record) : record).toBuilder().clearStamp().build());
  }

  /** Those of the records that have been given a plain tombstone. */
  private List<ByteString> removed(List<ByteString> keys) {
    return written.newest(keys).values().stream()
        .filter(each -> !holdsValue(each))
        .map(Version::getKey)
        .toList();
  }

  /** By how much the count of changes grows if one result takes the place of another. */
  private static int moreChanges(
      @Nullable Object inTarget, @Nullable Object was, @Nullable Object is) {
    return (Objects.equals(inTarget, was) ? 1 : 0) - (Objects.equals(inTarget, is) ? 1 : 0);
  }

  private static boolean holdsValue(Version record) {
    return record.hasValue() || Remains.areIn(record);
  }

  private static List<String> collected(ChangePage page) {
    return entities(page, each -> each.part() == Part.HEADER && !each.remainsAfter().isEmpty());
  }

  private static List<String> entities(ChangePage page, Predicate<RecordChange> which) {
    return page.list().stream()
        .filter(which)
        .map(each -> Keys.entity(each.key()))
        .distinct()
        .toList();
  }
}
