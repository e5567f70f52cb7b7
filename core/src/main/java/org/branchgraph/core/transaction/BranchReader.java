package org.branchgraph.core.transaction;

import java.util.List;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.ReadRequest;
import org.branchgraph.core.view.InheritedRead;
import org.branchgraph.core.view.Layer;

/** The layers of a branch that can be written, for transactions that choose their own stamp. */
record BranchReader(Gateway gateway, Branch branch) {
  ReadRequest.Builder own(long stamp, List<Span> spans, int limit, boolean content) {
    return new Layer(branch.getId(), stamp, 0, false).request(spans, limit, content);
  }

  InheritedRead inherited(List<Span> spans, int limit, boolean content, Deadline deadline) {
    List<Layer> below = gateway.reader().below(gateway.catalog().view(), branch);
    return gateway.reader().inherited(below, spans, limit, content, deadline);
  }

  boolean hasShardsAtMost(int most) {
    return gateway.catalog().view().firstShardsOf(branch.getId(), most + 1).size() <= most;
  }

  boolean isWide() {
    return gateway.catalog().view().onlyShardOf(branch.getId()) == null;
  }
}
