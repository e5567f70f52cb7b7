package org.branchgraph.core.merge.remains;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.StoredSides;

/**
 * Finds the collected links whose far end may have been deleted and made again since. A deletion
 * removes every record of its entity, so one that is older than the sweep proves that there was
 * none, unless it has left its mark.
 *
 * @param stored a side with its tombstones
 * @param isBeforeMarks tells the sweeps after which a deletion may have left no mark. An old record
 *     then proves nothing, since a copy leaves out a version that repeats the one before it
 */
public record SeveredLinks(MergeSide stored, LongPredicate isBeforeMarks) {
  private static final int RECORDS_PER_READ = 100;

  public SeveredLinks(MergeSide stored) {
    this(stored, _ -> false);
  }

  /** Takes the outgoing keys of links whose far ends exist. */
  public Set<ByteString> among(Set<ByteString> links) {
    Map<ByteString, Version> collected = stored.newest(List.copyOf(links));
    collected.values().removeIf(link -> !Remains.areIn(link));
    Map<ByteString, Version> headers =
        stored.newest(collected.keySet().stream().map(key -> Keys.header(farEnd(key))).toList());
    Function<ByteString, Version> marks =
        StoredSides.lookUp(
            stored, collected.keySet().stream().map(key -> Rebirth.deletion(farEnd(key))).toList());
    Set<ByteString> severed = new LinkedHashSet<>();
    collected.forEach(
        (key, link) -> {
          String id = farEnd(key);
          Version header = headers.getOrDefault(Keys.header(id), Version.getDefaultInstance());
          Version mark = marks.apply(Rebirth.deletion(id));
          boolean marked = Remains.areIn(mark) && mark.getStamp() > link.getStamp();
          if (header.hasValue()
              && (marked
                  || (header.getStamp() > link.getStamp() && !isSameAsAt(id, link.getStamp())))) {
            severed.add(key);
          }
        });
    return severed;
  }

  private boolean isSameAsAt(String id, long stamp) {
    long provenUntil = isBeforeMarks.test(stamp) ? 0 : stamp;
    for (Span span = Spans.entity(id, Part.HEADER, Part.IN); span != null; ) {
      Page page = stored.pages(List.of(span), RECORDS_PER_READ, false).getFirst();
      if (Pages.versions(page).stream()
          .anyMatch(
              each ->
                  each.hasValue() && (each.getStamp() <= provenUntil || isReturn(each.getKey())))) {
        return true;
      }
      span = Spans.after(span, page);
    }
    return false;
  }

  /** The marks of an entity that was collected too, and has come back. */
  private static boolean isReturn(ByteString key) {
    return Rebirth.isMark(key) || Rebirth.isRevival(key);
  }

  private static String farEnd(ByteString link) {
    return Keys.link(link).getTarget();
  }
}
