package org.branchgraph.core.merge.decide;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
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
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Prop;
import org.branchgraph.api.Value;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.PropsSize;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.StoredBytes;
import org.branchgraph.core.merge.decide.ArrayChoices.Choice;
import org.branchgraph.core.merge.sides.Bases;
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
  private final Sides sides;
  private final Picks picks;
  private final ChunkArrivals arrivals;
  private final Conflicts conflicts;
  private final Edits edits;
  private final WalkMemory memory;

  /** The entities in which the source has changed a link to a chunk, selected or not. */
  private final Set<String> relinked = new TreeSet<>();

  private final Set<String> owners = new TreeSet<>();

  /** The owners that are among the merge's changed entities already. */
  private final Set<String> counted = new HashSet<>();

  ChunkMerger(
      Sides sides,
      Picks picks,
      MergeSide liveTarget,
      Conflicts conflicts,
      Edits edits,
      WalkMemory memory) {
    this.sides = sides;
    this.picks = picks;
    arrivals = new ChunkArrivals(sides.source(), liveTarget, edits, memory);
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
        if (link.after() != null) {
          Keys.ends(link.key()).forEach(arrivals::noteEnd);
        }
      } else if (Chunks.isChunk(Keys.entity(link.key()))) {
        arrivals.noteChanged(Keys.entity(link.key()));
      } else {
        remember(relinked, Keys.entity(link.key()));
      }
    }
    List<EntityChange> entities = new ArrayList<>(changes.entities().size());
    for (EntityChange change : changes.entities()) {
      if (Chunks.isChunk(change.getId())) {
        arrivals.noteChanged(change.getId());
      } else {
        entities.add(change);
      }
    }
    return new Difference.Slice(entities, links, changes.resume());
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
    if (!owners.isEmpty()) {
      mergeOwners(outcome);
    }
    arrivals.finish();
  }

  private void mergeOwners(Outcome outcome) {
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
        requireWholeFile(id, ours);
        SlotRows.forEach(
            id, List.of(sides.source()), (slot, row) -> fill(id, slot, List.of(), row.getFirst()));
      } else if (ours != null
          && picks.takesWholeEntities()
          && merge(id, ours, theirs)
          && !counted.contains(id)) {
        edits.count(1, 0);
      }
    }
  }

  /** An import may be under way in the source, or release 0.6.0 may have let a writer damage it. */
  private void requireWholeFile(String id, @Nullable EntityState ours) {
    if (ours == null || !Slots.hasStandIn(ours)) {
      return;
    }
    List<Span> spans = List.of(StoredBytes.span(id), Slots.around(id, Chunks.FILE_SLOT));
    List<Page> pages =
        Lists.transform(sides.source().read(spans), each -> Pages.of(each, ByteString.EMPTY));
    List<String> top = Slots.chunksIn(Chunks.FILE_SLOT, pages.getLast());
    if (StoredBytes.of(pages.getFirst()) instanceof StoredBytes file
        && !(file.names(top) && top.stream().allMatch(chunk -> mayHaveSize(chunk, file.size())))) {
      throw ChunkArrivals.damaged(id);
    }
  }

  /** One that is missing is refused when it is needed. */
  private boolean mayHaveSize(String chunk, long size) {
    EntityState state = sides.source().states(List.of(chunk)).next();
    return state == null || Slots.withRealContent(state).getContentSize() == size;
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
    ArrayChoices choices = new ArrayChoices(id, states, files(id, states));
    if (choices.anyMetadataDiffers()) {
      SlotRows.forEach(
          id,
          all,
          (slot, chunks) -> {
            Row row = new Row(chunks);
            choices.noteSlot(
                slot,
                () -> isChange(row, row.source(), sides.source(), choices.isGzip(slot)),
                () -> isChange(row, row.target(), sides.target(), choices.isGzip(slot)));
          });
    }
    choices.decide(sides.sourceWins(), conflicts);
    if (choices.of(Chunks.FILE_SLOT) == Choice.SOURCE) {
      requireWholeFile(id, ours);
    }
    long before = edits.writes();
    takeMetadata(id, ours, theirs, choices);
    SlotRows.forEach(
        id,
        all,
        (slot, chunks) -> {
          Row row = new Row(chunks);
          if (!row.source().equals(row.target()) && takes(id, slot, row, theirs, choices)) {
            fill(id, slot, row.target(), row.source());
          }
        });
    return edits.writes() > before;
  }

  /** For each of the states a value, and equal ones for equal bytes, however those are stored. */
  private List<Object> files(String id, List<EntityState> states) {
    List<MergeSide> readers =
        List.of(sides.base().all().getFirst(), sides.source(), sides.target());
    List<Object> files = new ArrayList<>();
    for (EntityState state : states) {
      MergeSide side = readers.get(files.size());
      EntityState file =
          states.stream()
              .filter(other -> !state.getContentHash().equals(Bases.UNCLEAR_BYTES))
              .filter(other -> Slots.isFileOf(other, state, () -> side.content(id)))
              .findFirst()
              .orElse(state);
      files.add(
          Slots.hasStandIn(file)
              ? Maps.filterKeys(
                  Records.byName(file.getPropsList()), Set.of(Chunks.SIZE, Chunks.HASH)::contains)
              : file.getContentHash());
    }
    return files;
  }

  private boolean isChange(Row row, List<String> chunks, MergeSide side, boolean isGzip) {
    List<MergeSide> bases = sides.base().all();
    return row.isChange(chunks)
        && !(isGzip
            && bases.size() == 1
            && areEqual(chunks, side, row.chunks().get(2), bases.getFirst()));
  }

  private static boolean areEqual(
      List<String> one, MergeSide side, List<String> other, MergeSide itsSide) {
    return one.size() == 1
        && other.size() == 1
        && new GzipChunks(side, itsSide).haveEqualValues(one.getFirst(), other.getFirst());
  }

  private boolean takes(String id, String slot, Row row, EntityState theirs, ArrayChoices choices) {
    Choice choice = choices.of(slot);
    boolean isGzip = choices.isGzip(slot);
    if (choice != Choice.BY_CHUNK) {
      return choice == Choice.SOURCE;
    } else if (slot.equals(Chunks.FILE_SLOT)) {
      // The bytes are the same, so a link matters only if the target has lost its own.
      return row.source().size() == 1
          && ByteString.fromHex(Chunks.hashIn(row.source().getFirst()))
              .equals(Slots.withRealContent(theirs).getContentHash());
    } else if (!row.isChange(row.source()) || !row.isChange(row.target())) {
      return row.isChange(row.source());
    } else if (isGzip && areEqual(row.source(), sides.source(), row.target(), sides.target())) {
      return false;
    }
    boolean bySource = isChange(row, row.source(), sides.source(), isGzip);
    if (!bySource || !isChange(row, row.target(), sides.target(), isGzip)) {
      return bySource;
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
        arrivals.need(chunk, id);
      }
    }
  }

  private void link(String id, String slot, String chunk, @Nullable ByteString value) {
    ByteString key = Keys.out(Slots.link(id, slot, chunk));
    edits.writeAtBothEnds(value == null ? Records.tombstone(key) : Records.of(key, value));
  }
}
