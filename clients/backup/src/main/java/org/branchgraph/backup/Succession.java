package org.branchgraph.backup;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.api.Run;
import org.branchgraph.backup.ChainMarks.Fact;

/**
 * Decides which cluster may add to a repository. A drill and a real recovery look alike until the
 * original turns up again. That is then recorded, and only an operator can say which one counts.
 */
record Succession(ObjectStore store, Audit audit, Chains chains) {
  /** The timer of a new cluster, or of a drill, must not bury the backups of the real one. */
  void admit(Upload upload, Run owner, boolean takesOver) {
    if (upload.runs().isEmpty()) {
      // Only the cluster that made the last backup can know that nothing is new.
      return;
    }
    Backup last = chains.all().getLast();
    Run own = upload.runs().getFirst();
    long cluster = owner.getBranch().getCluster();
    long restored = upload.manifest().getRestoredUnixMillis();
    boolean succeeds =
        restored == 0
            ? own.getPredecessorsList().contains(cluster)
            : restored >= last.time().toEpochMilli();
    if (!areRelated(own, owner)) {
      throw new IllegalStateException(
          store + " holds another cluster's backups; restore from it first, or use another path");
    } else if (own.getBranch().getCluster() == cluster || succeeds) {
      return;
    }
    // A cluster that has no backup yet stands for those that it was restored from.
    claim(lineOf(own).contains(cluster) ? List.of(own.getBranch().getCluster()) : lineOf(own));
    if (!takesOver) {
      throw new IllegalStateException(
          "%s holds another cluster's backups up to %s, and that relative of this one may be in use; use another path, or add --take-over"
              .formatted(store, last.time()));
    }
  }

  /** Whether the last take-over came after the backup, and from its cluster or an heir of that. */
  boolean isUpheld(Backup backup) {
    return chains.all().reversed().stream()
        .takeWhile(later -> !later.equals(backup))
        .filter(later -> chains.marks().has(later, Fact.CHOSEN))
        .findFirst()
        .flatMap(chosen -> audit.anyRun(List.of(chosen)))
        .flatMap(
            chosen ->
                audit
                    .anyRun(List.of(backup))
                    .filter(run -> lineOf(chosen).contains(run.getBranch().getCluster())))
        .isPresent();
  }

  /** Marks the last backup of these clusters, unless an operator has chosen another since. */
  private void claim(List<Long> clusters) {
    for (Backup backup : chains.restorable().reversed()) {
      if (chains.endsItsChain(backup)
          && audit
              .anyRun(List.of(backup))
              .filter(run -> clusters.contains(run.getBranch().getCluster()))
              .isPresent()) {
        ChainMarks.set(store, backup, Fact.CLAIMED);
        return;
      } else if (chains.marks().has(backup, Fact.CHOSEN)) {
        return;
      }
    }
  }

  /** Whether the runs' clusters are the same, or go back to one by restores. */
  static boolean areRelated(Run one, Run other) {
    return !Collections.disjoint(lineOf(one), lineOf(other));
  }

  private static List<Long> lineOf(Run run) {
    return Stream.concat(
            Stream.of(run.getBranch().getCluster()), run.getPredecessorsList().stream())
        .toList();
  }
}
