package org.branchgraph.core.merge.base;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Entities;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.Conflicts;
import org.branchgraph.core.merge.sides.MergeSide;

/**
 * What a merge from too old a base cannot judge. If a value went from one side to the other and was
 * put back there, that side looks as if it had never changed.
 *
 * @param source as it is stored, and so is the target
 * @param exchangedUntil no later commit of either side is known to the other
 */
public record AmbiguousChanges(
    MergeSide source, MergeSide target, long forkedAt, long exchangedUntil) {
  /** Lists those of the differences between the two sides that may be such a value. */
  public void list(Difference.Slice differences, Conflicts conflicts) {
    List<Span> spans = new ArrayList<>();
    differences.entities().forEach(each -> spans.add(Entities.body(each.getId())));
    differences.links().forEach(each -> spans.add(Spans.of(each.key())));
    Map<ByteString, Long> ours = firstWrites(source, spans);
    Map<ByteString, Long> theirs = firstWrites(target, spans);
    // Where both have written, a later version may hide the one that was exchanged.
    Predicate<ByteString> inDoubt =
        key ->
            (ours.containsKey(key) && theirs.containsKey(key))
                || ours.getOrDefault(key, theirs.getOrDefault(key, Long.MAX_VALUE))
                    <= exchangedUntil;
    differences.entities().stream()
        .filter(each -> inDoubt.test(Keys.header(each.getId())))
        .forEach(conflicts::unsure);
    differences.links().stream()
        .filter(each -> inDoubt.test(each.key()))
        .forEach(conflicts::unsure);
  }

  /** For a merge that has set a marker aside, and whose caller has not chosen that base. */
  public void requireNone(Difference.Slice differences) {
    Conflicts doubts = new Conflicts();
    list(differences, doubts);
    if (doubts.any()) {
      throw EXPIRED.because(
          "the base of this merge is not known: a revival may have lost part of the last merge, and both sides have written '%s'%s"
              .formatted(doubts.result().getConflicts(0).getId(), MergeBase.WAY_OUT));
    }
  }

  /** The oldest of the side's stamps since the fork, by the key of the link or entity's header. */
  private Map<ByteString, Long> firstWrites(MergeSide side, List<Span> spans) {
    Map<ByteString, Long> stamps = new HashMap<>();
    side.forEach(
        spans,
        false,
        records -> {
          for (Version record : records) {
            ByteString key = Records.detached(record).getKey();
            if (Remains.writtenAt(record) > forkedAt) {
              stamps.merge(
                  Keys.part(key).isBody() ? Keys.header(Keys.entity(key)) : key,
                  Remains.writtenAt(record),
                  Math::min);
            }
          }
        });
    return stamps;
  }
}
