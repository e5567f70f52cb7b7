package org.branchgraph.backup;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.branchgraph.backup.ChainMarks.Fact;

/** A repository's backups at one moment, and what each goes on from. */
final class Chains {
  private final List<Backup> listed;
  private final List<Backup> all;
  private final ChainMarks marks;
  private final List<Backup> restorable;
  private final Map<Long, Backup> whole = new LinkedHashMap<>();
  private final Map<Backup, List<Backup>> byFullBackup = new LinkedHashMap<>();

  Chains(ObjectStore store) {
    List<Backup> byStamp =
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
    for (Backup backup : byStamp) {
      Backup start = backup.isFull() ? backup : starts.get(backup.since());
      if (start != null && whole.putIfAbsent(backup.stamp(), backup) == null) {
        starts.put(backup.stamp(), start);
        byFullBackup.computeIfAbsent(start, unused -> new ArrayList<>()).add(backup);
      }
    }
    List<Backup> inOrder =
        byStamp.stream()
            .sorted(
                Comparator.comparingInt(
                    each -> marks.generation(starts.getOrDefault(each.stamp(), each))))
            .toList();
    restorable = inOrder.stream().filter(each -> each.equals(whole.get(each.stamp()))).toList();
    all = inOrder.stream().filter(each -> !hasLostARace(each)).toList();
    listed = inOrder;
  }

  /**
   * Whether the backup never succeeded, and a later one replaces the base that it lacks. With no
   * later one, its index is the only sign that the newest successful backup is missing.
   */
  private boolean hasLostARace(Backup backup) {
    return !whole.containsKey(backup.stamp())
        && marks.has(backup, Fact.PENDING)
        && restorable.stream()
            .anyMatch(
                each ->
                    each.stamp() > backup.since()
                        && marks.generation(each) >= marks.generation(backup));
  }

  /** Every index, also those that failed commands have left. */
  List<Backup> listed() {
    return listed;
  }

  /**
   * The last backup of a cluster that this one's has displaced unasked, and that still ran then.
   */
  Optional<Backup> rivalOf(Backup backup) {
    return all.subList(0, all.indexOf(backup) + 1).reversed().stream()
        .filter(each -> marks.has(each, Fact.CHOSEN) || isClaimedAgainst(each, backup))
        .findFirst()
        .filter(each -> isClaimedAgainst(each, backup));
  }

  private boolean isClaimedAgainst(Backup earlier, Backup later) {
    return !earlier.id().equals(later.id()) && marks.has(earlier, Fact.CLAIMED);
  }

  /** Those whose chains are there, oldest first. */
  List<Backup> restorable() {
    return restorable;
  }

  /** What a restore of the newest backup needs; empty if there is none. */
  List<Backup> last() {
    return restorable.isEmpty() ? List.of() : upTo(restorable.getLast());
  }

  /** That of the newest full backup, even if a racing command has added to an older one since. */
  List<Backup> youngest() {
    return restorable.reversed().stream()
        .filter(Backup::isFull)
        .findFirst()
        .map(byFullBackup::get)
        .map(family -> upTo(family.getLast()))
        .orElse(List.of());
  }

  ChainMarks marks() {
    return marks;
  }

  /** The generation that puts a new backup after all of these, whatever their clocks were. */
  int generationOfNext(Backup next) {
    return all.isEmpty()
        ? 0
        : marks.generation(upTo(all.getLast()).getFirst())
            + (next.stamp() < all.getLast().stamp() ? 1 : 0);
  }

  /** Whether a backup with the stamp is listed, in a chain that no command has begun to remove. */
  boolean isOpen(long stamp) {
    return whole.get(stamp) instanceof Backup backup
        && !marks.has(upTo(backup).getFirst(), Fact.CLOSED);
  }

  /** Also those that go on from a backup which is gone, unless they have only lost a race. */
  List<Backup> all() {
    return all;
  }

  boolean endsItsChain(Backup backup) {
    return families().stream().anyMatch(family -> family.getLast().equals(backup));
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
