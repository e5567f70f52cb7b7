package org.branchgraph.core.merge;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import org.branchgraph.api.Chunks;
import org.branchgraph.core.compare.Entities;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Version;
import org.jspecify.annotations.Nullable;

/** Puts a merge's changes into its outcome, and counts them. */
final class Edits {
  private final Outcome outcome;
  private long entities;
  private long links;
  private long cuts;
  private long writes;

  Edits(Outcome outcome) {
    this.outcome = outcome;
  }

  /** Whether the root may reach less after this is written: it removes a link, or releases. */
  static boolean cuts(ByteString key, boolean live) {
    return !live && leadsToEntity(key);
  }

  /** Whether the record is a link's outgoing one, or keeps its entity. Chunks do not count. */
  static boolean leadsToEntity(ByteString key) {
    return (Keys.part(key) == Part.OUT && !Slots.isLink(key)) || Keys.isKept(key);
  }

  long entities() {
    return Math.max(0, entities);
  }

  long links() {
    return Math.max(0, links);
  }

  long cuts() {
    return cuts;
  }

  long writes() {
    return writes;
  }

  void count(int moreEntities, int moreLinks) {
    entities += moreEntities;
    links += moreLinks;
  }

  void write(Version version) {
    cuts += cuts(version.getKey(), version.hasValue()) ? 1 : 0;
    writes++;
    outcome.write(version);
  }

  /** Takes a record of a body, or the outgoing one of a link. It counts neither. */
  void writeAtBothEnds(Version record) {
    write(Records.detached(record));
    if (!Keys.part(record.getKey()).isBody()) {
      write(record.toBuilder().setKey(Keys.mirrorOf(record.getKey())).build());
    }
  }

  /** See {@link Outcome#keep}. */
  void keep(ByteString key) {
    outcome.keep(key);
  }

  /** Null removes it. */
  void link(ByteString outgoing, @Nullable ByteString value) {
    links += Slots.isLink(outgoing) ? 0 : 1;
    for (ByteString key : List.of(outgoing, Keys.mirrorOf(outgoing))) {
      write(value == null ? Records.tombstone(key) : Records.of(key, value));
    }
  }

  void copyEntities(MergeSide from, List<String> ids) {
    entities += ids.stream().filter(id -> !Chunks.isChunk(id)).count();
    copy(from, Lists.transform(ids, Entities::body));
  }

  void copy(MergeSide from, List<Span> spans) {
    from.forEach(spans, true, records -> records.forEach(this::write));
  }
}
