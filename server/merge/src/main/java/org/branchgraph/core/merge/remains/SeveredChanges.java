package org.branchgraph.core.merge.remains;

import com.google.protobuf.ByteString;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.LinkFate;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Rebirth;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.StoredReader;
import org.branchgraph.core.merge.sides.StoredSides;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changes that a comparison of records misses: a collected link has the same remains in a
 * base and in the source, but only one of them has {@linkplain LinkFate#SEVERED severed} it.
 *
 * @param unmarked whether a deletion may have left no mark, so that only its header shows it
 */
public record SeveredChanges(StoredReader reads, View base, View source, boolean unmarked) {
  /** Of the links into the span's entities. Takes the views as if nothing had been collected. */
  public void forEach(
      Span span, MergeSide before, MergeSide after, Consumer<Difference.Slice> visitor) {
    Iterable<ChangePage> pages =
        StoredReader.pages(reads.delta(base, source, Part::isBody), span, reads.deadline())
            ::iterator;
    for (ChangePage page : pages) {
      reads
          .side(() -> source)
          .forEach(
              page.list().stream()
                  .filter(each -> Rebirth.isDeletion(each.key()) || (unmarked && comesOrGoes(each)))
                  .map(each -> Spans.links(Keys.entity(each.key()), true, null))
                  .distinct()
                  .toList(),
              false,
              incoming -> visitor.accept(changes(withSameRemains(incoming), before, after)));
    }
  }

  private static boolean comesOrGoes(RecordChange change) {
    return change.part() == Part.HEADER
        && (change.before() == null && change.remainsBefore().isEmpty())
            != (change.after() == null && change.remainsAfter().isEmpty());
  }

  private List<ByteString> withSameRemains(List<Version> incoming) {
    List<ByteString> links =
        incoming.stream()
            .filter(each -> !each.hasValue())
            .map(each -> Keys.mirrorOf(each.getKey()))
            .toList();
    Function<ByteString, Version> inBase = StoredSides.lookUp(reads.side(() -> base), links);
    return reads.side(() -> source).newest(links).values().stream()
        .filter(Remains::areIn)
        .filter(link -> link.getRemains().equals(inBase.apply(link.getKey()).getRemains()))
        .map(Version::getKey)
        .toList();
  }

  private static Difference.Slice changes(
      List<ByteString> links, MergeSide before, MergeSide after) {
    Iterator<@Nullable ByteString> was = before.values(links).iterator();
    Iterator<@Nullable ByteString> is = after.values(links).iterator();
    return new Difference.Slice(
        List.of(),
        links.stream()
            .map(link -> new RecordChange(link, was.next(), is.next()))
            .filter(RecordChange::differs)
            .toList(),
        ByteString.EMPTY);
  }
}
