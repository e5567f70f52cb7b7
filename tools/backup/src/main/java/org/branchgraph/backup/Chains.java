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
  private final ChainMarks marks;
  private final List<Backup> restorable;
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
    // A generation is stored before its index, and so is listed after it.
    marks = new ChainMarks(store);
    Map<Long, Backup> starts = new HashMap<>();
    for (Backup backup : all) {
      Backup start = backup.isFull() ? backup : starts.get(backup.since());
      if (start != null && whole.putIfAbsent(backup.stamp(), backup) == null) {
        starts.put(backup.stamp(), start);
        byFullBackup.computeIfAbsent(start, unused -> new ArrayList<>()).add(backup);
      }
    }
    restorable =
        whole.values().stream()
            .sorted(
                Comparator.comparingInt(
                    each -> marks.generation(starts.getOrDefault(each.stamp(), each))))
            .toList();
  }

  /** Those whose chains are there, oldest first. */
  List<Backup> restorable() {
    return restorable;
  }

  /** What a restore of the newest backup needs; empty if there is none. */
  List<Backup> last() {
    return restorable.isEmpty() ? List.of() : upTo(restorable.getLast());
  }

  ChainMarks marks() {
    return marks;
  }

  /** The generation that puts a new full backup after all of these, whatever their clocks were. */
  int generationOfNext(Backup full) {
    List<Backup> last = last();
    return last.isEmpty()
        ? 0
        : marks.generation(last.getFirst()) + (full.stamp() < last.getLast().stamp() ? 1 : 0);
  }

  /** Whether a backup with the stamp is listed, in a chain that no command has begun to remove. */
  boolean isOpen(long stamp) {
    return whole.get(stamp) instanceof Backup backup && !marks.isClosed(upTo(backup).getFirst());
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
