package org.branchgraph.core.compare;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.HistoryRequest;
import org.branchgraph.api.Revision;
import org.branchgraph.api.Revisions;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/** Replays the stored versions of one entity, from the oldest ancestor to the branch itself. */
final class History {
  private static final int LIMIT_DEFAULT = 100;
  private static final int LIMIT_MAX = 10_000;

  private final Gateway gateway;
  private final HistoryRequest request;
  private final int limit;
  private final SortedMap<ByteString, Version> live = new TreeMap<>(Spans.ORDER);
  private final Deque<Revision> newestFirst = new ArrayDeque<>();
  private @Nullable EntityState state;

  History(Gateway gateway, HistoryRequest request) {
    Limits.checkId(request.getId());
    if (Integer.compareUnsigned(request.getLimit(), LIMIT_MAX) > 0) {
      throw INVALID_ARGUMENT.because("ask for at most 10,000 revisions, and page with `before`");
    }
    this.gateway = gateway;
    this.request = request;
    limit = request.getLimit() == 0 ? LIMIT_DEFAULT : request.getLimit();
  }

  Revisions of(View view, Deadline deadline) {
    for (Layer layer : view.layers().reversed()) {
      NavigableMap<Long, List<Version>> byStamp = new TreeMap<>();
      for (Span span = Entities.body(request.getId()); span != null; ) {
        Page page = Delta.history(gateway, layer, 0, span, deadline);
        for (Version version : page.getVersionsList()) {
          byStamp.computeIfAbsent(version.getStamp(), stamp -> new ArrayList<>()).add(version);
        }
        span = Spans.after(span, page);
      }
      CatalogView catalog = gateway.catalog().view();
      replay(catalog, Snapshots.branch(catalog, layer.id()), byStamp);
    }
    return Revisions.newBuilder()
        .addAllRevisions(Iterables.limit(newestFirst, limit))
        .setMore(newestFirst.size() > limit)
        .build();
  }

  private void replay(CatalogView catalog, Branch branch, NavigableMap<Long, List<Version>> all) {
    all.forEach(
        (stamp, versions) -> {
          for (Version version : versions) {
            live.compute(version.getKey(), (key, old) -> version.hasValue() ? version : null);
          }
          Long next = all.higherKey(stamp);
          // Where pruning may have been, what is left need not be a state that ever was.
          if (next == null
              || (branch.getMirror()
                  ? branch.getPublishedList().stream()
                      .anyMatch(each -> stamp <= each.getStamp() && each.getStamp() < next)
                  : next > catalog.horizon())) {
            note(branch, stamp);
          }
        });
  }

  private void note(Branch branch, long stamp) {
    EntityState before = state;
    state = Entities.state(request.getId(), List.copyOf(live.values()));
    EntityChange change = Entities.change(request.getId(), before, state);
    if (change != null && (request.getBefore() == 0 || stamp < request.getBefore())) {
      newestFirst.addFirst(
          Revision.newBuilder()
              .setStamp(stamp)
              .setUnixMillis(Stamps.toUnixMillis(stamp))
              .setBranch(branch.getName())
              .setChange(change)
              .build());
      if (newestFirst.size() > limit + 1) {
        newestFirst.removeLast();
      }
    }
  }
}
