package org.branchgraph.backup;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A repository's backups at one moment, and what each goes on from. */
final class Chains {
  private final List<Backup> all;
  private final Map<Long, Backup> whole = new LinkedHashMap<>();
  private final Map<Backup, List<Backup>> byFullBackup = new LinkedHashMap<>();

  Chains(ObjectStore store) {
    all =
        store.list(Backup.INDEXES).stream()
            .flatMap(index -> Backup.ofIndex(index.key()).stream())
            .sorted(
                Comparator.comparingLong(Backup::stamp)
                    .thenComparing(Backup::id)
                    .thenComparing(Backup::bytes))
            .toList();
    Map<Long, Backup> starts = new HashMap<>();
    for (Backup backup : all) {
      Backup start = backup.isFull() ? backup : starts.get(backup.since());
      if (start != null && whole.putIfAbsent(backup.stamp(), backup) == null) {
        starts.put(backup.stamp(), start);
        byFullBackup.computeIfAbsent(start, unused -> new ArrayList<>()).add(backup);
      }
    }
  }

  /** Those whose chains are there, oldest first. */
  List<Backup> restorable() {
    return List.copyOf(whole.values());
  }

  /** Also those that go on from a backup which is gone. */
  List<Backup> all() {
    return all;
  }

  /** Each full backup, followed by all that need it. */
  Collection<List<Backup>> families() {
    return byFullBackup.values();
  }

  /** From a full backup up to this one. */
  List<Backup> upTo(Backup last) {
    List<Backup> chain = new ArrayList<>();
    for (Backup each = last; each != null; each = whole.get(each.since())) {
      chain.add(each);
    }
    return chain.reversed();
  }
}
