package org.branchgraph.core.merge.decide;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.branchgraph.api.EntityState;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.WalkMemory;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entities that both sides reach and the merged graph does not. Each side's path to such
 * an entity has a link that the other side removed, and the rest of the path after the last of them
 * is intact. So it lies downstream of a removal of the source's, and of one of the target's, and
 * either side's removals are enough to start from.
 */
final class Cuts {
  private static final int ENTITIES_AT_ONCE = 1000;
  private static final int SOURCES_ALONE_MAX = 1000;
  private static final int READS_MIN = 256;
  private static final int REMOVALS_PER_READ = 25;
  private static final int READS_PER_PAGE_OF_CHANGES = 16;

  /** Ends a search that has used up its reads. */
  private static final class OutOfReads extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Sides sides;
  private final MergeSide written;
  private final MergeSide merged;
  private final WalkMemory memory;
  private final Reach inMerged;
  private final Reach inSource;
  private final Reach inTarget;
  private final Set<String> followed = new HashSet<>();
  private final Set<String> lost = new LinkedHashSet<>();
  private final Set<String> sourcesAlone;
  private boolean anyCut;
  private long readsLeft = Long.MAX_VALUE;

  /**
   * The merged graph is the target under what is written, tombstones included.
   *
   * @param sourcesAlone collects, over all searches of a merge, what is cut off and would be lost
   *     if the target came to reach it
   */
  Cuts(
      Sides sides,
      MergeSide written,
      Reach.Roots roots,
      Set<String> sourcesAlone,
      WalkMemory memory) {
    this.sourcesAlone = sourcesAlone;
    this.sides = sides;
    this.written = written;
    this.memory = memory;
    merged = metered(sides.target().under(written));
    inMerged = new Reach(merged, roots, memory);
    inSource = new Reach(metered(sides.source()), roots, memory);
    inTarget = new Reach(metered(sides.target()), roots, memory);
  }

  /** The first entities of each part that is cut off, as far as they have been found. */
  Set<String> lost() {
    return lost;
  }

  /** Whether any removal that was looked at leads to an entity that is not reached. */
  boolean anyCut() {
    return anyCut;
  }

  /**
   * Searches from each side's removals in turn, with ever more reads, until one search ends. So it
   * costs a few times what the cheaper of them does.
   *
   * @param removals how many the merge makes
   * @param targetChanges pages of the target's changes since the base; null if they do not account
   *     for all that the merged graph lacks of the source
   * @param onLongSearch runs if the first search does not end
   */
  void find(long removals, @Nullable Iterable<ChangePage> targetChanges, Runnable onLongSearch) {
    for (long reads = READS_MIN + removals / REMOVALS_PER_READ;
        !endsWithin(reads, this::followWritten);
        reads *= 4) {
      onLongSearch.run();
      if (targetChanges != null && endsWithin(reads, () -> targetChanges.forEach(this::follow))) {
        return;
      }
    }
  }

  /**
   * Whether something may be lost by changes that the target made after the first search. What it
   * newly reaches lies below an added link, or an earlier search has come to it.
   */
  boolean mayLoseBy(ChangePage changes) {
    follow(changes);
    List<ByteString> added =
        changes.list().stream()
            .filter(change -> change.before() == null && change.after() != null)
            .map(RecordChange::key)
            .filter(Edits::leadsToEntity)
            .toList();
    if (!added.isEmpty()) {
      if (sourcesAlone.size() >= SOURCES_ALONE_MAX) {
        return true;
      }
      Set<String> open = new LinkedHashSet<>(sourcesAlone);
      added.stream()
          .filter(key -> !Keys.isKept(key))
          .forEach(link -> open.add(Keys.rest(link).get(1)));
      followExisting(open);
    }
    return !lost.isEmpty();
  }

  /** Searches from the removals among the target's changes. */
  private void follow(ChangePage changes) {
    spend(READS_PER_PAGE_OF_CHANGES);
    followFrom(
        changes.list().stream()
            .filter(change -> Edits.cuts(change.key(), change.after() != null))
            .map(RecordChange::key));
  }

  private void followWritten() {
    Consumer<List<Version>> follow =
        records ->
            followFrom(
                records.stream()
                    .filter(record -> Edits.cuts(record.getKey(), record.hasValue()))
                    .map(Version::getKey));
    written.forEach(List.of(Spans.all()), false, follow);
  }

  private boolean endsWithin(long reads, Runnable search) {
    readsLeft = reads;
    followed.clear();
    lost.clear();
    try {
      search.run();
      return true;
    } catch (OutOfReads unused) {
      return false;
    } finally {
      readsLeft = Long.MAX_VALUE;
    }
  }

  private void followFrom(Stream<ByteString> removed) {
    for (List<ByteString> keys : Lists.partition(removed.toList(), ENTITIES_AT_ONCE)) {
      if (memory.isHalfFull()) {
        memory.close();
        followed.clear();
        List.of(inMerged, inSource, inTarget).forEach(Reach::forget);
      }
      Set<String> open = new LinkedHashSet<>();
      keys.stream().filter(Keys::isKept).forEach(key -> open.add(Keys.entity(key)));
      Detours.without(merged, keys.stream().filter(key -> !Keys.isKept(key)).toList())
          .forEach(link -> open.add(Keys.rest(link).get(1)));
      followExisting(open);
    }
  }

  private void followExisting(Set<String> ids) {
    merged.missing(ids).forEach(ids::remove);
    followDown(new ArrayDeque<>(ids));
  }

  private void followDown(Deque<String> open) {
    while (!open.isEmpty()) {
      List<String> some = new ArrayList<>();
      while (!open.isEmpty() && some.size() < ENTITIES_AT_ONCE) {
        some.add(open.remove());
      }
      List<String> cut = inMerged.filter(some, false).stream().filter(followed::add).toList();
      anyCut |= !cut.isEmpty();
      List<String> sources = inSource.filter(cut, true);
      lost.addAll(inTarget.filter(sources, true));
      sources.stream()
          .filter(id -> !lost.contains(id) && !sourcesAlone.contains(id))
          .limit(SOURCES_ALONE_MAX - sourcesAlone.size())
          .forEach(sourcesAlone::add);
      List<Span> links =
          cut.stream()
              .filter(id -> !lost.contains(id))
              .map(id -> Spans.links(id, false, null))
              .toList();
      merged.forEach(
          links,
          false,
          page ->
              page.stream()
                  .map(Version::getKey)
                  .filter(Edits::leadsToEntity)
                  .forEach(link -> open.add(Keys.rest(link).get(1))));
    }
  }

  /**
   * The entities on the preferred side's paths to what is lost, after the last on each that the
   * merged graph reaches.
   */
  private Set<String> onPaths() {
    Reach paths = paths();
    Set<String> onPaths = new LinkedHashSet<>();
    for (List<String> level = paths.filter(lost, true); !level.isEmpty(); ) {
      level =
          inMerged.filter(level, false).stream()
              .filter(onPaths::add)
              .flatMap(id -> Stream.ofNullable(paths.linkTo(id)))
              .map(Keys::entity)
              .toList();
    }
    return onPaths;
  }

  /** Writes what the merged graph lacks of those paths. */
  void mend(Edits edits) {
    Set<String> onPaths = onPaths();
    boolean sourceWins = sides.sourceWins();
    MergeSide winner = sourceWins ? sides.source() : sides.target();
    Reach paths = paths();
    List<String> absent = merged.missing(onPaths);
    List<ByteString> steps =
        onPaths.stream().map(id -> requireNonNullElse(paths.linkTo(id), Keys.kept(id))).toList();
    Iterator<@Nullable ByteString> present = merged.values(steps).iterator();
    List<ByteString> missing = steps.stream().filter(key -> present.next() == null).toList();
    List<ByteString> links = missing.stream().filter(key -> !Keys.isKept(key)).toList();
    Set<String> toKeep = new LinkedHashSet<>();
    missing.stream().filter(Keys::isKept).forEach(key -> toKeep.add(Keys.entity(key)));
    absent.forEach(toKeep::remove);

    edits.count(changesByKeeping(List.copyOf(toKeep)), 0);
    toKeep.forEach(id -> edits.write(Records.kept(id, true)));
    edits.copyEntities(winner, absent);
    Iterator<@Nullable ByteString> values = winner.values(links).iterator();
    links.forEach(link -> edits.link(link, values.next()));
    if (!sourceWins) {
      // These take back changes, and so were counted twice instead of not at all.
      edits.count(-2 * absent.size(), -2 * links.size());
    }
  }

  private Reach paths() {
    return sides.sourceWins() ? inSource : inTarget;
  }

  /** How many more of the target's entities are changed once these are kept. */
  private int changesByKeeping(List<String> ids) {
    Iterator<@Nullable EntityState> inTheTarget = sides.target().states(ids);
    int more = 0;
    for (var inMerge = merged.states(ids); inMerge.hasNext(); ) {
      EntityState released = inMerge.next();
      EntityState theirs = inTheTarget.next();
      EntityState kept = requireNonNull(released).toBuilder().setKept(true).build();
      more += (released.equals(theirs) ? 1 : 0) - (kept.equals(theirs) ? 1 : 0);
    }
    return more;
  }

  private MergeSide metered(MergeSide side) {
    return (spans, limit, content) -> {
      spend(1);
      return side.pages(spans, limit, content);
    };
  }

  private void spend(int reads) {
    readsLeft -= reads;
    if (readsLeft < 0) {
      throw new OutOfReads();
    }
  }
}
