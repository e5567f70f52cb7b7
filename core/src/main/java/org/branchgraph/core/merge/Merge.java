package org.branchgraph.core.merge;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.branchgraph.api.Edit;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.api.LinkChange;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.Snapshot;
import org.branchgraph.api.Value;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.Change;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.compare.Lookups;
import org.branchgraph.core.compare.Snapshots;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/** One merge, from a snapshot of the source into the target as it is when the merge commits. */
final class Merge {
  private static final int SPANS_PER_READ = 2000;

  private final Gateway gateway;
  private final MergeRequest request;
  private final Snapshot from;
  private final View sourceView;
  private final Side source;
  private final Deadline deadline;

  /** Kept, since a busy target may make the transaction run several times. */
  private @Nullable Proposal proposal;

  private boolean marked;

  Merge(Gateway gateway, MergeRequest request, Snapshot from, Deadline deadline) {
    this.gateway = gateway;
    this.request = request;
    this.from = from;
    this.deadline = deadline;
    View view = Snapshots.view(gateway.catalog().view(), from);
    sourceView = view;
    source = (spans, content) -> new Lookups(gateway).records(view, spans, content, deadline);
  }

  /** Whether the last attempt made this snapshot the base of later merges. */
  boolean isMarked() {
    return marked;
  }

  MergeResult attempt(Transaction tx) {
    marked = false;
    Side target = (spans, content) -> readAll(tx, spans, content);
    List<List<Version>> inTarget = target.read(MergeBase.markersOf(sourceView), false);
    Proposal changes = proposal(base(tx, inTarget));
    Conflicts conflicts = new Conflicts();
    boolean sourceWins = request.getPrefer() == MergeRequest.Side.SOURCE;
    ThreeWay.Outcome outcome =
        new ThreeWay(changes, source, target, sourceWins, conflicts).decide();
    MergeResult.Builder result = conflicts.result();
    if (result.getConflictCount() > 0 && request.getPrefer() == MergeRequest.Side.NEITHER) {
      return result.build();
    }
    Proposal.requireWithinLimits(
        outcome.entities().size() + outcome.links().size(),
        outcome.entities().stream()
            .filter(Merge::needsContent)
            .mapToLong(entity -> entity.getAfter().getContentSize())
            .sum());
    result.setEntities(outcome.entities().size()).setLinks(outcome.links().size());
    if (request.getDryRun()) {
      return result.build();
    } else if (!changes.isEmpty()) {
      write(tx, outcome);
      MergeBase.markers(sourceView, changes.base(), inTarget).forEach(tx::write);
      marked = true;
    }
    return result.setStamp(tx.commit()).build();
  }

  private View base(Transaction tx, List<List<Version>> inTarget) {
    CatalogView catalog = gateway.catalog().view();
    View targetView = Snapshots.view(catalog, tx.branch(), tx.snapshot());
    List<List<Version>> inSource = source.read(MergeBase.markersOf(targetView), false);
    // A marker is written after its pin, which this node's copy of the catalog may not have yet.
    catalog = gateway.catalog().refresh(deadline);
    return MergeBase.find(catalog, sourceView, inSource, targetView, inTarget);
  }

  private Proposal proposal(View base) {
    if (proposal == null || !proposal.base().equals(base)) {
      List<Snapshot> read = new ArrayList<>(List.of(from));
      if (!base.layers().isEmpty()) {
        read.add(Snapshots.of(base.top().id(), base.stamp()));
      }
      proposal =
          new Snapshots(gateway)
              .reading(
                  read, deadline, unused -> Proposal.read(gateway, base, sourceView, deadline));
    }
    return proposal;
  }

  /** In an order in which no link ever lacks an end. */
  private void write(Transaction tx, ThreeWay.Outcome outcome) {
    List<EntityChange> withContent =
        outcome.entities().stream().filter(Merge::needsContent).toList();
    outcome.entities().stream().filter(EntityChange::hasAfter).forEach(each -> writeBody(tx, each));
    List<Span> spans = Lists.transform(withContent, each -> Spans.of(Keys.content(each.getId())));
    Iterator<List<Version>> contents = source.read(spans, true).iterator();
    for (EntityChange entity : withContent) {
      List<Version> found = contents.next();
      tx.write(
          found.isEmpty() ? Records.tombstone(Keys.content(entity.getId())) : found.getFirst());
    }
    for (Change change : outcome.links()) {
      LinkChange link = Difference.link(change);
      Edit.Builder edit = Edit.newBuilder();
      tx.edit(
          (link.hasAfter() ? edit.setLink(link.getAfter()) : edit.setUnlink(link.getBefore()))
              .build());
    }
    outcome.entities().stream()
        .filter(entity -> !entity.hasAfter())
        .forEach(entity -> tx.edit(Edit.newBuilder().setDelete(entity.getId()).build()));
  }

  private static void writeBody(Transaction tx, EntityChange change) {
    String id = change.getId();
    EntityState after = change.getAfter();
    if (!change.hasBefore() || !after.getType().equals(change.getBefore().getType())) {
      tx.write(Records.header(id, after.getType(), after.getPropsList()));
    }
    if (change.hasBefore()) {
      Map<String, Value> old = Records.byName(change.getBefore().getPropsList());
      Map<String, Value> now = Records.byName(after.getPropsList());
      for (String name : Sets.union(old.keySet(), now.keySet())) {
        Value value = now.getOrDefault(name, Value.getDefaultInstance());
        if (!Objects.equals(value, old.get(name))) {
          tx.write(Records.of(Keys.prop(id, name), value));
        }
      }
    }
  }

  private static boolean needsContent(EntityChange change) {
    return change.hasAfter()
        && !change.getAfter().getContentHash().equals(change.getBefore().getContentHash());
  }

  /** One read at a time, as a transaction demands. */
  private static List<List<Version>> readAll(Transaction tx, List<Span> spans, boolean content) {
    List<List<Version>> all = new ArrayList<>(spans.size());
    for (List<Span> some : Lists.partition(spans, SPANS_PER_READ)) {
      all.addAll(Lookups.toEnds(some, asked -> tx.read(asked, 0, content)));
    }
    return all;
  }
}
