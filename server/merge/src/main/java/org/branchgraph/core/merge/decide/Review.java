package org.branchgraph.core.merge.decide;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.ChunkSummaries;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Entities;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.compare.Uncollected;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.merge.remains.Arrivals;
import org.branchgraph.core.merge.remains.Repeats;
import org.branchgraph.core.merge.sides.ChangePager;
import org.branchgraph.core.merge.sides.Edits;
import org.branchgraph.core.merge.sides.MergeKind;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.Outcome;
import org.branchgraph.core.merge.sides.Picks;
import org.branchgraph.core.merge.sides.Sides;
import org.branchgraph.core.merge.sides.StoredReader;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/**
 * One page of what a merge would be asked to bring: the {@link SourceChanges} that readers of the
 * target would see, and the ids of the {@link ReturningEntities}.
 */
record Review(
    StoredReader reads,
    Uncollected uncollected,
    List<View> bases,
    View source,
    OpenSides comparison,
    Picks picks,
    ReturningEntities returning) {

  DiffPage.Builder page(Span span, int limit) {
    UnaryOperator<MergeSide> standIn = _ -> sides().target();
    Difference.Slice changes = changes(span, limit, standIn);
    Span covered = SourceChanges.before(changes.resume(), span);
    if (uncollected.metReturn()) {
      changes = withRepeats(changes, covered);
    }
    DiffPage.Builder page = returning.among(picks.among(summed(changes, standIn)));
    if (uncollected.metRemains() && picks.takesWholeEntities()) {
      page.addAllReturning(arrivals(covered));
    }
    return page;
  }

  /** Lists all that differs from any base, since only the target could rule some of it out. */
  DiffPage.Builder withoutTarget(Span span, int limit) {
    UnaryOperator<MergeSide> standIn = base -> base;
    return ReturningEntities.pageOf(
        picks.selector().pick(summed(changes(span, limit, standIn), standIn)));
  }

  private Sides sides() {
    return comparison.sides();
  }

  /**
   * @param standIn given the first base that differs, the side to start from where bases disagree
   */
  private Difference.Slice changes(Span span, int limit, UnaryOperator<MergeSide> standIn) {
    return comparison
        .changes()
        .page(
            span,
            limit,
            (some, base) -> StateChanges.clarified(some, sides(), standIn.apply(base)));
  }

  private List<String> arrivals(Span span) {
    List<String> ids = new ArrayList<>();
    Arrivals arrivals = new Arrivals(MergeKind.MERGE, sides().stored());
    for (View base : bases) {
      StoredReader.pages(reads.delta(base, source, Part.HEADER::equals), span, reads.deadline())
          .forEach(page -> ids.addAll(arrivals.among(page)));
    }
    ids.removeAll(picks.entitiesLeftOut(ids));
    ids.removeAll(Set.copyOf(sides().target().missing(ids)));
    return ids;
  }

  /** Adds the visible edits that only {@link Repeats} carries. */
  private Difference.Slice withRepeats(Difference.Slice changes, Span span) {
    Set<ByteString> listed = new HashSet<>();
    changes.entities().forEach(each -> listed.add(Keys.header(each.getId())));
    changes.links().forEach(each -> listed.add(each.key()));
    List<EntityChange> entities = new ArrayList<>(changes.entities());
    List<RecordChange> links = new ArrayList<>(changes.links());
    Set<ByteString> carried = new HashSet<>();
    Outcome noted =
        Outcome.onlyTelling(
            record ->
                carried.add(
                    Keys.part(record.getKey()).isBody()
                        ? Keys.header(Keys.entity(record.getKey()))
                        : record.getKey()));
    Repeats repeats =
        new Repeats(
            sides(),
            returning.liveSource(),
            returning.liveTarget(),
            noted.written(),
            new Edits(noted));
    for (View base : bases) {
      Difference visible = new Difference(reads.router(), reads.reader(), base, source);
      for (ByteString from = span.getFrom(); !from.isEmpty(); ) {
        Difference.Slice page =
            visible.page(
                Spans.between(from, span.getTo()),
                ChangePager.PAGE_RECORDS_MAX,
                reads.deadline().get());
        repeats.carry(page);
        for (EntityChange change : page.entities()) {
          ByteString key = Keys.header(change.getId());
          if (carried.contains(key) && listed.add(key)) {
            entities.add(change);
          }
        }
        for (RecordChange link : page.links()) {
          if (carried.contains(link.key()) && listed.add(link.key())) {
            links.add(link);
          }
        }
        from = page.resume();
      }
    }
    return new Difference.Slice(entities, links, changes.resume());
  }

  private Difference.Slice summed(Difference.Slice changes, UnaryOperator<MergeSide> standIn) {
    return new ChunkSummaries(
            new ChunkSummaries.Source() {
              @Override
              public ChangePage links(Span span, int limit) {
                Difference.Slice page = changes(span, limit, standIn);
                return new ChangePage(page.links(), page.resume(), 0);
              }

              @Override
              public @Nullable EntityState unchanged(String id) {
                return changes(Entities.body(id), 1, standIn).entities().isEmpty()
                    ? sides().source().states(List.of(id)).next()
                    : null;
              }

              @Override
              public ByteString content(String id, EntityState state) {
                return contentIn(id, state);
              }
            })
        .of(changes);
  }

  private ByteString contentIn(String id, EntityState state) {
    List<ByteString> found = new ArrayList<>();
    Stream.concat(Stream.of(sides().source(), sides().target()), sides().base().all().stream())
        .filter(
            side ->
                side.states(List.of(id)).next() instanceof EntityState its
                    && its.getContentHash().equals(state.getContentHash()))
        .findFirst()
        .ifPresent(
            side ->
                side.forEach(
                    List.of(Spans.of(Keys.content(id))),
                    true,
                    records -> records.forEach(each -> found.add(each.getContent()))));
    return Iterables.getFirst(found, ByteString.EMPTY);
  }
}
