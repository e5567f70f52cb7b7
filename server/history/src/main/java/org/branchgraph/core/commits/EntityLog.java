package org.branchgraph.core.commits;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import java.util.Collection;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.compare.RebaseChanges;
import org.branchgraph.core.compare.ViewDiff;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.CommitsQuery;
import org.branchgraph.core.shard.IndexedCommits;
import org.branchgraph.core.shard.ScanSpec;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.view.Layer;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;

/**
 * The commits that wrote one entity or its outgoing links, newest first. Its own versions give
 * their stamps, so the branch's other commits cost nothing.
 */
record EntityLog(CatalogView catalog, Router router, ViewReader reader, String id) {
  private static final int RECORD_BYTES = 1 << 20;

  IndexedCommits read(Branch branch, CommitsQuery query, Deadline deadline) {
    Layer layer = View.layer(branch, query.getUntil(), true);
    NavigableSet<Long> stamps = new TreeSet<>();
    if (query.getSince() < branch.getRebaseMergedAt() && mayDifferByRebase(branch, deadline)) {
      stamps.add(branch.getRebaseMergedAt());
    }
    long reached = query.getSince();
    int versionsMax = Math.max(query.getLimit(), BranchLog.LIMIT_MAX);
    ScanSpec spec =
        layer
            .spec(versionsMax, false)
            .setHistory(true)
            .setHistoryBytes(RECORD_BYTES)
            .setSince(Math.max(query.getSince(), branch.getRebasedAt()))
            .build();
    for (Span span = Spans.entity(id, Part.HEADER, Part.OUT); span != null; ) {
      Page page = reader.layers().scan(spec, span, deadline);
      for (Collection<Version> record :
          Multimaps.index(Pages.versions(page), Version::getKey).asMap().values()) {
        Version oldest = Iterables.getLast(record);
        if (Keys.part(oldest.getKey()).isOwned()) {
          record.forEach(version -> stamps.add(version.getStamp()));
          if (ViewDiff.mayBeCut(record, versionsMax, RECORD_BYTES)) {
            reached = Math.max(reached, oldest.getStamp() - 1);
          }
        }
      }
      while (stamps.size() > query.getLimit()) {
        reached = Math.max(reached, stamps.removeFirst());
      }
      span = Spans.after(span, page);
    }
    // With no stamp at all, the query would ask for every commit.
    CommitsQuery these =
        query.toBuilder().setSince(reached).addStamps(0).addAllStamps(stamps).build();
    return new LayerLog(router).readAt(Keys.position(layer.id(), Keys.header(id)), these, deadline);
  }

  /**
   * The versions that a rebase writes are the branch's own changes, but its changes are the rest.
   */
  private boolean mayDifferByRebase(Branch heir, Deadline deadline) {
    RebaseChanges rebase = RebaseChanges.of(catalog, router, reader, heir);
    return rebase == null
        || rebase.firstIn(Spans.entity(id, Part.HEADER, Part.OUT), deadline).isPresent();
  }
}
