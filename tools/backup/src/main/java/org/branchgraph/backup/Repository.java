package org.branchgraph.backup;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.branchgraph.api.Glob;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Run;
import org.branchgraph.client.ExpiredException;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.pump.Moved;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Restore;
import org.branchgraph.pump.Revivals;
import org.branchgraph.pump.StoredChunk;
import org.branchgraph.pump.Workers;
import org.jspecify.annotations.Nullable;

/** The backups of one cluster, and of those that were restored from it. */
public record Repository(ObjectStore store, Workers workers, InstantSource clock) {
  /** How long a cluster keeps the snapshots of a backup that has not finished. */
  private static final Duration PINS_LAST = Duration.ofDays(1);

  /** Oldest first. */
  public List<Backup> list() {
    return new Chains(store).restorable();
  }

  /**
   * Backs up all branches, going on from the last backup if its chain is whole. One that was
   * interrupted is finished first.
   *
   * @param chainStart a chain that began before this is not continued
   */
  public Pump.Backup backUp(Pump pump, Instant chainStart, Consumer<Moved> progress) {
    Chains chains = new Chains(store);
    List<Backup> chain =
        chains.restorable().isEmpty() ? List.of() : chains.upTo(chains.restorable().getLast());
    List<String> problems = new ArrayList<>();
    List<BackupIndex> earlier = inspect(chain, problems::add);
    boolean goesOn =
        !chain.isEmpty() && problems.isEmpty() && chain.getFirst().time().isAfter(chainStart);

    long since = goesOn ? chain.getLast().stamp() : 0;

    Upload begun = toResume(chain, since);
    if (begun != null) {
      // The cluster goes on from a backup only if it still has all the commits of that.
      Upload next = begin(pump, begun.manifest().getStamp(), earlier);
      Moved moved = next.manifest().getSince() == 0 ? null : resume(begun, pump, progress);
      if (moved != null) {
        List<BackupIndex> longer = enter(begun, earlier);
        Pump.Result written = next.run(pump, more -> progress.accept(moved.plus(more)));
        enter(next, longer);
        return new Pump.Backup(
            new Pump.Result(moved.plus(written.moved()), written.branches()), next.manifest());
      }
    }
    Upload upload = begin(pump, since, earlier);
    Pump.Result written = upload.run(pump, progress);
    enter(upload, earlier);
    return new Pump.Backup(written, upload.manifest());
  }

  /** The newest unfinished backup that could follow the chain, or replace it. */
  private @Nullable Upload toResume(List<Backup> chain, long since) {
    long last = chain.isEmpty() ? 0 : chain.getLast().stamp();
    return Upload.unfinished(store, clock).stream()
        .filter(each -> each.manifest().getStamp() > last)
        .filter(each -> each.manifest().getSince() == since || each.manifest().getSince() == 0)
        .filter(each -> each.time().isAfter(clock.instant().minus(PINS_LAST)))
        .max(Comparator.comparing(Upload::time))
        .orElse(null);
  }

  /** Null if one of its snapshots is gone, or not one more chunk could be had. */
  private static @Nullable Moved resume(Upload begun, Pump pump, Consumer<Moved> progress) {
    begun.readNotes();
    int before = begun.chunkCount();
    try {
      return begun.run(pump, progress).moved();
    } catch (ExpiredException | NotFoundException gone) {
      // Pins do not keep a deleted branch past retention.
      return null;
    } catch (RuntimeException failure) {
      if (begun.chunkCount() > before) {
        throw failure;
      }
      return null;
    }
  }

  private Upload begin(Pump pump, long since, List<BackupIndex> lastChain) {
    Upload upload = new Upload(store, clock, pump.planBackup(List.of(Glob.ALL), since));
    lastChain.stream()
        .map(each -> each.manifest().getHistories(0).getCluster())
        .distinct()
        .forEach(cluster -> upload.runs().forEach(run -> requireHeirOf(cluster, run)));
    return upload;
  }

  /** The timer of a cluster that was founded anew must not bury the backups of the lost one. */
  private void requireHeirOf(long cluster, Run run) {
    if (run.getBranch().getCluster() != cluster && !run.getPredecessorsList().contains(cluster)) {
      throw new IllegalStateException(
          store + " holds another cluster's backups; restore from it first, or use another path");
    }
  }

  /** Lists a backup whose chunks are stored, and returns its chain. */
  private List<BackupIndex> enter(Upload upload, List<BackupIndex> earlier) {
    Backup backup = upload.describe();
    List<BackupIndex> needed = new ArrayList<>(backup.isFull() ? List.of() : earlier);
    needed.add(upload.index());
    // Planning fails if any snapshot is missing, and the backup is then never listed.
    plan(needed);
    if (!upload.isOver()) {
      // A node's mount may show the pass, and yet keep what is written to itself.
      List<String> absent = absences(backup, needed.getLast());
      if (!absent.isEmpty()) {
        throw new IllegalStateException(
            absent.getFirst() + "; check the nodes' mounts, or add --through-command");
      }
      store.put(backup.indexKey(), needed.getLast().encode());
    }
    upload.removeNotes();
    if (list().stream().noneMatch(each -> each.stamp() == backup.stamp())) {
      throw new IllegalStateException(
          "another command has removed the backups that this one goes on from; run it again");
    }
    return needed;
  }

  public Restore restore(Backup backup) {
    List<Backup> chain = new Chains(store).upTo(backup);
    return plan(chain.stream().map(each -> BackupIndex.read(store, each)).toList());
  }

  /** Reads everything that a restore could need, and returns what is missing or damaged. */
  public List<String> verify() {
    Set<String> problems = new ConcurrentSkipListSet<>();
    Chains chains = new Chains(store);
    for (Backup backup : chains.all()) {
      if (!chains.upTo(backup).getFirst().isFull()) {
        problems.add("backup " + backup.stamp() + " goes on from one that is missing");
      }
    }
    for (BackupIndex index : inspect(chains.restorable(), problems::add)) {
      List<StoredChunk> present =
          index.chunks().stream().filter(chunk -> !problems.contains(absence(chunk))).toList();
      workers.forEach(
          present,
          chunk -> {
            if (!chunk.isSound()) {
              problems.add(chunk.label() + " is damaged");
            }
          });
    }
    return List.copyOf(problems);
  }

  /** Removes the chains that ended before then, apart from the last. Returns their backups. */
  public List<Backup> removeBefore(Instant limit) {
    return new Expiry(store, workers, clock.instant()).removeBefore(limit);
  }

  /** The indexes that can be read. Their chunks are looked for, but not read. */
  private List<BackupIndex> inspect(List<Backup> backups, Consumer<String> problems) {
    List<BackupIndex> indexes = new ArrayList<>();
    for (Backup backup : backups) {
      try {
        BackupIndex index = BackupIndex.read(store, backup);
        absences(backup, index).forEach(problems);
        indexes.add(index);
      } catch (UncheckedIOException e) {
        problems.accept(
            "the index of backup " + backup.stamp() + " cannot be read: " + e.getMessage());
      }
    }
    return indexes;
  }

  private List<String> absences(Backup backup, BackupIndex index) {
    Map<String, Long> sizes =
        store.list(Backup.chunksOf(backup.id())).stream()
            .collect(Collectors.toMap(ObjectStore.Listed::key, ObjectStore.Listed::bytes));
    return index.chunks().stream()
        .filter(chunk -> sizes.getOrDefault(chunk.label(), 0L) != chunk.size())
        .map(Repository::absence)
        .toList();
  }

  private static String absence(StoredChunk chunk) {
    return chunk.label() + " is missing, or has the wrong size";
  }

  private static Restore plan(List<BackupIndex> chain) {
    List<Manifest> all = chain.stream().map(BackupIndex::manifest).toList();
    List<BackupIndex> used =
        chain.stream().filter(each -> !Revivals.isSuperseded(each.manifest(), all)).toList();
    return new Restore(
        used.stream().flatMap(each -> each.chunks().stream()).toList(),
        used.stream().map(BackupIndex::manifest).toList());
  }
}
