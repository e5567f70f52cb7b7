package org.branchgraph.core.merge.decide;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.LinkOrigin;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Entities;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Origins;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.decide.DeletedEntities.Bodies;
import org.branchgraph.core.merge.decide.DeletedEntities.Fate;
import org.branchgraph.core.merge.decide.DeletedEntities.Verdict;
import org.branchgraph.core.merge.remains.CollectedLinkConflicts;
import org.branchgraph.core.merge.remains.Incarnations;
import org.branchgraph.core.merge.remains.SeveredLinks;
import org.branchgraph.core.merge.route.Reroutes;
import org.branchgraph.core.merge.sides.Bases;
import org.branchgraph.core.merge.sides.ChangePager;
import org.branchgraph.core.merge.sides.Conflicts;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Outcome;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.Sides.Attached;
import org.branchgraph.core.merge.sides.WalkMemory;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.view.SpanReader;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the target becomes, for one page of the source's changes at a time and in any order.
 * An entity that one side deleted while the other changed it, or linked it, is a conflict; if it
 * stays, so do those of its links whose other end does.
 */
final class ThreeWay {
  private static final int BODIES_BYTES = 8 << 20;

  private final Sides sides;
  private final Conflicts conflicts;
  private final Edits edits;
  private final ValueMerger fields;
  private final DeletedEntities fates;
  private final Reroutes reroutes;
  private final Incarnations incarnations;
  private final CollectedLinkConflicts collectedLinkConflicts;
  private final ChunkMerger chunks;
  private final WalkMemory memory;

  /** Revived entities of which the target cannot say who removed them. */
  private final List<String> perhapsCollected = new ArrayList<>();

  /** The source has imports of release 0.1.0 that are not marked, so all that it brings is kept. */
  private final boolean keepsAll;

  private boolean dropsSourcesLink;

  ThreeWay(
      Sides sides,
      Conflicts conflicts,
      Edits edits,
      WalkMemory memory,
      Reroutes reroutes,
      Incarnations incarnations,
      CollectedLinkConflicts collectedLinkConflicts,
      ChunkMerger chunks,
      boolean keepsAll) {
    this.chunks = chunks;
    this.collectedLinkConflicts = collectedLinkConflicts;
    this.incarnations = incarnations;
    this.memory = memory;
    this.keepsAll = keepsAll;
    this.sides = sides;
    this.conflicts = conflicts;
    this.edits = edits;
    fields = new ValueMerger(sides.sourceWins(), conflicts, edits);
    fates = new DeletedEntities(sides);
    this.reroutes = reroutes;
  }

  void decide(Difference.Slice changes, Deadline paid) {
    mergeEntities(changes.entities(), paid);
    mergeLinks(changes.links());
  }

  /** The target may have deleted an entity in which the source has changed only chunks. */
  private void decideOwners() {
    List<String> ids = chunks.takeRelinked();
    List<String> revived = new ArrayList<>();
    Map<String, Verdict> verdicts = fates.of(ids);
    for (String id : ids) {
      if (verdicts.getOrDefault(id, Verdict.UNDISPUTED).link() instanceof ByteString link
          && Slots.isLink(link)) {
        meetEnds(link, Map.of(id, verdicts.get(id)), revived);
      }
    }
    revive(revived);
  }

  /** Whether a link goes that the source has changed and still has. */
  boolean dropsSourcesLink() {
    return dropsSourcesLink;
  }

  /** For the links that a limited merge takes besides those that are selected. */
  void decideUnselected(List<RecordChange> links) {
    reroutes.expectUnselected(links);
    Lists.partition(links, MergeSide.SPANS_PER_READ).forEach(this::mergeLinks);
  }

  /** Some at a time, since they may be far larger in the target. */
  private void mergeEntities(List<EntityChange> changes, Deadline paid) {
    SpanReader inTarget = sides.target().bodies(Lists.transform(changes, EntityChange::getId));
    for (int from = 0, to = 0; from < changes.size(); from = to) {
      List<Bodies> bodies = new ArrayList<>();
      for (long bytes = 0; to < changes.size() && bytes < BODIES_BYTES; to++) {
        long earlier = bytes;
        EntityState theirs =
            Entities.state(
                inTarget,
                read -> paid.account().cover(ChangePager.COPIES * (earlier + read), paid));
        bytes += theirs == null ? 0 : theirs.getSerializedSize();
        bodies.add(bodies(changes.get(to), theirs));
      }
      mergeEntities(changes.subList(from, to), bodies);
    }
  }

  private void mergeEntities(List<EntityChange> changes, List<Bodies> bodies) {
    Map<String, Verdict> verdicts = fates.judge(bodies);
    List<String> deleted = new ArrayList<>();
    List<String> withContent = new ArrayList<>();
    List<String> overruled = new ArrayList<>();
    List<String> revived = new ArrayList<>();

    for (int i = 0; i < changes.size(); i++) {
      EntityChange change = changes.get(i);
      String id = change.getId();
      Verdict verdict = verdicts.getOrDefault(id, Verdict.UNDISPUTED);
      if (verdict.unexplained() && change.hasAfter()) {
        reportUnexplainedInTarget(id, verdict, Bases.differ(change.getBefore()));
      } else if (verdict.unexplained()) {
        conflicts.unexplained(id);
      } else if (verdict.isConflict()) {
        conflicts.entity(
            id,
            !change.hasAfter(),
            verdict.changed() ? "changed" : "linked",
            Bases.differ(change.getBefore()));
      }
      switch (verdict.fate()) {
        case UNDISPUTED -> mergeBody(change, bodies.get(i).target(), withContent);
        case KEPT, ABSENT -> edits.keep(Keys.header(id));
        case REVIVED -> revived.add(id);

        case DELETED -> {
          edits.count(1, 0);
          deleted.add(id);
          if (verdict.link() != null) {
            overruled.add(id);
          }
        }
      }
    }
    sides
        .target()
        .forEach(
            Lists.transform(deleted, Entities::body),
            false,
            records ->
                records.forEach(
                    record -> edits.write(Records.detached(Records.tombstone(record.getKey())))));
    edits.copy(sides.source(), Lists.transform(withContent, id -> Spans.of(Keys.content(id))));

    incarnations.deleted(deleted);
    incarnations.returned(
        bodies.stream().filter(Bodies::isNewToTarget).map(Bodies::id).toList(), false);
    removeNewLinks(overruled);
    revive(revived);
  }

  private static Bodies bodies(EntityChange change, @Nullable EntityState theirs) {
    return new Bodies(
        change.getId(),
        change.hasBefore() ? change.getBefore() : null,
        change.hasAfter() ? change.getAfter() : null,
        theirs);
  }

  private void mergeBody(EntityChange change, @Nullable EntityState theirs, List<String> content) {
    String id = change.getId();
    EntityState ours = change.getAfter();
    if (!change.hasAfter()) {
      edits.keep(Keys.header(id));
      return;
    }
    boolean hasLayout =
        Slots.hasLayout(change.getBefore())
            || Slots.hasLayout(ours)
            || (theirs != null && Slots.hasLayout(theirs));
    if (hasLayout) {
      chunks.take(id);
    }
    boolean newContent =
        theirs == null
            ? ours.getContentSize() > 0
            : !hasLayout && fields.takesContent(change, theirs);
    if (theirs == null) {
      ValueMerger.requireWhole(id, ours);
      edits.write(Records.header(id, ours.getType(), ours.getPropsList()));
    }
    boolean kept =
        fields.mergeKept(change, requireNonNullElse(theirs, EntityState.getDefaultInstance()));
    if (theirs == null && !kept) {
      keepImport(id);
    }
    if (theirs == null || fields.mergeTypeAndProps(change, theirs) || newContent || kept) {
      edits.count(1, 0);
      chunks.noteCounted(id);
    }
    if (newContent && ours.getContentSize() == 0) {
      edits.write(Records.tombstone(Keys.content(id)));
    } else if (newContent) {
      content.add(id);
    }
  }

  private void keepImport(String id) {
    if (keepsAll) {
      edits.write(Records.kept(id, true));
    }
  }

  private void mergeLinks(List<RecordChange> changes) {
    List<@Nullable ByteString> inTarget = linksInTarget(changes);
    reroutes.examine(changes, inTarget);
    List<ByteString> removed =
        changes.stream().filter(link -> link.after() == null).map(RecordChange::key).toList();
    Set<ByteString> unexplained =
        Sets.union(
            sides.sourceAbsences().unexplainedLinks(removed),
            collectedLinkConflicts.amongRemoved(removed));
    Map<String, Verdict> verdicts = fates.of(doubtfulEnds(changes, inTarget));
    List<String> revived = new ArrayList<>();
    for (int i = 0; i < changes.size(); i++) {
      RecordChange link = changes.get(i);
      ByteString theirs = inTarget.get(i);
      Set<Fate> ends = verdicts.isEmpty() ? Set.of() : meetEnds(link.key(), verdicts, revived);
      ByteString before = unexplained.contains(link.key()) ? Bases.UNCLEAR_BYTES : link.before();
      ByteString left = link.after() == null ? theirs : theirs == null ? link.after() : null;
      if (!ends.contains(Fate.REVIVED) && Sides.yieldsToRemoval(before, left)) {
        before = left;
      }
      ByteString outliving = ends.contains(Fate.REVIVED) ? null : Sides.outliving(before, left);
      List<@Nullable ByteString> values =
          outliving == null
              ? withMergedOrigins(before, link.after(), theirs)
              : Arrays.asList(theirs, outliving, theirs);
      boolean taken = fields.takes(link.key(), values, () -> conflicts.link(link, theirs));
      ByteString value = values.get(taken && !ends.contains(Fate.KEPT) ? 1 : 2);
      value = reroutes.settled(link.key(), value, sides.sourceWins() ? link.after() : theirs);
      value = ends.stream().anyMatch(Fate::isGone) ? null : value;
      dropsSourcesLink |= value == null && link.after() != null;
      if (Objects.equals(value, theirs)) {
        edits.keep(link.key());
      } else {
        edits.link(link.key(), value);
      }
    }
    revive(revived);
  }

  /**
   * Where both sides have a link, its origins merge by themselves, and only props can conflict. If
   * each side has given it up for the tables that the other has kept, it goes.
   */
  private static List<@Nullable ByteString> withMergedOrigins(
      @Nullable ByteString base, @Nullable ByteString ours, @Nullable ByteString theirs) {
    if (ours == null || theirs == null) {
      return Arrays.asList(base, ours, theirs);
    }
    ByteString known = Bases.UNCLEAR_BYTES.equals(base) ? null : base;
    Set<LinkOrigin> origins = Origins.merged(known, ours, theirs);
    if (origins.isEmpty() && !Origins.of(ours).isEmpty() && !Origins.of(theirs).isEmpty()) {
      boolean sameProps = Objects.equals(Origins.without(ours), Origins.without(theirs));
      return sameProps ? Arrays.asList(theirs, null, theirs) : Arrays.asList(base, ours, theirs);
    }
    return Arrays.asList(
        known == null ? base : Origins.with(known, origins),
        Origins.with(ours, origins),
        Origins.with(theirs, origins));
  }

  /**
   * A user who deletes an entity leaves the remains of the links to it, which would have gone with
   * it had they been live. That matters where the source has written one.
   */
  private List<@Nullable ByteString> linksInTarget(List<RecordChange> changes) {
    List<@Nullable ByteString> values =
        new ArrayList<>(sides.target().values(Lists.transform(changes, RecordChange::key)));
    ListMultimap<String, Integer> byFarEnd = ArrayListMultimap.create();
    for (int i = 0; i < changes.size(); i++) {
      if (changes.get(i).after() != null && values.get(i) != null) {
        byFarEnd.put(Keys.link(changes.get(i).key()).getTarget(), i);
      }
    }
    List<String> absent = sides.target().missing(byFarEnd.keySet());
    // What was so in the base is no change of the target's.
    for (String id : sides.base().missing(absent)) {
      byFarEnd.get(id).removeIf(i -> Objects.equals(changes.get(i).before(), values.get(i)));
    }
    for (String deleted : absent) {
      byFarEnd.removeAll(deleted).forEach(i -> values.set(i, null));
    }
    Map<ByteString, Integer> withNewProps = new LinkedHashMap<>();
    for (int i : byFarEnd.values()) {
      ByteString before = changes.get(i).before();
      if (before != null && !before.equals(Bases.UNCLEAR_BYTES)) {
        withNewProps.put(changes.get(i).key(), i);
      }
    }
    Set<ByteString> severed =
        new SeveredLinks(sides.stored().target()).among(withNewProps.keySet());
    Set<ByteString> inBases = severed;
    for (MergeSide base : sides.stored().bases()) {
      inBases = new SeveredLinks(base).among(inBases);
    }
    Maps.filterKeys(withNewProps, Sets.difference(severed, inBases)::contains)
        .values()
        .forEach(i -> values.set(i, null));
    return values;
  }

  /**
   * The ends that one side may have removed, where that bears on the link. A user's removal of a
   * link is undone only in the target's favour: otherwise the entity goes too, or its conflict
   * stops the merge.
   */
  private List<String> doubtfulEnds(
      List<RecordChange> changes, List<@Nullable ByteString> inTarget) {
    Set<String> ofAdded = new LinkedHashSet<>();
    Set<String> ofRemoved = new LinkedHashSet<>();
    for (int i = 0; i < changes.size(); i++) {
      RecordChange link = changes.get(i);
      if (link.after() != null && inTarget.get(i) == null) {
        ofAdded.addAll(Keys.ends(link.key()));
      } else if (link.after() == null
          && (sides.prefer() == MergeRequest.Side.TARGET
              || Sides.outliving(link.before(), inTarget.get(i)) != null)) {
        ofRemoved.addAll(Keys.ends(link.key()));
      }
    }
    Set<String> doubtful = new LinkedHashSet<>(sides.target().missing(ofAdded));
    doubtful.removeAll(sides.base().missing(doubtful));
    doubtful.addAll(sides.source().missing(ofRemoved));
    return List.copyOf(doubtful);
  }

  /** An entity that the source has only linked is dealt with at the first of those links. */
  private Set<Fate> meetEnds(ByteString link, Map<String, Verdict> verdicts, List<String> revived) {
    Set<Fate> met = EnumSet.noneOf(Fate.class);
    for (String id : new LinkedHashSet<>(Keys.ends(link))) {
      Verdict verdict = verdicts.getOrDefault(id, Verdict.UNDISPUTED);
      met.add(verdict.fate());
      boolean first = !verdict.changed() && link.equals(verdict.link());
      if (verdict.fate() == Fate.ABSENT) {
        edits.keep(Keys.header(id));
      } else if (verdict.fate() == Fate.REVIVED && first) {
        revived.add(id);
      }
      if (first && (verdict.fate() == Fate.ABSENT || verdict.fate() == Fate.REVIVED)) {
        if (verdict.unexplained()) {
          reportUnexplainedInTarget(id, verdict, false);
        } else {
          conflicts.entity(id, false, "linked", false);
        }
      }
    }
    return met;
  }

  private void reportUnexplainedInTarget(String id, Verdict verdict, boolean basesDiffer) {
    conflicts.unexplainedInTarget(id, verdict.changed() ? "changed" : "linked", basesDiffer);
    if (verdict.fate() == Fate.REVIVED) {
      memory.take(id);
      perhapsCollected.add(id);
    }
  }

  /**
   * Call after the last page. The collector takes what an entity leads to along with it, so if one
   * comes back that it may have taken, those do too.
   */
  void finish(Outcome outcome) {
    decideOwners();
    reroutes.finish(outcome);
    while (!perhapsCollected.isEmpty()) {
      MergeSide merged = sides.target().under(outcome.written());
      List<Span> outgoing =
          perhapsCollected.stream().map(id -> Spans.links(id, false, null)).toList();
      perhapsCollected.clear();
      sides
          .source()
          .forEach(
              outgoing,
              false,
              links ->
                  reviveTargets(
                      merged, links.stream().filter(link -> !isLeftToChunks(link)).toList()));
    }
    chunks.finish(outcome);
  }

  private boolean isLeftToChunks(Version link) {
    boolean fillsSlot = Slots.isLink(link.getKey());
    if (fillsSlot) {
      chunks.take(Keys.entity(link.getKey()));
    }
    return fillsSlot;
  }

  private void reviveTargets(MergeSide merged, List<Version> links) {
    List<String> targets =
        links.stream().map(link -> Keys.link(link.getKey()).getTarget()).distinct().toList();
    List<String> missing = merged.missing(targets);
    Set<String> unexplained = sides.targetAbsences().unexplainedEntities(missing);
    List<String> revived = missing.stream().filter(unexplained::contains).toList();
    revived.forEach(memory::take);
    perhapsCollected.addAll(revived);
    edits.copyEntities(sides.source(), revived);
    revived.forEach(this::keepImport);
    Set<String> gone = Sets.difference(Set.copyOf(missing), unexplained);
    Set<ByteString> present = merged.newest(Lists.transform(links, Version::getKey)).keySet();
    links.stream()
        .filter(link -> !present.contains(link.getKey()))
        .filter(link -> !gone.contains(Keys.link(link.getKey()).getTarget()))
        .forEach(link -> edits.link(link.getKey(), link.getValue()));
  }

  /** The links that the source never had are not among its changes. */
  private void removeNewLinks(List<String> deleted) {
    forEachLinkOnce(
        sides.target(),
        deleted,
        Fate.DELETED,
        link -> link.inBase() == null,
        (link, otherEnd) -> edits.link(link.outgoingKey(), null));
  }

  /** Nor are the links that it has left alone. */
  private void revive(List<String> ids) {
    edits.copyEntities(sides.source(), ids);
    incarnations.returned(ids, true);
    ids.forEach(this::keepImport);
    forEachLinkOnce(
        sides.source(),
        ids,
        Fate.REVIVED,
        Attached::isUnchanged,
        (link, otherEnd) -> {
          if (otherEnd.isGone()) {
            edits.keep(Keys.header(link.otherEnd()));
          } else {
            edits.link(link.outgoingKey(), link.record().getValue());
          }
        });
  }

  /** A link between two entities of the same fate is taken up at its source. */
  private void forEachLinkOnce(
      MergeSide side,
      List<String> ids,
      Fate fate,
      Predicate<Attached> wanted,
      BiConsumer<Attached, Fate> action) {
    sides.forEachLink(
        side,
        Sides.links(ids),
        all -> {
          List<Attached> some =
              all.stream().filter(link -> !isLeftToChunks(link.record())).filter(wanted).toList();
          Map<String, Verdict> verdicts = fates.of(Lists.transform(some, Attached::otherEnd));
          for (Attached link : some) {
            Fate otherEnd = verdicts.getOrDefault(link.otherEnd(), Verdict.UNDISPUTED).fate();
            if (link.isOutgoing() || otherEnd != fate) {
              action.accept(link, otherEnd);
            }
          }
        });
  }
}
