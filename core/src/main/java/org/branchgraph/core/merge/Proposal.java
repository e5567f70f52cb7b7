package org.branchgraph.core.merge;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.EntityChange;
import org.branchgraph.api.EntityState;
import org.branchgraph.core.compare.Change;
import org.branchgraph.core.compare.Difference;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.view.View;

/** What a source has changed since the base, held in memory. Links go by their outgoing keys. */
record Proposal(View base, Map<String, EntityChange> entities, List<Change> links) {
  static final int CHANGES_MAX = 1_000_000;
  static final int BYTES_MAX = 256 << 20;

  private static final int RECORDS_PER_PAGE = 10_000;

  static Proposal read(Gateway gateway, View base, View source, Deadline deadline) {
    Proposal proposal = new Proposal(base, new LinkedHashMap<>(), new ArrayList<>());
    Difference difference = new Difference(gateway, base, source);
    long bytes = 0;
    for (ByteString from = Spans.all().getFrom(); !from.isEmpty(); ) {
      Difference.Slice slice =
          difference.page(Spans.between(from, Spans.all().getTo()), RECORDS_PER_PAGE, deadline);
      for (EntityChange entity : slice.entities()) {
        proposal.entities.put(entity.getId(), entity);
        EntityState after = entity.getAfter();
        boolean sameContent = after.getContentHash().equals(entity.getBefore().getContentHash());
        bytes += after.getSerializedSize() + (sameContent ? 0 : after.getContentSize());
      }
      proposal.links.addAll(slice.links());
      bytes += slice.links().stream().mapToLong(link -> 2L * link.bytes()).sum();
      requireWithinLimits(proposal.entities.size() + proposal.links.size(), bytes);
      from = slice.resume();
    }
    return proposal;
  }

  static void requireWithinLimits(long changes, long bytes) {
    if (changes > CHANGES_MAX || bytes > BYTES_MAX) {
      throw INVALID_ARGUMENT.because(
          "one merge may change 1,000,000 entities and links, and write 256 MiB; nothing was"
              + " changed. Merge in steps, each of a fork of the source at an earlier stamp");
    }
  }

  boolean isEmpty() {
    return entities.isEmpty() && links.isEmpty();
  }
}
