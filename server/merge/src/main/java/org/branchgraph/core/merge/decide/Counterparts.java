package org.branchgraph.core.merge.decide;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.merge.sides.Bases;
import org.branchgraph.core.merge.sides.Conflicts;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Picks;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.WalkMemory;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a limited merge from taking half of a change of the topology unnoticed.
 *
 * <p>A scenario replaces {@code up > down} by {@code up > dam > down}. A merge of dams selects the
 * new links but not the removal of the old one, so the river would flow both ways.
 *
 * <p>A link that is added and one that is removed are <em>counterparts</em> if they leave the same
 * entity, or enter the same one. To take one and leave out the other is a conflict, unless they
 * differ in type and the other has a counterpart of its own type that is left out too. The links of
 * the root only say what belongs to the graph, and replace nothing there.
 *
 * <p>A basin that gains a dam and loses a gauge has counterparts too. So preferring the source
 * takes a removal only if selected links replace it at both ends, and is otherwise refused.
 *
 * <p>One merge's fibers share an instance.
 */
final class Counterparts {
  private static final int BYTES_PER_HASH = 32;

  /** An addition or a removal, at one end of its link. A null type stands for any. */
  private record End(String entity, boolean outgoing, boolean added, @Nullable String type) {
    End opposite() {
      return new End(entity, outgoing, !added, type);
    }

    End ofAnyType() {
      return new End(entity, outgoing, added, null);
    }

    /** A merge may take millions of links. A collision would only report a conflict too many. */
    long hash() {
      return Hashing.murmur3_128()
          .newHasher()
          .putInt(entity.length())
          .putString(entity, UTF_8)
          .putBoolean(outgoing)
          .putBoolean(added)
          .putBoolean(type == null)
          .putString(type == null ? "" : type, UTF_8)
          .hash()
          .asLong();
    }
  }

  private final Sides sides;
  private final Picks picks;
  private final Conflicts conflicts;
  private final Edits edits;
  private final WalkMemory memory;
  private final LongSet taken = new LongOpenHashSet();
  private final Set<ByteString> judged = new HashSet<>();
  private boolean leavesAnyOut;

  Counterparts(Sides sides, Picks picks, Conflicts conflicts, Edits edits, WalkMemory memory) {
    this.sides = sides;
    this.picks = picks;
    this.conflicts = conflicts;
    this.edits = edits;
    this.memory = memory;
  }

  /** Takes a page of the source's changes, and those of them that are selected. */
  void note(Difference.Slice changes, Difference.Slice picked) {
    if (picks.isLimited()) {
      leavesAnyOut |= picked.links().size() < changes.links().size();
      noteTaken(picked.links());
    }
  }

  /**
   * Call after the last page. Lists the conflicts, and if the source wins, has the missing changes
   * merged too. Those may have counterparts of their own.
   *
   * @param sourceChanges hands over the source's changes again
   */
  void settle(
      Consumer<Consumer<Difference.Slice>> sourceChanges, Consumer<List<RecordChange>> merge) {
    List<RecordChange> doubtful = new ArrayList<>();
    boolean selectedOnly = true;
    for (boolean tookMore = leavesAnyOut && !taken.isEmpty(); tookMore; selectedOnly = false) {
      List<RecordChange> missing = new ArrayList<>();
      Lists.partition(leftOut(sourceChanges), MergeSide.SPANS_PER_READ)
          .forEach(some -> missing.addAll(listThoseMissing(some)));
      tookMore = sides.sourceWins() && !missing.isEmpty();
      if (tookMore) {
        for (RecordChange link : missing) {
          if (link.after() == null && !(selectedOnly && isReplaced(link))) {
            doubtful.add(link);
          }
        }
        for (List<RecordChange> some : Lists.partition(missing, MergeSide.SPANS_PER_READ)) {
          requireEnds(some);
          noteTaken(some);
        }
        merge.accept(missing);
      }
    }
    // Only now, since an entity that the rest needs is the more helpful cause.
    if (!doubtful.isEmpty()) {
      var link = Keys.link(doubtful.getFirst().key());
      throw INVALID_ARGUMENT.because(
          ("the source has removed the link '%s' from '%s' to '%s', which the selected links may"
                  + " or may not replace; select its type too, or prefer the target to keep it")
              .formatted(link.getType(), link.getSource(), link.getTarget()));
    }
  }

  /** Whether added links take its place at both ends, as those of a dam do in a river. */
  private boolean isReplaced(RecordChange removal) {
    return ends(removal).stream().allMatch(end -> isTaken(end.opposite().ofAnyType()));
  }

  private void noteTaken(List<RecordChange> links) {
    int before = taken.size();
    for (RecordChange link : links) {
      for (End end : ends(link)) {
        taken.add(end.hash());
        taken.add(end.ofAnyType().hash());
      }
    }
    if (taken.size() > before) {
      memory.take((long) BYTES_PER_HASH * (taken.size() - before));
    }
  }

  /**
   * The changes that are not selected, though a counterpart is taken, in the order of their keys.
   */
  private List<RecordChange> leftOut(Consumer<Consumer<Difference.Slice>> sourceChanges) {
    SortedMap<ByteString, RecordChange> near = new TreeMap<>(Spans.ORDER);
    sourceChanges.accept(
        changes -> {
          List<RecordChange> links =
              changes.links().stream()
                  .filter(link -> !judged.contains(link.key()))
                  .filter(link -> ends(link).stream().anyMatch(this::isTouched))
                  .toList();
          Difference.Slice picked =
              picks.among(new Difference.Slice(List.of(), links, ByteString.EMPTY));
          Set<ByteString> selected = Set.copyOf(Lists.transform(picked.links(), RecordChange::key));
          for (RecordChange link : links) {
            if (!selected.contains(link.key())) {
              memory.take(link.bytes());
              near.put(link.key(), detached(link));
            }
          }
        });
    Set<End> untaken = new HashSet<>();
    near.values().forEach(link -> untaken.addAll(ends(link)));
    return near.values().stream()
        .filter(
            link ->
                ends(link).stream()
                    .map(End::opposite)
                    .anyMatch(
                        other ->
                            isTaken(other)
                                || (isTaken(other.ofAnyType()) && !untaken.contains(other))))
        .toList();
  }

  /** Returns those of the changes that the target has not made itself. */
  private List<RecordChange> listThoseMissing(List<RecordChange> links) {
    List<@Nullable ByteString> inTarget =
        sides.target().values(Lists.transform(links, RecordChange::key));
    List<RecordChange> missing = new ArrayList<>();
    for (int i = 0; i < links.size(); i++) {
      RecordChange link = links.get(i);
      judged.add(link.key());
      edits.keep(link.key());
      if ((link.after() == null) != (inTarget.get(i) == null)) {
        conflicts.partial(link, inTarget.get(i));
        missing.add(link);
      }
    }
    return missing;
  }

  private void requireEnds(List<RecordChange> links) {
    Set<String> behind = picks.endsLeftBehind(links);
    if (!behind.isEmpty()) {
      throw INVALID_ARGUMENT.because(
          "the selected links replace others only together with '%s', which the target lacks; select its type too"
              .formatted(behind.iterator().next()));
    }
  }

  private boolean isTouched(End end) {
    return isTaken(end.ofAnyType()) || isTaken(end.opposite().ofAnyType());
  }

  private boolean isTaken(End end) {
    return taken.contains(end.hash());
  }

  /** None if the link has only changed its props. */
  private static List<End> ends(RecordChange link) {
    boolean added = link.after() != null;
    if (added && link.before() != null && !link.before().equals(Bases.UNCLEAR_BYTES)) {
      return List.of();
    }
    var name = Keys.link(link.key());
    return Stream.of(
            new End(name.getSource(), true, added, name.getType()),
            new End(name.getTarget(), false, added, name.getType()))
        .filter(end -> !end.entity().equals(Keys.ROOT))
        .toList();
  }

  /** A change refers to the whole page that it was read from. */
  private static RecordChange detached(RecordChange link) {
    return new RecordChange(
        copy(link.key()),
        link.before() == null ? null : copy(link.before()),
        link.after() == null ? null : copy(link.after()));
  }

  private static ByteString copy(ByteString bytes) {
    return ByteString.copyFrom(bytes.asReadOnlyByteBuffer());
  }
}
