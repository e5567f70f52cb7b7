package org.branchgraph.core.transaction.snapshot;

import java.util.List;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;
import org.branchgraph.core.view.Views;

/** The past of a branch, or a mirror. */
public final class FixedSnapshot implements Snapshot {
  private final ViewReader reader;
  private final Views views;
  private final Branch branch;
  private final View view;

  /** No shard has said yet that the branch still had its name at the stamp. */
  private boolean mayHaveEnded;

  FixedSnapshot(ViewReader reader, Views views, Branch branch, View view) {
    this.reader = reader;
    this.views = views;
    this.branch = branch;
    this.view = view;
    // One that is deleted was chosen for this stamp by the branch that replaced it.
    mayHaveEnded = !branch.getMirror() && !BranchStatus.of(branch).isDeleted();
  }

  @Override
  public List<Page> read(List<Span> spans, int limit, boolean content, Deadline deadline) {
    Runnable ifRetired =
        mayHaveEnded ? () -> views.requireLiveAfterAll(branch, deadline) : () -> {};
    List<Page> pages = reader.read(view, spans, limit, content, deadline, ifRetired);
    mayHaveEnded = false;
    requireStillKept();
    return pages;
  }

  /** For a reader that goes to the shards by a way of its own. */
  public View wholeView(Deadline deadline) {
    if (mayHaveEnded) {
      views.requireLiveAt(branch, view.stamp(), Keys.ROOT, deadline);
      mayHaveEnded = false;
    }
    return view;
  }

  /** See {@link Views#requireStillKept}. */
  public void requireStillKept() {
    views.requireStillKept(branch, view);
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
