package org.branchgraph.core.merge.sides;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.LinkOrigin;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Origins;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.jspecify.annotations.Nullable;

/**
 * The three snapshots of a merge as if nothing had been collected, and whose word counts where they
 * conflict.
 *
 * @param stored the same with their tombstones
 */
public record Sides(
    Bases base,
    MergeSide source,
    MergeSide target,
    StoredSides stored,
    MissingRecords sourceAbsences,
    MissingRecords targetAbsences,
    MergeRequest.Side prefer) {
  /** A link's record at one end, and its value in the base. */
  public record Attached(Version record, @Nullable ByteString inBase) {
    public String entity() {
      return Keys.entity(record.getKey());
    }

    public boolean isOutgoing() {
      return Keys.part(record.getKey()) == Part.OUT;
    }

    public ByteString outgoingKey() {
      return isOutgoing() ? record.getKey() : Keys.mirrorOf(record.getKey());
    }

    public String otherEnd() {
      return Keys.rest(record.getKey()).get(1);
    }

    public boolean isUnchanged() {
      return Objects.equals(MergeSide.value(record), inBase);
    }

    public boolean isNew() {
      return inBase == null || outliving(inBase, MergeSide.value(record)) != null;
    }

    public boolean yieldsToRemoval() {
      return Sides.yieldsToRemoval(inBase, MergeSide.value(record));
    }
  }

  /** Whether a link is as in the base, as far as the other side's removal of it is concerned. */
  public static boolean yieldsToRemoval(@Nullable ByteString base, @Nullable ByteString now) {
    return base != null
        && now != null
        && !base.equals(Bases.UNCLEAR_BYTES)
        && Origins.yieldsToRemoval(base, now);
  }

  /**
   * What is left of a link that the other side has removed. That gave up only the base's claims, so
   * it stays for the tables that have listed it since. Null if there are none.
   */
  public static @Nullable ByteString outliving(
      @Nullable ByteString base, @Nullable ByteString now) {
    if (base == null || now == null || base.equals(Bases.UNCLEAR_BYTES)) {
      return null;
    }
    List<LinkOrigin> before = Origins.of(base);
    List<LinkOrigin> since =
        Origins.of(now).stream().filter(each -> !before.contains(each)).toList();
    return before.isEmpty() || since.isEmpty() ? null : Origins.with(now, since);
  }

  public boolean sourceWins() {
    return prefer == MergeRequest.Side.SOURCE;
  }

  public Sides withTarget(MergeSide later) {
    return new Sides(base, source, later, stored, sourceAbsences, targetAbsences, prefer);
  }

  /** Those of the entities that have the same state in both lists. */
  public static Set<String> alike(
      List<String> ids,
      Iterator<@Nullable EntityState> one,
      Iterator<@Nullable EntityState> other) {
    Set<String> alike = new LinkedHashSet<>();
    for (String id : ids) {
      if (Objects.equals(one.next(), other.next())) {
        alike.add(id);
      }
    }
    return alike;
  }

  /** The entities' links in both directions. */
  public static List<Span> links(List<String> ids) {
    return Lists.transform(ids, id -> Spans.entity(id, Part.OUT, Part.IN));
  }

  /** Hands over the links in the spans on one side, some at a time. */
  public void forEachLink(MergeSide side, List<Span> spans, Consumer<List<Attached>> visitor) {
    side.forEach(
        spans,
        false,
        records -> {
          Iterator<@Nullable ByteString> old =
              base.links(Lists.transform(records, Version::getKey)).iterator();
          visitor.accept(records.stream().map(each -> new Attached(each, old.next())).toList());
        });
  }
}
