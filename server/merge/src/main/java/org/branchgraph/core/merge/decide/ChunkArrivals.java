package org.branchgraph.core.merge.decide;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.Value;
import org.branchgraph.core.compare.Entities;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.WalkMemory;
import org.branchgraph.core.runtime.Failure;

/**
 * Makes the target have the chunks that a merge links, each with all its parts. An index's id says
 * what it must hold, so one that release 0.6.0 let a writer damage is mended from the source.
 */
final class ChunkArrivals {
  private static final int AT_ONCE = 1000;

  private final MergeSide source;
  private final MergeSide liveTarget;
  private final Edits edits;
  private final WalkMemory memory;

  /** By chunk, an entity that needs it. They have yet to be looked for in the target. */
  private final Map<String, String> needed = new TreeMap<>();

  private final Set<String> changedIndexes = new TreeSet<>();
  private final Set<String> endsOfLinks = new TreeSet<>();

  ChunkArrivals(MergeSide source, MergeSide liveTarget, Edits edits, WalkMemory memory) {
    this.source = source;
    this.liveTarget = liveTarget;
    this.edits = edits;
    this.memory = memory;
  }

  void need(String chunk, String owner) {
    needed.put(chunk, owner);
    if (needed.size() >= AT_ONCE) {
      bring();
    }
  }

  /** The source has made the chunk, or damaged it, or undone that. */
  void noteChanged(String chunk) {
    if (Chunks.isIndex(chunk) && changedIndexes.add(chunk)) {
      memory.take(chunk);
    }
  }

  /** Release 0.6.0 let any link end at a chunk. */
  void noteEnd(String id) {
    if (Chunks.isChunk(id) && endsOfLinks.add(id)) {
      memory.take(id);
    }
  }

  void finish() {
    endsOfLinks.removeAll(Set.copyOf(source.missing(endsOfLinks)));
    endsOfLinks.forEach(chunk -> need(chunk, chunk));
    changedIndexes.removeAll(Set.copyOf(liveTarget.missing(changedIndexes)));
    changedIndexes.forEach(index -> complete(index, index, false));
    bring();
  }

  private void bring() {
    while (!needed.isEmpty()) {
      Map<String, String> owners = new TreeMap<>(needed);
      needed.clear();
      List<String> missing = liveTarget.missing(owners.keySet());
      if (!source.missing(missing).isEmpty()) {
        throw INVALID_ARGUMENT.because(
            "the source has collected a file or store that it had changed, and lacks some of its"
                + " chunks by now; make the same change in the target");
      }
      // A few at a time, since a read holds all of their content.
      for (List<String> some : Lists.partition(missing, 8)) {
        edits.copy(source, Lists.transform(some, Entities::body));
      }
      Set<String> copied = Set.copyOf(missing);
      owners.forEach(
          (chunk, owner) -> {
            if (Chunks.isIndex(chunk) && !complete(chunk, owner, copied.contains(chunk))) {
              throw damaged(owner);
            }
          });
    }
  }

  static Failure damaged(String owner) {
    return INVALID_ARGUMENT.because(
        "the source lacks a part of the file or store '%s'; finish its import there, or write it again, or delete it"
            .formatted(owner));
  }

  /** Returns false if neither side has all its parts. */
  private boolean complete(String index, String owner, boolean isCopied) {
    Set<ByteString> held = isCopied ? Set.of() : parts(liveTarget, index);
    boolean isWhole = Slots.areAllParts(index, held);
    Set<ByteString> wanted = isWhole ? held : parts(source, index);
    if (!isWhole && !Slots.areAllParts(index, wanted)) {
      return false;
    }
    Sets.difference(held, wanted).forEach(link -> edits.writeAtBothEnds(Records.tombstone(link)));
    for (ByteString link : wanted) {
      if (!held.contains(link)) {
        edits.writeAtBothEnds(Records.of(link, ByteString.EMPTY));
      }
      if (!held.contains(link) || Chunks.isIndex(Slots.chunk(link))) {
        need(Slots.chunk(link), owner);
      }
    }
    EntityState ours = source.states(List.of(index)).next();
    EntityState theirs = isCopied ? ours : liveTarget.states(List.of(index)).next();
    if (theirs != null && (isCopied || ours == null || !hasSizesOf(theirs, ours))) {
      mendSizes(index, theirs, isWhole ? liveTarget : source, wanted);
    }
    return true;
  }

  private static Set<ByteString> parts(MergeSide side, String index) {
    List<Version> links = side.read(List.of(Slots.all(index))).getFirst();
    return new LinkedHashSet<>(links.stream().map(Version::getKey).filter(Slots::isLink).toList());
  }

  private static boolean hasSizesOf(EntityState index, EntityState other) {
    return List.of(Chunks.SIZE, Chunks.PART_SIZE).stream()
        .allMatch(name -> number(index, name) > 0 && number(index, name) == number(other, name));
  }

  private void mendSizes(String index, EntityState stored, MergeSide side, Set<ByteString> parts) {
    List<String> chunks =
        parts.stream().sorted(Comparator.comparing(Slots::slot)).map(Slots::chunk).toList();
    List<Long> sizes = new ArrayList<>();
    side.states(chunks)
        .forEachRemaining(
            part -> sizes.add(part == null ? 0 : Slots.withRealContent(part).getContentSize()));
    mend(index, stored, Chunks.SIZE, sizes.stream().mapToLong(each -> each).sum());
    mend(index, stored, Chunks.PART_SIZE, sizes.getFirst());
  }

  private void mend(String index, EntityState stored, String prop, long value) {
    if (number(stored, prop) != value) {
      edits.write(Records.of(Keys.prop(index, prop), Value.newBuilder().setInteger(value).build()));
    }
  }

  private static long number(EntityState state, String prop) {
    return Slots.number(state.getPropsList(), prop);
  }
}
