package org.branchgraph.backup;

import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.Run;
import org.branchgraph.backup.ChainMarks.Fact;
import org.branchgraph.backup.ObjectStore.Listed;
import org.branchgraph.pump.Workers;

/**
 * Removes old chains from a repository, and what failed commands have left there. What cannot be
 * read or listed proves nothing, so a backup goes only once a newer one of its own cluster, or of a
 * relative, has been read back.
 */
record Expiry(ObjectStore store, Workers workers, Instant now) {
  /** A cluster keeps the snapshots of an unfinished backup for one day. */
  private static final Duration ABANDONED_AFTER = Duration.ofDays(2);

  List<Backup> removeBefore(Instant limit) {
    Chains chains = new Chains(store);
    if (chains.restorable().isEmpty()) {
      return List.of();
    }
    List<List<Backup>> due = superseded(chains, limit);
    due.forEach(family -> ChainMarks.set(store, family.getFirst(), Fact.CLOSED));
    // A backup looks for the mark once it is listed, so it either fails or is seen here.
    Chains after = new Chains(store);
    if (!after.isOpen(chains.last().getLast().stamp())) {
      return List.of();
    }
    List<Backup> removed =
        due.stream().filter(family -> !hasGrown(family, after)).flatMap(List::stream).toList();
    // Two commands that finished one backup at the same moment have each left an index.
    ListMultimap<String, Backup> indexes = Multimaps.index(after.listed(), Backup::id);
    for (Backup backup : removed.reversed()) {
      indexes.get(backup.id()).forEach(each -> store.delete(each.indexKey()));
      ChainMarks.clear(store, backup, Fact.PENDING);
      delete(store.list(Backup.chunksOf(backup.id())));
    }
    removeLeftovers(after);
    delete(before(store.list(Upload.NOTES), now.minus(ABANDONED_AFTER)));
    // The chunks that a listed backup lacks an index for may be any of the others.
    if (after.all().stream()
        .allMatch(each -> removed.contains(each) || after.upTo(each).getFirst().isFull())) {
      removeUnknown(
          Sets.union(indexes.keySet(), Multimaps.index(chains.listed(), Backup::id).keySet()),
          limit);
    }
    return removed;
  }

  /**
   * The old families, and old backups without a family, that the last chain is shown to replace.
   */
  private List<List<Backup>> superseded(Chains chains, Instant limit) {
    Audit audit = new Audit(store, workers);
    List<Backup> last = chains.last();
    Stream<List<Backup>> orphans =
        chains.listed().stream()
            .filter(each -> !chains.upTo(each).getFirst().isFull())
            .map(List::of);
    List<List<Backup>> due =
        Stream.concat(chains.families().stream(), orphans)
            .filter(family -> !family.contains(last.getLast()))
            .filter(family -> family.stream().allMatch(each -> isOld(each, chains.marks(), limit)))
            .filter(family -> !isYoungByItsCluster(audit, family.getLast(), limit))
            .filter(
                family ->
                    audit.anyRun(family).filter(old -> mayReplace(audit, last, old)).isPresent())
            .toList();
    Set<String> problems = due.isEmpty() ? Set.of() : audit.readBack(last);
    if (!problems.isEmpty()) {
      throw new DamagedChainException(problems.iterator().next());
    }
    return due;
  }

  /** The last backup of a displaced cluster stays for as long as that keeps trying. */
  private static boolean isOld(Backup backup, ChainMarks marks, Instant limit) {
    return backup.time().isBefore(limit) && !marks.wasSetAfter(backup, Fact.CLAIMED, limit);
  }

  /** The clock of the command that made it may have been behind. */
  private static boolean isYoungByItsCluster(Audit audit, Backup backup, Instant limit) {
    return audit.inspect(List.of(backup), problem -> {}).stream()
        .anyMatch(index -> Instant.ofEpochMilli(index.manifest().getUnixMillis()).isAfter(limit));
  }

  /** A chain without a sound run passes here, and fails when it is read back. */
  private static boolean mayReplace(Audit audit, List<Backup> chain, Run old) {
    return audit.anyRun(chain).stream().allMatch(run -> Succession.areRelated(run, old));
  }

  private static boolean hasGrown(List<Backup> family, Chains now) {
    Set<Long> stamps = family.stream().map(Backup::stamp).collect(Collectors.toSet());
    return family.getFirst().isFull()
        && now.all().stream()
            .anyMatch(each -> stamps.contains(each.since()) && !stamps.contains(each.stamp()));
  }

  void removeLeftovers(Chains chains) {
    Set<String> listed = Multimaps.index(chains.listed(), Backup::id).keySet();
    for (String id : Sets.difference(chains.marks().idsWith(Fact.UNLISTED), listed)) {
      deleteIfAllBefore(store.list(Backup.chunksOf(id)), now.minus(ABANDONED_AFTER));
    }
  }

  /**
   * Chunks with neither an index nor a mark may be a good backup's, and so get as old as those do.
   */
  private void removeUnknown(Set<String> listedIds, Instant limit) {
    Set<String> listed = listedIds.stream().map(Backup::chunksOf).collect(Collectors.toSet());
    Instant old = Comparators.min(limit, now.minus(ABANDONED_AFTER));
    store.list(Backup.CHUNKS).stream()
        .collect(
            Collectors.groupingBy(each -> each.key().substring(0, each.key().lastIndexOf('/') + 1)))
        .forEach(
            (folder, objects) -> {
              if (Backup.isChunkFolder(folder) && !listed.contains(folder)) {
                deleteIfAllBefore(objects, old);
              }
            });
    delete(before(new ChainMarks(store).apartFrom(listedIds), old));
  }

  private void deleteIfAllBefore(List<Listed> objects, Instant limit) {
    if (before(objects, limit).equals(objects)) {
      delete(objects);
    }
  }

  private static List<Listed> before(List<Listed> objects, Instant limit) {
    return objects.stream().filter(each -> each.written().isBefore(limit)).toList();
  }

  private void delete(List<Listed> objects) {
    workers.forEach(objects, each -> store.delete(each.key()));
  }
}
