package org.branchgraph.core.merge;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.Fates.Fate;
import org.branchgraph.core.merge.Fates.Verdict;
import org.branchgraph.core.merge.Sides.Attached;

/**
 * Brings back, as the source has them, the entities that the target's collector has removed and the
 * source has changed or linked, with all that they link to.
 */
final class Recovery {
  private final Sides sides;
  private final Fates fates;
  private final Edits edits;
  private final Memory memory;

  /** For the stamp of a sweep, the one up to which records were old enough for it. */
  private final LongUnaryOperator oldAt;

  private final Set<String> needed = new HashSet<>();
  private final Deque<String> open = new ArrayDeque<>();

  Recovery(Sides sides, Fates fates, Edits edits, Memory memory, LongUnaryOperator oldAt) {
    this.sides = sides;
    this.fates = fates;
    this.edits = edits;
    this.memory = memory;
    this.oldAt = oldAt;
  }

  void need(String id) {
    if (needed.add(id)) {
      memory.take(id);
      open.add(id);
    }
  }

  /**
   * Takes spans in which the source differs from the base, each within a collected entity. A base
   * that is newer than the sweep lacks the garbage too, so there the source's copy differs although
   * nobody has touched it. It counts only if it was too young for that sweep.
   */
  void needIfWritten(List<Span> spans, Map<String, Verdict> verdicts) {
    List<String> ids = Lists.transform(spans, span -> Keys.entity(span.getFrom()));
    Set<String> notInBase = sides.base().missing(ids);
    Iterator<List<Version>> records = sides.source().read(spans).iterator();
    for (String id : ids) {
      long old = oldAt.applyAsLong(verdicts.getOrDefault(id, Verdict.UNDISPUTED).sweptAt());
      if (records.next().stream()
          .anyMatch(
              each ->
                  !notInBase.contains(id) || each.getStamp() > old || Keys.isKept(each.getKey()))) {
        need(id);
      }
    }
  }

  void run() {
    while (!open.isEmpty()) {
      List<String> ids = new ArrayList<>();
      while (!open.isEmpty() && ids.size() < Side.SPANS_PER_READ) {
        ids.add(open.remove());
      }
      edits.copyEntities(sides.source(), ids);
      sides.forEachLink(
          sides.source(), Lists.transform(ids, id -> Spans.links(id, false, null)), this::link);
    }
  }

  private void link(List<Attached> links) {
    Set<ByteString> collected =
        sides
            .targetSweeps()
            .links(
                links.stream().filter(Attached::isUnchanged).map(Attached::outgoingKey).toList());
    Map<String, Verdict> verdicts = fates.of(Lists.transform(links, Attached::otherEnd));
    for (Attached link : links) {
      Fate otherEnd = verdicts.getOrDefault(link.otherEnd(), Verdict.UNDISPUTED).fate();
      boolean unlinked = link.isUnchanged() && !collected.contains(link.outgoingKey());
      if (otherEnd.isGone()) {
        edits.keep(Keys.header(link.otherEnd()));
      } else if (!unlinked || otherEnd == Fate.REVIVED) {
        edits.link(link.outgoingKey(), link.record().getValue());
        if (otherEnd == Fate.COLLECTED) {
          need(link.otherEnd());
        }
      }
    }
  }
}
