package org.branchgraph.core.transaction.snapshot;

import java.util.List;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/** The past of a branch, or a mirror. */
public record FixedSnapshot(ViewReader reader, Views views, Branch branch, View view)
    implements Snapshot {
  @Override
  public List<Page> read(List<Span> spans, int limit, boolean content, Deadline deadline) {
    List<Page> pages = reader.read(view, spans, limit, content, deadline);
    views.requireStillKept(branch, view);
    return pages;
  }

  @Override
  public long stamp() {
    return view.stamp();
  }

  @Override
  public long oldestStamp() {
    return view.stamp();
  }
}
