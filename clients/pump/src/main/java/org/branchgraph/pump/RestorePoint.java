package org.branchgraph.pump;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.branchgraph.api.ClusterHistory;
import org.branchgraph.api.Glob;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Manifest.Entry;
import org.branchgraph.api.Run;
import org.branchgraph.api.SourceBranch;

/** The state that some backups stand for: each name as of the last backup that was asked for it. */
final class RestorePoint {
  /** A branch to restore, and the backup that lists it. */
  private record Goal(Entry entry, Manifest backup) {}

  private final Map<String, Goal> goals = new TreeMap<>();

  private final Map<Long, Long> allListedAt = new TreeMap<>();
  private Map<Long, Long> sentBy = Map.of();

  private RestorePoint() {}

  /** One manifest for them all. Named runs stand in where files have none, as exports do. */
  static Manifest of(List<Manifest> manifests, Collection<Run> runs) {
    RestorePoint point = new RestorePoint();
    List<Manifest> oldestFirst = new ArrayList<>(manifests);
    Set<List<Object>> listed = new HashSet<>();
    for (Manifest manifest : manifests) {
      manifest.getBranchesList().forEach(e -> listed.add(List.of(e.getBranch(), e.getStamp())));
    }
    List<Run> unlisted =
        runs.stream()
            .filter(run -> !run.getName().isEmpty())
            .filter(run -> !listed.contains(List.of(run.getBranch(), RunChains.end(run))))
            .toList();
    unlisted.forEach(run -> oldestFirst.add(implied(run)));
    // The sort is stable, so a listing comes before the runs of its stamp.
    oldestFirst.sort(Comparator.comparingLong(Manifest::getStamp));
    Set<Manifest> given = new HashSet<>(manifests);
    oldestFirst.forEach(manifest -> point.add(manifest, given.contains(manifest)));
    unlisted.stream().filter(Run::getOfBackup).forEach(point::requireSuperseded);
    Set<ClusterHistory> histories = new LinkedHashSet<>();
    manifests.forEach(manifest -> histories.addAll(histories(manifest)));
    return point.merged().addAllHistories(histories).build();
  }

  /** Up to release 0.3.1 a backup listed only those of its own cluster. */
  private static List<ClusterHistory> histories(Manifest backup) {
    if (backup.getHistoriesCount() > 0 || backup.getBranchesCount() == 0) {
      return backup.getHistoriesList();
    }
    long cluster = backup.getBranches(0).getBranch().getCluster();
    return List.of(
        ClusterHistory.newBuilder()
            .setCluster(cluster)
            .putAllLostPlans(backup.getLostStampsMap())
            .build());
  }

  /**
   * The stamps of backups that a given one goes on from, and that are not given. They may have had
   * a later state of some branches, unless all of those were backed up again.
   */
  static List<Long> skipped(List<Manifest> manifests) {
    Set<Long> given = manifests.stream().map(Manifest::getStamp).collect(Collectors.toSet());
    long lastOfAll =
        manifests.stream()
            .filter(RestorePoint::hasAll)
            .mapToLong(Manifest::getStamp)
            .reduce(0, Math::max);
    return manifests.stream()
        .map(Manifest::getSince)
        .filter(since -> since > lastOfAll && !given.contains(since))
        .distinct()
        .sorted()
        .toList();
  }

  private static boolean hasAll(Manifest backup) {
    return backup.getGlobsList().stream().anyMatch(Glob::isAll) && backup.getBranchesCount() > 0;
  }

  private static Manifest implied(Run run) {
    long stamp = RunChains.end(run);
    Entry.Builder entry =
        Entry.newBuilder().setBranch(run.getBranch()).setName(run.getName()).setStamp(stamp);
    return Manifest.newBuilder().setStamp(stamp).addBranches(entry).build();
  }

  private void add(Manifest backup, boolean given) {
    if (hasAll(backup)) {
      sentBy = backup.getSentByMap();
      allListedAt.putAll(backup.getInheritedUntilMap());
      allListedAt.put(backup.getBranches(0).getBranch().getCluster(), backup.getStamp());
    }
    for (String pattern : backup.getGlobsList()) {
      Glob glob = new Glob(pattern);
      goals
          .values()
          .removeIf(
              goal ->
                  (!goal.entry.hasMirrorOf() || pattern.contains("/"))
                      && glob.matches(goal.entry.getName()));
    }
    for (Entry entry : backup.getBranchesList()) {
      Goal older = goals.get(entry.getName());
      if (!given && older != null && older.entry.getBranch().equals(entry.getBranch())) {
        // An export moves the data on, and leaves the tags.
        Entry later = older.entry.toBuilder().setStamp(entry.getStamp()).build();
        goals.put(entry.getName(), new Goal(later, older.backup));
      } else if (!entry.getName().isEmpty()) {
        goals.put(entry.getName(), new Goal(entry, backup));
      }
    }
  }

  private void requireSuperseded(Run unlisted) {
    Goal goal = goals.get(unlisted.getName());
    if (goal != null && goal.entry.getStamp() == RunChains.end(unlisted)) {
      throw Restore.notWhole("the manifest of stamp %s is missing", RunChains.end(unlisted));
    }
  }

  private Manifest.Builder merged() {
    Map<SourceBranch, Entry.Builder> entries = new LinkedHashMap<>();
    Map<Long, List<Manifest>> newestFirst = new TreeMap<>(Comparator.reverseOrder());
    for (Goal goal : goals.values()) {
      entries.put(goal.entry.getBranch(), goal.entry.toBuilder());
      List<Manifest> same =
          newestFirst.computeIfAbsent(goal.backup.getStamp(), stamp -> new ArrayList<>());
      if (same.isEmpty() || !same.get(same.size() - 1).equals(goal.backup)) {
        same.add(goal.backup);
      }
    }
    Manifest.Builder merged = Manifest.newBuilder().setComplete(true);
    for (Manifest backup : newestFirst.values().stream().flatMap(List::stream).toList()) {
      merged.setStamp(Math.max(merged.getStamp(), backup.getStamp()));
      merged.setComplete(merged.getComplete() && backup.getComplete());
      for (Entry entry : backup.getBranchesList()) {
        Entry.Builder known = entries.putIfAbsent(entry.getBranch(), unnamed(entry));
        if (known != null && known.getStamp() != 0 && known.getStamp() < backup.getStamp()) {
          addLaterBases(known, entry);
        }
      }
    }
    entries.values().forEach(merged::addBranches);
    return merged.putAllAllListedAt(allListedAt).putAllSentBy(sentBy);
  }

  /** A later backup's forks may stand on merges that the branch, as it is restored, lacks. */
  private static void addLaterBases(Entry.Builder goal, Entry later) {
    for (Manifest.Base base : later.getBasesList()) {
      if (base.getMergedAt() > goal.getStamp()) {
        goal.addBases(base.toBuilder().setMergedAt(Long.MAX_VALUE));
      }
    }
  }

  /** A branch that had been deleted has only its partners' pins, and keeps them. */
  private static Entry.Builder unnamed(Entry entry) {
    return entry.getName().isEmpty()
        ? entry.toBuilder()
        : entry.toBuilder()
            .clearName()
            .clearStamp()
            .clearWriters()
            .clearLabels()
            .clearRules()
            .clearExpiresAt()
            .clearPins()
            .clearEarlierTags();
  }
}
