package org.branchgraph.backup;

import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.branchgraph.api.Run;
import org.branchgraph.pump.StoredChunk;
import org.branchgraph.pump.Workers;

/** Reads what a repository really holds of its backups. */
record Audit(ObjectStore store, Workers workers) {
  /** Reads every object of the backups, and returns what is missing or damaged. */
  Set<String> readBack(List<Backup> backups) {
    Set<String> problems = new ConcurrentSkipListSet<>();
    for (BackupIndex index : inspect(backups, problems::add)) {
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
    return problems;
  }

  /** A run of the backups, which says what cluster made them. Empty if nothing sound is left. */
  Optional<Run> anyRun(List<Backup> backups) {
    for (Backup backup : backups) {
      for (ObjectStore.Listed object : store.list(Backup.chunksOf(backup.id()))) {
        StoredChunk chunk = StoredChunk.of(ByteString.copyFrom(store.get(object.key())));
        if (chunk.isSound()) {
          return Optional.of(chunk.head().run());
        }
      }
      List<BackupIndex> index = inspect(List.of(backup), problem -> {});
      if (!index.isEmpty() && !index.getFirst().chunks().isEmpty()) {
        return Optional.of(index.getFirst().anyRun());
      }
    }
    return Optional.empty();
  }

  /**
   * The indexes that are there and sound. Their chunks are looked for, but not read. A store that
   * fails to answer says nothing of them, so that is thrown.
   */
  List<BackupIndex> inspect(List<Backup> backups, Consumer<String> problems) {
    List<BackupIndex> indexes = new ArrayList<>();
    for (Backup backup : backups) {
      try {
        BackupIndex index = BackupIndex.read(store, backup);
        absences(backup, index).forEach(problems);
        indexes.add(index);
      } catch (UncheckedIOException e) {
        if (!(e.getCause() instanceof NoSuchFileException
            || e.getCause() instanceof BackupIndex.DamagedException)) {
          throw e;
        }
        problems.accept(
            "the index of backup " + backup.stamp() + " cannot be read: " + e.getMessage());
      }
    }
    return indexes;
  }

  List<String> absences(Backup backup, BackupIndex index) {
    Map<String, Long> sizes =
        store.list(Backup.chunksOf(backup.id())).stream()
            .collect(Collectors.toMap(ObjectStore.Listed::key, ObjectStore.Listed::bytes));
    return index.chunks().stream()
        .filter(chunk -> sizes.getOrDefault(chunk.label(), 0L) != chunk.size())
        .map(Audit::absence)
        .toList();
  }

  private static String absence(StoredChunk chunk) {
    return chunk.label() + " is missing, or has the wrong size";
  }
}
