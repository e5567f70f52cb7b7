package org.branchgraph.core.merge.rebase;

import com.google.common.collect.Lists;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.core.compare.ChangePage;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.merge.land.LargeMerge;
import org.branchgraph.core.merge.route.LinkClaim;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.StoredReader;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.jspecify.annotations.Nullable;

/**
 * What a parent has changed between its merge base with a branch and the new fork point. The
 * branch's late commits can be merged on top of its earlier ones only if they have nothing to do
 * with these, but for {@link LateBranchProps}. Otherwise a link that was changed and changed back,
 * say, would override the parent's.
 */
final class ParentChanges {
  private static final int SPANS_AT_ONCE = 32;

  /** More only make it likelier that a branch is merged anew without need. */
  private static final int REACHES_EXPECTED = 100_000;

  private static final double FALSE_REACHES = 1e-6;

  private final Router router;
  private final ViewReader reader;
  private final Supplier<Deadline> deadline;
  private final ViewDiff changes;
  private final View from;
  private final View to;
  private @Nullable Structure structure;

  /**
   * What the parent has done to links and entities.
   *
   * @param reaches the ids of the reaches between junctions whose links it may have changed
   */
  private record Structure(boolean isUndone, BloomFilter<String> reaches) {}

  ParentChanges(Router router, ViewReader reader, View from, View to, Supplier<Deadline> deadline) {
    this.router = router;
    this.reader = reader;
    this.deadline = deadline;
    this.from = from;
    this.to = to;
    changes = between(from, to);
  }

  LateBranchProps.States statesWith(View earlier, View later) {
    Function<View, MergeSide> side = view -> MergeSide.of(reader, view, deadline);
    return new LateBranchProps.States(
        side.apply(from), side.apply(to), side.apply(earlier), side.apply(later));
  }

  /**
   * Whether they bear on what the branch has changed between these two views, beyond the props that
   * can be settled one by one.
   *
   * @param disputed whether settling a conflict may have dropped a link or an entity
   */
  boolean bearOn(View earlier, View later, boolean disputed, Predicate<List<ByteString>> settles) {
    ViewDiff ofBranch = between(from, later);
    return StoredReader.pages(between(earlier, later), deadline)
        .anyMatch(page -> bearOn(page.list(), disputed, ofBranch, settles));
  }

  private boolean bearOn(
      List<RecordChange> late,
      boolean disputed,
      ViewDiff ofBranch,
      Predicate<List<ByteString>> settles) {
    // A merge moves the base. Routes and reachability depend on links that may lie anywhere.
    if (late.stream().anyMatch(change -> change.part() == Part.MERGED)
        || (late.stream().anyMatch(ParentChanges::isStructure)
            && (disputed || structure().isUndone()))) {
      return true;
    }
    Set<Span> shared = touched(changes, late.stream().flatMap(LargeMerge::affected));
    List<ByteString> keys =
        late.stream()
            .filter(change -> change.part() == Part.PROP && !change.hasRemains())
            .map(RecordChange::key)
            .filter(key -> shared.contains(Spans.of(key)))
            .toList();
    return !shared.isEmpty()
        && (keys.size() < shared.size() || mayLeadRoutes(keys, ofBranch) || !settles.test(keys));
  }

  /** A link follows a prop in conflict, if either side has changed it too. */
  private boolean mayLeadRoutes(List<ByteString> props, ViewDiff ofBranch) {
    List<String> ids = Lists.transform(props, Keys::entity);
    List<Span> spans =
        ids.stream()
            .flatMap(
                id -> Stream.of(Spans.of(Keys.header(id)), Spans.entity(id, Part.OUT, Part.IN)))
            .toList();
    return ids.stream().anyMatch(structure().reaches())
        || !touched(changes, spans.stream()).isEmpty()
        || !touched(ofBranch, spans.stream()).isEmpty();
  }

  /** Not by a memoizing supplier, since a fiber must not wait while it holds a monitor. */
  private Structure structure() {
    if (structure == null) {
      boolean isUndone = false;
      BloomFilter<String> reaches =
          BloomFilter.create(Funnels.unencodedCharsFunnel(), REACHES_EXPECTED, FALSE_REACHES);
      for (var pages = StoredReader.pages(changes, deadline).iterator(); pages.hasNext(); ) {
        for (RecordChange change : pages.next().list()) {
          isUndone |= isStructure(change) && (change.before() != null || change.hasRemains());
          if (change.part() == Part.OUT) {
            reachesOf(change).forEach(reaches::put);
          }
        }
      }
      structure = new Structure(isUndone, reaches);
    }
    return structure;
  }

  private static Stream<String> reachesOf(RecordChange link) {
    return Stream.concat(
        Stream.of(Keys.link(link.key()).getKey()),
        Stream.of(LinkClaim.on(link.key(), link.before()), LinkClaim.on(link.key(), link.after()))
            .flatMap(List::stream)
            .map(claim -> claim.origin().getRow()));
  }

  private ViewDiff between(View earlier, View later) {
    return new ViewDiff(router, reader, earlier, later, Part::isMerged).withRemains();
  }

  /** Those of the spans in which there may be a change. */
  private Set<Span> touched(ViewDiff delta, Stream<Span> spans) {
    return Parallel.map(
            router.lane(),
            spans.distinct().toList(),
            SPANS_AT_ONCE,
            span -> Optional.of(span).filter(each -> mayTouch(delta, each)))
        .stream()
        .flatMap(Optional::stream)
        .collect(Collectors.toSet());
  }

  private boolean mayTouch(ViewDiff delta, Span span) {
    ChangePage first = delta.page(span, 1, deadline.get());
    return !first.list().isEmpty() || !first.resume().isEmpty();
  }

  private static boolean isStructure(RecordChange change) {
    return change.part() != Part.PROP && change.part() != Part.CONTENT;
  }
}
