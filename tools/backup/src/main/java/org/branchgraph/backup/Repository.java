package org.branchgraph.backup;

import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.branchgraph.api.Glob;
import org.branchgraph.api.Manifest;
import org.branchgraph.pump.Moved;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Restore;
import org.branchgraph.pump.Revivals;
import org.branchgraph.pump.StoredChunk;
import org.branchgraph.pump.Workers;

/** The backups of one cluster, and of those that were restored from it. */
public record Repository(ObjectStore store, Workers workers, InstantSource clock) {
  /** Oldest first. */
  public List<Backup> list() {
    return new Chains(store).restorable();
  }

  /**
   * Backs up all branches, going on from the last backup if its chain is whole.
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

    Upload upload = new Upload(store, clock, earlier);
    Pump.Backup made =
        pump.backup(List.of(Glob.ALL), goesOn ? chain.getLast().stamp() : 0, progress, upload);
    Backup backup = upload.describe(made);
    BackupIndex index = new BackupIndex(made.manifest(), upload.chunks());
    List<BackupIndex> needed = new ArrayList<>(backup.isFull() ? List.of() : earlier);
    needed.add(index);
    // Planning fails if any snapshot is missing, and the backup is then never listed.
    plan(needed);
    store.put(backup.indexKey(), index.encode());
    if (list().stream().noneMatch(each -> each.stamp() == backup.stamp())) {
      throw new IllegalStateException(
          "another command has removed the backups that this one goes on from; run it again");
    }
    return made;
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
      Map<String, Long> sizes =
          store.list(Backup.chunksOf(backup.id())).stream()
              .collect(Collectors.toMap(ObjectStore.Listed::key, ObjectStore.Listed::bytes));
      try {
        BackupIndex index = BackupIndex.read(store, backup);
        index.chunks().stream()
            .filter(chunk -> sizes.getOrDefault(chunk.label(), 0L) != chunk.size())
            .forEach(chunk -> problems.accept(absence(chunk)));
        indexes.add(index);
      } catch (UncheckedIOException e) {
        problems.accept(
            "the index of backup " + backup.stamp() + " cannot be read: " + e.getMessage());
      }
    }
    return indexes;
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
