package org.branchgraph.core.merge;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.core.compare.Change;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Entities;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.Fates.Bodies;
import org.branchgraph.core.merge.Fates.Fate;
import org.branchgraph.core.merge.Fates.Verdict;
import org.branchgraph.core.merge.Sides.Attached;
import org.jspecify.annotations.Nullable;

/**
 * Decides what the target becomes, for one page of the source's changes at a time and in any order.
 * An entity that one side deleted while the other changed it, or linked it, is a conflict; if it
 * stays, so do those of its links whose other end does.
 */
final class ThreeWay {
  private final Sides sides;
  private final Conflicts conflicts;
  private final Outcome outcome;
  private final Fields fields;
  private final Fates fates;
  private long entities;
  private long links;

  ThreeWay(Sides sides, Conflicts conflicts, Outcome outcome) {
    this.sides = sides;
    this.conflicts = conflicts;
    this.outcome = outcome;
    fields = new Fields(sides.sourceWins(), conflicts, outcome);
    fates = new Fates(sides);
  }

  /** How many of the target's entities have been changed so far. */
  long entities() {
    return entities;
  }

  long links() {
    return links;
  }

  void decide(Difference.Slice changes) {
    mergeEntities(changes.entities());
    mergeLinks(changes.links());
  }

  private void mergeEntities(List<EntityChange> changes) {
    List<List<Version>> inTarget =
        sides.target().read(changes.stream().map(each -> Entities.body(each.getId())).toList());
    List<Bodies> bodies =
        Streams.zip(changes.stream(), inTarget.stream(), ThreeWay::bodies).toList();
    Map<String, Verdict> verdicts = fates.judge(bodies);
    List<String> withContent = new ArrayList<>();
    List<String> overruled = new ArrayList<>();
    List<String> revived = new ArrayList<>();
    for (int i = 0; i < changes.size(); i++) {
      EntityChange change = changes.get(i);
      String id = change.getId();
      Verdict verdict = verdicts.getOrDefault(id, Verdict.UNDISPUTED);
      if (verdict.isConflict()) {
        conflicts.entity(id, !change.hasAfter(), verdict.changed() ? "changed" : "linked");
      }
      switch (verdict.fate()) {
        case UNDISPUTED -> mergeBody(change, bodies.get(i).target(), withContent);
        case KEPT, ABSENT -> outcome.keep(Keys.header(id));
        case REVIVED -> revived.add(id);
        case DELETED -> {
          entities++;
          inTarget.get(i).forEach(record -> outcome.write(Records.tombstone(record.getKey())));
          if (verdict.link() != null) {
            overruled.add(id);
          }
        }
      }
    }
    copyContent(withContent);
    removeNewLinks(overruled);
    revive(revived);
  }

  private static Bodies bodies(EntityChange change, List<Version> inTarget) {
    return new Bodies(
        change.getId(),
        change.hasBefore() ? change.getBefore() : null,
        change.hasAfter() ? change.getAfter() : null,
        Entities.state(inTarget));
  }

  private void mergeBody(EntityChange change, @Nullable EntityState theirs, List<String> content) {
    String id = change.getId();
    EntityState ours = change.getAfter();
    if (!change.hasAfter()) {
      outcome.keep(Keys.header(id));
      return;
    }
    boolean newContent =
        theirs == null ? ours.getContentSize() > 0 : fields.takesContent(change, theirs);
    if (theirs == null) {
      outcome.write(Records.header(id, ours.getType(), ours.getPropsList()));
    }
    if (theirs == null || fields.mergeTypeAndProps(change, theirs) || newContent) {
      entities++;
    }
    if (newContent && ours.getContentSize() == 0) {
      outcome.write(Records.tombstone(Keys.content(id)));
    } else if (newContent) {
      content.add(id);
    }
  }

  private void copyContent(List<String> ids) {
    copy(ids.stream().map(id -> Spans.of(Keys.content(id))).toList());
  }

  private void copy(List<Span> spans) {
    sides.source().forEach(spans, true, records -> records.forEach(outcome::write));
  }

  private void mergeLinks(List<Change> changes) {
    List<@Nullable ByteString> inTarget =
        sides.target().values(Lists.transform(changes, Change::key));
    Map<String, Verdict> verdicts = fates.of(doubtfulEnds(changes, inTarget));
    List<String> revived = new ArrayList<>();
    for (int i = 0; i < changes.size(); i++) {
      Change link = changes.get(i);
      ByteString theirs = inTarget.get(i);
      Set<Fate> ends = verdicts.isEmpty() ? Set.of() : meetEnds(link.key(), verdicts, revived);
      boolean taken =
          fields.takes(
              link.key(),
              Arrays.asList(link.before(), link.after(), theirs),
              () -> conflicts.link(link, theirs));
      ByteString value = taken && !ends.contains(Fate.KEPT) ? link.after() : theirs;
      value = ends.stream().anyMatch(Fate::isGone) ? null : value;
      if (Objects.equals(value, theirs)) {
        outcome.keep(link.key());
      } else {
        writeLink(link.key(), value);
      }
    }
    revive(revived);
  }

  /**
   * The ends that one side may have deleted, where that bears on the link. A removal is undone only
   * in the target's favour: otherwise the entity goes too, or its conflict stops the merge.
   */
  private List<String> doubtfulEnds(List<Change> changes, List<@Nullable ByteString> inTarget) {
    Set<String> ofAdded = new LinkedHashSet<>();
    Set<String> ofRemoved = new LinkedHashSet<>();
    for (int i = 0; i < changes.size(); i++) {
      Change link = changes.get(i);
      if (link.after() != null && inTarget.get(i) == null) {
        ofAdded.addAll(ends(link.key()));
      } else if (link.after() == null && sides.prefer() == MergeRequest.Side.TARGET) {
        ofRemoved.addAll(ends(link.key()));
      }
    }
    Set<String> doubtful = new LinkedHashSet<>(sides.target().missing(ofAdded));
    sides.base().missing(doubtful).forEach(doubtful::remove);
    doubtful.addAll(sides.source().missing(ofRemoved));
    return List.copyOf(doubtful);
  }

  /** An entity that the source has only linked is dealt with at the first of those links. */
  private Set<Fate> meetEnds(ByteString link, Map<String, Verdict> verdicts, List<String> revived) {
    Set<Fate> met = EnumSet.noneOf(Fate.class);
    for (String id : new LinkedHashSet<>(ends(link))) {
      Verdict verdict = verdicts.getOrDefault(id, Verdict.UNDISPUTED);
      met.add(verdict.fate());
      boolean first = !verdict.changed() && link.equals(verdict.link());
      if (verdict.fate() == Fate.ABSENT) {
        outcome.keep(Keys.header(id));
      } else if (verdict.fate() == Fate.REVIVED && first) {
        revived.add(id);
      }
      if (first && (verdict.fate() == Fate.ABSENT || verdict.fate() == Fate.REVIVED)) {
        conflicts.entity(id, false, "linked");
      }
    }
    return met;
  }

  /** The links that the source never had are not among its changes. */
  private void removeNewLinks(List<String> deleted) {
    forEachLinkOnce(
        sides.target(),
        deleted,
        Fate.DELETED,
        link -> link.inBase() == null,
        (link, otherEnd) -> writeLink(link.outgoingKey(), null));
  }

  /** Nor are the links that it has left alone. */
  private void revive(List<String> ids) {
    entities += ids.size();
    copy(ids.stream().map(Entities::body).toList());
    forEachLinkOnce(
        sides.source(),
        ids,
        Fate.REVIVED,
        Attached::isUnchanged,
        (link, otherEnd) -> {
          if (otherEnd.isGone()) {
            outcome.keep(Keys.header(link.otherEnd()));
          } else {
            writeLink(link.outgoingKey(), link.record().getValue());
          }
        });
  }

  /** A link between two entities of the same fate is taken up at its source. */
  private void forEachLinkOnce(
      Side side,
      List<String> ids,
      Fate fate,
      Predicate<Attached> wanted,
      BiConsumer<Attached, Fate> action) {
    sides.forEachLink(
        side,
        ids,
        all -> {
          List<Attached> some = all.stream().filter(wanted).toList();
          Map<String, Verdict> verdicts = fates.of(Lists.transform(some, Attached::otherEnd));
          for (Attached link : some) {
            Fate otherEnd = verdicts.getOrDefault(link.otherEnd(), Verdict.UNDISPUTED).fate();
            if (link.isOutgoing() || otherEnd != fate) {
              action.accept(link, otherEnd);
            }
          }
        });
  }

  private void writeLink(ByteString outgoing, @Nullable ByteString value) {
    links++;
    for (ByteString key : List.of(outgoing, Keys.mirrorOf(outgoing))) {
      outcome.write(value == null ? Records.tombstone(key) : Records.of(key, value));
    }
  }

  private static List<String> ends(ByteString outgoing) {
    return List.of(Keys.entity(outgoing), Keys.rest(outgoing).get(1));
  }
}
