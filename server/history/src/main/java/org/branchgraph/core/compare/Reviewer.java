package org.branchgraph.core.compare;

import java.util.List;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.PageRequest;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/** Shows what a merge would be asked to bring, which only the code that merges can tell. */
public interface Reviewer {
  /**
   * The first page of the span. Its rest has only a start.
   *
   * @param target null if the client has not named it
   */
  DiffPage.Builder page(
      List<View> bases,
      View source,
      @Nullable View target,
      PageRequest request,
      Span span,
      int limit,
      Deadline deadline);
}
