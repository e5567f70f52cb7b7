package org.branchgraph.pump;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.branchgraph.api.Glob;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Timeline;

/**
 * Keeps a restore to one history. Backups from both sides of a revival, or of a return to a cold
 * copy, may hold two graphs under one stamp, such as a fork point, and their runs do not say which
 * is which.
 */
public final class Revivals {
  private Revivals() {}

  /** Whether the backup is of a lost history, and a later one was asked for all that it was. */
  public static boolean isSuperseded(Manifest backup, List<Manifest> all) {
    return all.stream().anyMatch(later -> disowns(later, backup) && covers(later, backup));
  }

  static void requireOneHistory(List<Manifest> all) {
    for (Manifest backup : all) {
      if (all.stream().anyMatch(later -> disowns(later, backup))) {
        throw new IllegalStateException(
            ("the backup of stamp %s may have commits that were lost in a revival, or in a return to a copy of the"
                    + " folders; leave it out, or restore it without those made after that")
                .formatted(backup.getStamp()));
      }
    }
  }

  private static boolean disowns(Manifest later, Manifest backup) {
    long stamp = backup.getStamp();
    return stamp < later.getStamp()
        && later.getBranchesCount() > 0
        && hasOwnBranch(backup, later.getBranches(0).getBranch().getCluster())
        && !isInHistoryOf(later, backup);
  }

  private static boolean isInHistoryOf(Manifest later, Manifest backup) {
    long stamp = backup.getStamp();
    List<Timeline> its = timelines(backup);
    long timeline = its.isEmpty() ? 0 : its.get(its.size() - 1).getId();
    if (timeline == 0
        && later.getLostStampsMap().entrySet().stream()
            .anyMatch(range -> range.getKey() < stamp && stamp <= range.getValue())) {
      return false;
    }
    List<Timeline> way = timelines(later);
    int last = way.size() - 1;
    while (last >= 0 && way.get(last).getId() != timeline) {
      if (stamp > way.get(last--).getSentUntil()) {
        return false;
      }
    }
    return last >= 0 || timeline == (way.isEmpty() ? 0 : way.get(0).getParent());
  }

  /** Those of the cluster that made the backup, oldest first. */
  private static List<Timeline> timelines(Manifest backup) {
    return backup.getHistoriesCount() == 0 ? List.of() : backup.getHistories(0).getTimelinesList();
  }

  /** A cluster has no record of the stamps of others' backups, nor of those of mirrors alone. */
  private static boolean hasOwnBranch(Manifest backup, long cluster) {
    return backup.getBranchesList().stream()
        .filter(entry -> !entry.getName().isEmpty() && !entry.hasMirrorOf())
        .anyMatch(entry -> entry.getBranch().getCluster() == cluster);
  }

  /** Whether the first pattern is sure to match all that the second does. */
  private static boolean includes(String wide, String narrow) {
    String start = new Glob(wide).start();
    // Only a pattern with a slash matches mirrors.
    return wide.equals(narrow)
        || ((Glob.isAll(wide) || wide.equals(start + "*"))
            && narrow.startsWith(start)
            && (wide.contains("/") || !narrow.contains("/")));
  }

  private static boolean covers(Manifest later, Manifest backup) {
    Set<String> names =
        later.getBranchesList().stream().map(Manifest.Entry::getName).collect(Collectors.toSet());
    List<Glob> globs = later.getGlobsList().stream().map(Glob::new).toList();
    return backup.getGlobsList().stream()
            .allMatch(
                narrow -> later.getGlobsList().stream().anyMatch(wide -> includes(wide, narrow)))
        && backup.getBranchesList().stream()
            .filter(entry -> !entry.getName().isEmpty() && !names.contains(entry.getName()))
            .allMatch(
                entry ->
                    !entry.hasMirrorOf()
                        && globs.stream().anyMatch(glob -> glob.matches(entry.getName())));
  }
}
