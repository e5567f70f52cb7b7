package org.branchgraph.core.merge.decide;

import static java.util.Objects.requireNonNullElse;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Entities;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.PropsSize;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.decide.ArrayChoices.Choice;
import org.branchgraph.core.merge.sides.Conflicts;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Outcome;
import org.branchgraph.core.merge.sides.Picks;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.SlotRows;
import org.branchgraph.core.merge.sides.WalkMemory;
import org.jspecify.annotations.Nullable;

/**
 * Merges files and Zarr stores. {@link ThreeWay} decides whether such an entity exists, and leaves
 * to this class its content, its metadata and its links to chunks, which {@link ArrayChoices} keeps
 * together.
 *
 * <p>A chunk is a value, and no side's change. So it is never compared or deleted: it arrives with
 * the first link to it, and only the collector removes it.
 */
final class ChunkMerger {
  private static final int ARRIVALS_AT_ONCE = 1000;

  private final Sides sides;
  private final Picks picks;
  private final MergeSide liveTarget;
  private final Conflicts conflicts;
  private final Edits edits;
  private final WalkMemory memory;

  /** The entities in which the source has changed a link to a chunk, selected or not. */
  private final Set<String> relinked = new TreeSet<>();

  private final Set<String> owners = new TreeSet<>();

  /** The owners that are among the merge's changed entities already. */
  private final Set<String> counted = new HashSet<>();

  /** The chunks that have got a link, and have yet to be looked for in the target. */
  private final Set<String> linked = new TreeSet<>();

  ChunkMerger(
      Sides sides,
      Picks picks,
      MergeSide liveTarget,
      Conflicts conflicts,
      Edits edits,
      WalkMemory memory) {
    this.sides = sides;
    this.picks = picks;
    this.liveTarget = liveTarget;
    this.conflicts = conflicts;
    this.edits = edits;
    this.memory = memory;
  }

  /** The changes that are left for the other steps. */
  Difference.Slice without(Difference.Slice changes) {
    List<RecordChange> links = new ArrayList<>(changes.links().size());
    for (RecordChange link : changes.links()) {
      if (!Slots.isLink(link.key())) {
        links.add(link);
      } else if (!Chunks.isChunk(Keys.entity(link.key()))) {
        remember(relinked, Keys.entity(link.key()));
      }
    }
    return new Difference.Slice(
        changes.entities().stream().filter(each -> !Chunks.isChunk(each.getId())).toList(),
        links,
        changes.resume());
  }

  /** Takes up, and returns, those that the merge selects of the entities whose chunks changed. */
  List<String> takeRelinked() {
    List<String> picked = new ArrayList<>(picks.takesWholeEntities() ? relinked : Set.of());
    picked.removeAll(picks.entitiesLeftOut(picked));
    picked.forEach(this::take);
    return picked;
  }

  /** Another step leaves this entity's content, metadata and chunks alone. */
  void take(String owner) {
    remember(owners, owner);
  }

  void noteCounted(String owner) {
    if (owners.contains(owner)) {
      counted.add(owner);
    }
  }

  private void remember(Set<String> ids, String id) {
    if (ids.add(id)) {
      memory.take(id);
    }
  }

  /** Call once it is settled which entities exist. */
  void finish(Outcome outcome) {
    if (owners.isEmpty()) {
      return;
    }
    MergeSide written = outcome.written();
    Set<String> gone = Set.copyOf(sides.target().under(written).missing(owners));
    for (String id : owners) {
      // Any later commit to the entity may change the decision.
      edits.keep(Keys.header(id));
      EntityState ours = sides.source().states(List.of(id)).next();
      EntityState theirs = sides.target().states(List.of(id)).next();
      if (gone.contains(id)) {
        SlotRows.forEach(
            id, List.of(sides.target()), (slot, row) -> fill(id, slot, row.getFirst(), List.of()));
      } else if (theirs == null) {
        SlotRows.forEach(
            id, List.of(sides.source()), (slot, row) -> fill(id, slot, List.of(), row.getFirst()));
      } else if (ours != null
          && picks.takesWholeEntities()
          && merge(id, ours, theirs)
          && !counted.contains(id)) {
        edits.count(1, 0);
      }
    }
    bringChunks();
  }

  /** What the snapshots have in one slot. */
  private record Row(List<List<String>> chunks) {
    List<String> source() {
      return chunks.get(0);
    }

    List<String> target() {
      return chunks.get(1);
    }

    /** Where the bases disagree, each side has changed it. */
    boolean isChange(List<String> side) {
      return Collections.frequency(chunks.subList(2, chunks.size()), side) < chunks.size() - 2;
    }
  }

  /** Returns whether the target changes. */
  private boolean merge(String id, EntityState ours, EntityState theirs) {
    EntityState base =
        requireNonNullElse(
            sides.base().states(List.of(id)).next(), EntityState.getDefaultInstance());
    List<EntityState> states = List.of(base, ours, theirs);
    states.forEach(state -> ValueMerger.requireWhole(id, state));
    List<MergeSide> all =
        Stream.concat(Stream.of(sides.source(), sides.target()), sides.base().all().stream())
            .toList();
    ArrayChoices choices = new ArrayChoices(id, states);
    if (choices.anyMetadataDiffers()) {
      SlotRows.forEach(
          id,
          all,
          (slot, chunks) -> {
            Row row = new Row(chunks);
            choices.noteSlot(slot, row.isChange(row.source()), row.isChange(row.target()));
          });
    }
    choices.decide(sides.sourceWins(), conflicts);
    long before = edits.writes();
    takeMetadata(id, ours, theirs, choices);
    SlotRows.forEach(
        id,
        all,
        (slot, chunks) -> {
          Row row = new Row(chunks);
          if (!row.source().equals(row.target()) && takes(id, slot, row, choices.of(slot))) {
            fill(id, slot, row.target(), row.source());
          }
        });
    return edits.writes() > before;
  }

  private boolean takes(String id, String slot, Row row, Choice choice) {
    if (choice != Choice.BY_CHUNK) {
      return choice == Choice.SOURCE;
    } else if (!row.isChange(row.source()) || !row.isChange(row.target())) {
      return row.isChange(row.source());
    }
    conflicts.chunk(id, Slots.path(slot), List.of(row.chunks().get(2), row.source(), row.target()));
    return sides.sourceWins();
  }

  private void takeMetadata(String id, EntityState ours, EntityState theirs, ArrayChoices choices) {
    Map<String, Value> source = Records.byName(ours.getPropsList());
    Map<String, Value> target = Records.byName(theirs.getPropsList());
    List<Prop> merged = new ArrayList<>(theirs.getPropsList());
    for (String name : Sets.union(source.keySet(), target.keySet())) {
      Value value = source.getOrDefault(name, Value.getDefaultInstance());
      if (Slots.describedBy(name) instanceof String slot
          && choices.of(slot) == Choice.SOURCE
          && !value.equals(target.getOrDefault(name, Value.getDefaultInstance()))) {
        merged.add(Prop.newBuilder().setName(name).setValue(value).build());
        edits.write(Records.of(Keys.prop(id, name), value));
      }
    }
    Limits.checkGrowth(id, PropsSize.of(theirs.getPropsList()), PropsSize.of(Records.tidy(merged)));
    if (choices.of(Chunks.FILE_SLOT) != Choice.SOURCE
        || ours.getContentHash().equals(theirs.getContentHash())) {
      return;
    } else if (ours.getContentSize() == 0) {
      edits.write(Records.tombstone(Keys.content(id)));
    } else {
      edits.copy(sides.source(), List.of(Spans.of(Keys.content(id))));
    }
  }

  private void fill(String id, String slot, List<String> was, List<String> wanted) {
    was.stream().filter(chunk -> !wanted.contains(chunk)).forEach(it -> link(id, slot, it, null));
    for (String chunk : wanted) {
      if (!was.contains(chunk)) {
        link(id, slot, chunk, ByteString.EMPTY);
        linked.add(chunk);
      }
    }
    if (linked.size() >= ARRIVALS_AT_ONCE) {
      bringChunks();
    }
  }

  private void link(String id, String slot, String chunk, @Nullable ByteString value) {
    ByteString key = Keys.out(Slots.link(id, slot, chunk));
    edits.writeAtBothEnds(value == null ? Records.tombstone(key) : Records.of(key, value));
  }

  /** Copies the linked chunks that the target lacks, and the parts of those. */
  private void bringChunks() {
    List<String> missing = liveTarget.missing(linked);
    linked.clear();
    if (!sides.source().missing(missing).isEmpty()) {
      throw INVALID_ARGUMENT.because(
          "the source has collected a file or store that it had changed, and lacks some of its"
              + " chunks by now; make the same change in the target");
    }
    // A few at a time, since a read holds all of their content.
    for (List<String> some : Lists.partition(missing, 8)) {
      edits.copy(sides.source(), Lists.transform(some, Entities::body));
    }
    for (String index : missing.stream().filter(Chunks::isIndex).toList()) {
      List<Version> parts = sides.source().read(List.of(Slots.all(index))).getFirst();
      for (Version part : parts) {
        edits.writeAtBothEnds(Records.of(part.getKey(), part.getValue()));
        linked.add(Slots.chunk(part.getKey()));
      }
      bringChunks();
    }
  }
}
