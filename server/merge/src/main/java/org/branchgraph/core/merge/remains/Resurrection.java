package org.branchgraph.core.merge.remains;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.branchgraph.core.compare.Entities;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Outcome;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.WalkMemory;

/**
 * Brings collection back into an outcome that was decided without it. What is live in the target
 * stays so. What is live in the source becomes so if the merge writes to it, and so does all that a
 * live entity links to. Whatever else was written becomes {@link Remains}.
 */
public final class Resurrection {
  private final Sides sides;
  private final MergeSide liveSource;
  private final MergeSide storedSource;
  private final MergeSide liveTarget;
  private final UnaryOperator<List<Version>> naming;
  private final Edits edits;
  private final WalkMemory memory;
  private final Set<String> revived = new LinkedHashSet<>();
  private final Deque<String> open = new ArrayDeque<>();
  private String lastUncounted = "";

  public Resurrection(
      Sides sides,
      MergeSide liveSource,
      MergeSide storedSource,
      MergeSide liveTarget,
      UnaryOperator<List<Version>> naming,
      Edits edits,
      WalkMemory memory) {
    this.sides = sides;
    this.liveSource = liveSource;
    this.storedSource = storedSource;
    this.liveTarget = liveTarget;
    this.naming = naming;
    this.edits = edits;
    this.memory = memory;
  }

  /** Has these come back though nothing was written to them, unless they have been deleted. */
  void expect(List<String> arrivals, MergeSide written) {
    Set<String> gone = new HashSet<>(sides.target().missing(arrivals));
    gone.addAll(sides.target().under(written).missing(arrivals));
    arrivals.stream().filter(id -> !gone.contains(id)).forEach(this::revive);
  }

  public Set<String> revived() {
    return revived;
  }

  void settle(Outcome outcome, CollectedLinkConflicts collectedLinkConflicts) {
    MergeSide decided = outcome.written();
    decided.forEach(
        List.of(Spans.all()), false, records -> sort(decided, records, collectedLinkConflicts));
    MergeSide merged = sides.target().under(outcome.written());
    while (!open.isEmpty()) {
      List<String> ids = new ArrayList<>();
      while (!open.isEmpty() && ids.size() < MergeSide.SPANS_PER_READ) {
        ids.add(open.remove());
      }
      edits.copyEntities(merged, ids);
      ids.forEach(id -> edits.write(Records.of(Rebirth.revival(id), ByteString.EMPTY)));
      collectedLinkConflicts.inTarget(ids, decided);
      merged.forEach(
          Lists.transform(ids, id -> Spans.links(id, false, null)),
          false,
          links -> relink(merged, withoutFormer(links)));
    }
  }

  /**
   * Hands on the source's former links as remains. Otherwise the target would seem to have removed
   * them, to a branch that has them.
   */
  public void handOn(Collection<Version> formerLinks, MergeSide written) {
    MergeSide merged = sides.target().under(written);
    for (List<Version> some : Iterables.partition(formerLinks, MergeSide.SPANS_PER_READ)) {
      List<ByteString> keys = Lists.transform(some, Version::getKey);
      Set<ByteString> present = merged.newest(keys).keySet();
      Set<String> gone = new HashSet<>(merged.missing(Lists.transform(keys, Keys::entity)));
      some.stream()
          .filter(link -> !present.contains(link.getKey()) && !Slots.isLink(link.getKey()))
          .filter(link -> !gone.contains(Keys.entity(link.getKey())))
          .forEach(link -> edits.writeAtBothEnds(Remains.of(link, 0)));
    }
  }

  /**
   * An entity that the source has made again does not get the old one's links back. Its slots are
   * decided already.
   */
  private List<Version> withoutFormer(List<Version> links) {
    Map<ByteString, Version> inSource =
        storedSource.newest(Lists.transform(links, Version::getKey));
    inSource.values().removeIf(link -> !Remains.areIn(link) || Slots.isLink(link.getKey()));
    Set<String> collected =
        new HashSet<>(liveSource.missing(inSource.keySet().stream().map(Keys::entity).toList()));
    return links.stream()
        .filter(
            link ->
                !inSource.containsKey(link.getKey())
                    || collected.contains(Keys.entity(link.getKey())))
        .toList();
  }

  /** A link is dealt with at its source. */
  private void sort(
      MergeSide decided, List<Version> page, CollectedLinkConflicts collectedLinkConflicts) {
    MergeSide merged = sides.target().under(decided);
    List<Version> records =
        page.stream().filter(each -> Keys.part(each.getKey()).isOwned()).toList();
    Set<String> ids = new LinkedHashSet<>();
    records.forEach(record -> ids.addAll(ends(record)));
    Map<String, Standing> standings = standings(ids);
    Set<String> gone = new HashSet<>(merged.missing(ids));
    List<Span> hidden = new ArrayList<>();
    List<String> deleted = new ArrayList<>();
    for (Version record : records) {
      String owner = Keys.entity(record.getKey());
      Standing standing = standings.get(owner);
      if (standing != Standing.LIVE) {
        uncount(record);
      }
      if (!record.hasValue()) {
        if (Keys.part(record.getKey()) == Part.HEADER) {
          deleted.add(owner);
        }
      } else if (ends(record).stream().anyMatch(gone::contains)) {
        edits.count(0, standing == Standing.LIVE && !Slots.isChunkOrLink(record.getKey()) ? -1 : 0);
        edits.writeAtBothEnds(Records.tombstone(record.getKey()));
      } else if (standing == Standing.LIVE) {
        ends(record).stream()
            .filter(id -> standings.get(id) != Standing.LIVE)
            .forEach(this::revive);
      } else if (standing == Standing.LIVE_IN_SOURCE) {
        revive(owner);
      } else {
        hidden.add(Spans.of(record.getKey()));
      }
    }
    clearEarlierEntities(
        hidden.stream().map(Span::getFrom).filter(key -> Keys.part(key) == Part.HEADER).toList(),
        merged);
    merged.forEach(hidden, true, this::hide);
    collectedLinkConflicts.clearInTarget(deleted, decided);
    // A user can delete an entity that remains link to, and leave those links as they are.
    merged.forEach(
        Sides.links(deleted),
        false,
        links -> links.forEach(each -> edits.writeAtBothEnds(Records.tombstone(each.getKey()))));
  }

  /** As a sweep does. Beside these new headers, their remains would pass for the later entity's. */
  private void clearEarlierEntities(List<ByteString> headers, MergeSide merged) {
    sides
        .stored()
        .target()
        .forEach(
            headers.stream()
                .map(Keys::entity)
                .flatMap(id -> Stream.of(Entities.body(id), Slots.all(id)))
                .toList(),
            false,
            records -> {
              List<ByteString> keys =
                  records.stream()
                      .filter(Remains::areIn)
                      .map(each -> Records.detached(each).getKey())
                      .filter(key -> !Rebirth.isDeletion(key) && !Rebirth.isFormerHeader(key))
                      .toList();
              Set<ByteString> own = merged.newest(keys).keySet();
              keys.stream()
                  .filter(key -> !own.contains(key))
                  .forEach(key -> edits.writeAtBothEnds(Records.tombstone(key)));
            });
  }

  /** A header keeps the name of the sweep that took it from the source. */
  private void hide(List<Version> records) {
    Map<ByteString, Version> headers =
        storedSource.newest(
            records.stream()
                .map(Version::getKey)
                .filter(key -> Keys.part(key) == Part.HEADER)
                .toList());
    List<Version> remains = new ArrayList<>();
    for (Version record : records) {
      Version header = headers.getOrDefault(record.getKey(), Version.getDefaultInstance());
      // Any snapshot of the target may have an entity that leads to it.
      remains.add(Remains.of(record.toBuilder().clearStamp().build(), 0, Remains.sweep(header)));
    }
    naming.apply(remains).forEach(edits::writeAtBothEnds);
  }

  private void relink(MergeSide merged, List<Version> links) {
    List<String> targets = links.stream().map(link -> ends(link).getLast()).distinct().toList();
    Map<String, Standing> standings = standings(targets);
    Set<String> gone = new HashSet<>(merged.missing(targets));
    for (Version link : links) {
      String target = ends(link).getLast();
      if (gone.contains(target)) {
        edits.writeAtBothEnds(Records.tombstone(link.getKey()));
        continue;
      }
      edits.link(link.getKey(), link.getValue());
      if (standings.get(target) != Standing.LIVE) {
        revive(target);
      }
    }
  }

  private Map<String, Standing> standings(Collection<String> ids) {
    return Standing.of(ids, sides, liveSource, liveTarget);
  }

  private void revive(String id) {
    if (revived.add(id)) {
      memory.take(id);
      open.add(id);
    }
  }

  /** Nobody sees this change, unless its entity comes back, and then that is counted whole. */
  private void uncount(Version record) {
    String owner = Keys.entity(record.getKey());
    if (Slots.isChunkOrLink(record.getKey())) {
      return;
    } else if (Keys.part(record.getKey()) == Part.OUT) {
      edits.count(0, -1);
    } else if (!owner.equals(lastUncounted)) {
      lastUncounted = owner;
      edits.count(-1, 0);
    }
  }

  /** The record's owner, followed by the target if it is a link. */
  private static List<String> ends(Version record) {
    ByteString key = record.getKey();
    return Keys.part(key) == Part.OUT ? Keys.ends(key) : List.of(Keys.entity(key));
  }
}
