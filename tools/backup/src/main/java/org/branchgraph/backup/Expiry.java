package org.branchgraph.backup;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.branchgraph.backup.ObjectStore.Listed;
import org.branchgraph.pump.Workers;

/** Removes old chains from a repository, and what failed commands have left there. */
record Expiry(ObjectStore store, Workers workers, Instant now) {
  /** A cluster keeps the snapshots of an unfinished backup for one day. */
  private static final Duration ABANDONED_AFTER = Duration.ofDays(2);

  List<Backup> removeBefore(Instant limit) {
    Chains chains = new Chains(store);
    removeSecondIndexes(chains);
    List<Backup> removed = new ArrayList<>();
    for (List<Backup> family : chains.families()) {
      boolean old = family.stream().allMatch(each -> each.time().isBefore(limit));
      if (old && !family.contains(chains.restorable().getLast()) && withdraw(family)) {
        removed.addAll(family);
      }
    }
    chains.all().stream()
        .filter(each -> each.time().isBefore(limit) && !chains.upTo(each).getFirst().isFull())
        .forEach(removed::add);
    for (Backup backup : removed) {
      store.delete(backup.indexKey());
      delete(store.list(Backup.chunksOf(backup.id())));
    }
    removeAbandoned();
    return removed;
  }

  /** Two commands may have finished one backup at the same moment. */
  private void removeSecondIndexes(Chains chains) {
    Set<String> seen = new HashSet<>();
    for (Backup backup : chains.all()) {
      if (!seen.add(backup.id())) {
        store.delete(backup.indexKey());
      }
    }
  }

  /**
   * Takes the family off the list, unless it has grown meanwhile. A new backup looks for its chain
   * after it has written its index, so at least one of the two commands notices the other.
   */
  private boolean withdraw(List<Backup> family) {
    String key = family.getFirst().indexKey();
    byte[] index = store.get(key);
    store.delete(key);
    Set<Long> stamps = family.stream().map(Backup::stamp).collect(Collectors.toSet());
    boolean grown =
        new Chains(store)
            .all().stream()
                .anyMatch(each -> stamps.contains(each.since()) && !stamps.contains(each.stamp()));
    if (grown) {
      store.put(key, index);
    }
    return !grown;
  }

  private void removeAbandoned() {
    var byFolder =
        store.list(Backup.CHUNKS).stream()
            .collect(
                Collectors.groupingBy(
                    each -> each.key().substring(0, each.key().lastIndexOf('/') + 1)));
    Set<String> finished =
        new Chains(store)
            .all().stream().map(each -> Backup.chunksOf(each.id())).collect(Collectors.toSet());
    Instant limit = now.minus(ABANDONED_AFTER);
    delete(
        store.list(Upload.NOTES).stream().filter(each -> each.written().isBefore(limit)).toList());
    byFolder.forEach(
        (folder, objects) -> {
          if (Backup.isChunkFolder(folder)
              && !finished.contains(folder)
              && objects.stream().allMatch(each -> each.written().isBefore(limit))) {
            delete(objects);
          }
        });
  }

  private void delete(List<Listed> objects) {
    workers.forEach(objects, each -> store.delete(each.key()));
  }
}
