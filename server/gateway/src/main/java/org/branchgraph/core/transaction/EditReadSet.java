package org.branchgraph.core.transaction;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.shard.CommitRequest;
import org.branchgraph.core.transaction.plan.RecordSource;
import org.branchgraph.core.transaction.plan.RequestBudget;
import org.branchgraph.core.transaction.snapshot.StrongSnapshot;
import org.branchgraph.core.view.BranchReader;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/**
 * What the edits of one try at a commit depend on. It is read afresh, so that it is never the
 * user's conflict. Most edits are blind, and need none.
 */
final class EditReadSet implements RecordSource {
  private final BranchReader layers;
  private final RequestBudget requestBudget;
  private final Supplier<StrongSnapshot> opener;
  private @Nullable StrongSnapshot reader;

  EditReadSet(BranchReader layers, RequestBudget requestBudget, Supplier<StrongSnapshot> opener) {
    this.layers = layers;
    this.requestBudget = requestBudget;
    this.opener = opener;
  }

  @Override
  public List<Page> read(List<Span> spans) {
    if (reader == null) {
      reader = opener.get();
    }
    return reader.read(spans, 0, false, requestBudget.deadline());
  }

  @Override
  public void hold(long bytes) {
    requestBudget.hold(bytes);
  }

  @Override
  public List<Version> stored(List<ByteString> keys) {
    return withTombstones().readAll(Lists.transform(keys, Spans::of), Part.OUT).stream()
        .map(page -> Iterables.getFirst(Pages.versions(page), Version.getDefaultInstance()))
        .toList();
  }

  @Override
  public long forkedAt() {
    return layers.branch().getParent() == 0 ? 0 : layers.branch().getForkedAt();
  }

  @Override
  public boolean marksDeletions() {
    return ClusterVersion.marksRebirths(layers.catalog().view());
  }

  @Override
  public List<String> linkedByRemains(List<String> ids) {
    if (ids.isEmpty() || !marksDeletions()) {
      return List.of();
    }
    // One page of each, so a hub counts as linked.
    List<Page> incoming =
        withTombstones().readAll(Lists.transform(ids, id -> Spans.links(id, true, null)), Part.IN);
    return IntStream.range(0, ids.size())
        .filter(i -> !incoming.get(i).isLast() || Remains.anyIn(incoming.get(i)))
        .mapToObj(ids::get)
        .toList();
  }

  @Override
  public boolean hadChunks(String id) {
    Page links = withTombstones().readAll(List.of(Slots.all(id)), Part.OUT).getFirst();
    return !links.isLast() || Remains.anyIn(links);
  }

  private RecordSource withTombstones() {
    View view = View.of(layers.catalog().view(), layers.branch(), stamp());
    return spans -> layers.reader().readStored(view, spans, 0, false, requestBudget.deadline());
  }

  @Override
  public void narrow(Span read, List<Span> parts) {
    Invariants.present(reader, "a read").narrow(read, parts);
  }

  boolean isUnread() {
    return reader == null || reader.oldestStamp() == Long.MAX_VALUE;
  }

  @Override
  public long stamp() {
    return reader == null ? 0 : reader.stamp();
  }

  void addTo(CommitRequest.Builder request) {
    if (reader != null && reader.stamp() != 0) {
      request.addReads(reader.reads().toBuilder().setOfEdits(true));
    }
  }
}
