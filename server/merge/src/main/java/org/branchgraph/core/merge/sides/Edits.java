package org.branchgraph.core.merge.sides;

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
public final class Edits {
  private final Outcome outcome;
  private long entities;
  private long links;
  private long cuts;
  private long writes;

  public Edits(Outcome outcome) {
    this.outcome = outcome;
  }

  /** Whether the root may reach less after this is written: it removes a link, or releases. */
  public static boolean cuts(ByteString key, boolean live) {
    return !live && leadsToEntity(key);
  }

  /** Whether the record is a link's outgoing one, or keeps its entity. Chunks do not count. */
  public static boolean leadsToEntity(ByteString key) {
    return (Keys.part(key) == Part.OUT && !Slots.isLink(key)) || Keys.isKept(key);
  }

  public long entities() {
    return Math.max(0, entities);
  }

  public long links() {
    return Math.max(0, links);
  }

  public long cuts() {
    return cuts;
  }

  public long writes() {
    return writes;
  }

  public void count(int moreEntities, int moreLinks) {
    entities += moreEntities;
    links += moreLinks;
  }

  public void write(Version version) {
    cuts += cuts(version.getKey(), version.hasValue()) ? 1 : 0;
    writes++;
    outcome.write(version);
  }

  /** Takes a record of a body, or the outgoing one of a link. It counts neither. */
  public void writeAtBothEnds(Version record) {
    write(Records.detached(record));
    if (!Keys.part(record.getKey()).isBody()) {
      write(record.toBuilder().setKey(Keys.mirrorOf(record.getKey())).build());
    }
  }

  /** See {@link Outcome#keep}. */
  public void keep(ByteString key) {
    outcome.keep(key);
  }

  /** Null removes it. */
  public void link(ByteString outgoing, @Nullable ByteString value) {
    links += Slots.isLink(outgoing) ? 0 : 1;
    for (ByteString key : List.of(outgoing, Keys.mirrorOf(outgoing))) {
      write(value == null ? Records.tombstone(key) : Records.of(key, value));
    }
  }

  public void copyEntities(MergeSide from, List<String> ids) {
    entities += ids.stream().filter(id -> !Chunks.isChunk(id)).count();
    copy(from, Lists.transform(ids, Entities::body));
  }

  public void copy(MergeSide from, List<Span> spans) {
    from.forEach(spans, true, records -> records.forEach(this::write));
  }
}
