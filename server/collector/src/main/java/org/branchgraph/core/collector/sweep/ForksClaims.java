package org.branchgraph.core.collector.sweep;

import com.google.common.collect.Multimaps;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.view.View;

/**
 * Finds the garbage of a branch that a user of one of its forks has linked, kept or written since
 * the mark. Its whole component then waits for the next mark, which sees what that fork reaches.
 */
final class ForksClaims {
  private ForksClaims() {}

  static Set<String> among(Stream<String> ids, BranchAccess branch, Advice advice, long old) {
    Set<String> claimed = new HashSet<>();
    Multimaps.asMap(advice.writtenByForks(ids))
        .forEach(
            (layer, written) -> {
              if (branch.catalog().view().branch(layer) instanceof Branch fork
                  && BranchStatus.of(fork).isWritable()) {
                claimed.addAll(byUsers(written, branch.to(fork), old));
              }
            });
    return claimed;
  }

  /** The fork's own sweep writes there too. */
  private static List<String> byUsers(List<String> ids, BranchAccess fork, long old) {
    List<Candidate> candidates = ids.stream().map(Candidate::new).toList();
    Youth.spare(fork, new View(List.of(fork.latest().top())), candidates, old);
    return candidates.stream()
        .filter(each -> each.state == Candidate.State.KEPT)
        .map(each -> each.id)
        .toList();
  }
}
