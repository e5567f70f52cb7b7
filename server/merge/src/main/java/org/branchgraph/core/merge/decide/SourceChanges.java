package org.branchgraph.core.merge.decide;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.branchgraph.api.EntityChange;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.compare.Uncollected;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.remains.PrunableRemains;
import org.branchgraph.core.merge.remains.SeveredChanges;
import org.branchgraph.core.merge.sides.ChangePager;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.StoredReader;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.view.View;

/** What users have changed in the source since all the bases. */
final class SourceChanges {
  private final StoredReader reads;
  private final Uncollected uncollected;
  private final View source;
  private final List<View> bases;
  private final Sides sides;
  private final PrunableRemains prunableRemains;
  private boolean metAny;

  SourceChanges(
      StoredReader reads,
      Uncollected uncollected,
      View source,
      List<View> bases,
      Sides sides,
      PrunableRemains prunableRemains) {
    this.reads = reads;
    this.uncollected = uncollected;
    this.source = source;
    this.bases = bases;
    this.sides = sides;
    this.prunableRemains = prunableRemains;
  }

  /** Whether the source has differed from a base in any page so far. */
  boolean metAny() {
    return metAny;
  }

  /** Hands over all pages, in no order, each after the filter has had it. */
  void forEach(
      ChangePager pager,
      int fibers,
      UnaryOperator<Difference.Slice> filter,
      Consumer<Version> formerLinks,
      BiConsumer<Difference.Slice, Deadline> slices) {
    for (int i = 0; i < bases.size(); i++) {
      int base = i;
      Difference difference = difference(base).onFormerLinks(formerLinks);
      BiConsumer<Difference.Slice, Deadline> each =
          (all, paid) -> {
            metAny |= !all.entities().isEmpty() || !all.links().isEmpty();
            slices.accept(byUsers(base, filter.apply(all)), paid);
          };
      pager.pageAll(reads.router().lane(), difference, fibers, each);
      severed(base, difference, Spans.all(), some -> each.accept(some, reads.deadline().get()));
    }
  }

  /**
   * The first page of a span, for a reader that keeps nothing between pages.
   *
   * @param finish gets the changes of each base that is the first to differ there, and that base
   */
  Difference.Slice page(
      Span span, int limit, BiFunction<Difference.Slice, MergeSide, Difference.Slice> finish) {
    List<Difference> differences = new ArrayList<>();
    List<Difference.Slice> pages = new ArrayList<>();
    ByteString resume = ByteString.EMPTY;
    for (int base = 0; base < bases.size(); base++) {
      differences.add(difference(base));
      pages.add(differences.getLast().page(before(resume, span), limit, reads.deadline().get()));
      resume = pages.getLast().resume().isEmpty() ? resume : pages.getLast().resume();
    }
    Span covered = before(resume, span);
    List<EntityChange> entities = new ArrayList<>();
    List<RecordChange> links = new ArrayList<>();
    for (int i = 0; i < bases.size(); i++) {
      int base = i;
      Consumer<Difference.Slice> add =
          some -> {
            Difference.Slice done = finish.apply(byUsers(base, some), sides.base().all().get(base));
            entities.addAll(done.entities());
            links.addAll(done.links());
          };
      add.accept(within(covered, pages.get(base)));
      severed(base, differences.get(base), covered, add);
    }
    links.sort(Comparator.comparing(RecordChange::key, Spans.ORDER));
    return new Difference.Slice(entities, links, resume);
  }

  /** The part of the span that a page with this resume has covered. */
  static Span before(ByteString resume, Span span) {
    return resume.isEmpty() ? span : Spans.between(span.getFrom(), resume);
  }

  private static Difference.Slice within(Span span, Difference.Slice page) {
    return new Difference.Slice(
        page.entities().stream()
            .filter(each -> Spans.contains(span, Keys.header(each.getId())))
            .toList(),
        page.links().stream().filter(each -> Spans.contains(span, each.key())).toList(),
        page.resume());
  }

  private Difference difference(int base) {
    return new Difference(reads.router(), reads.reader(), bases.get(base), source, uncollected);
  }

  private Difference.Slice byUsers(int base, Difference.Slice changes) {
    return sides.sourceAbsences().byUsers(sides.base().sinceAll(base, changes));
  }

  /** Takes a difference that has been read over the span. */
  private void severed(int base, Difference read, Span span, Consumer<Difference.Slice> visitor) {
    if (prunableRemains.partedBeforeMarks() || read.metDeletionMark()) {
      new SeveredChanges(reads, bases.get(base), source, prunableRemains.partedBeforeMarks())
          .forEach(span, sides.base().all().get(base), sides.source(), visitor);
    }
  }
}
