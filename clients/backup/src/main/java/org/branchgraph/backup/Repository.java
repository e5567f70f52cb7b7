package org.branchgraph.backup;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.branchgraph.api.Glob;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Run;
import org.branchgraph.backup.ChainMarks.Fact;
import org.branchgraph.client.ExpiredException;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.pump.Moved;
import org.branchgraph.pump.Pump;
import org.branchgraph.pump.Restore;
import org.branchgraph.pump.Revivals;
import org.branchgraph.pump.Workers;
import org.jspecify.annotations.Nullable;

/** The backups of one cluster, and of those that were restored from it. */
public record Repository(ObjectStore store, Workers workers, InstantSource clock, long heapBytes) {
  /** How long a cluster keeps the snapshots of a backup that has not finished. */
  private static final Duration PINS_LAST = Duration.ofDays(1);

  /** Twice what was measured for one branch of one backup, while a restore is planned. */
  private static final int HEAP_BYTES_PER_ENTRY = 4096;

  public Repository(ObjectStore store, Workers workers, InstantSource clock) {
    this(store, workers, clock, Runtime.getRuntime().maxMemory());
  }

  /** Oldest first. */
  public List<Backup> list() {
    return new Chains(store).restorable();
  }

  /** As {@link #list}, with those that go on from a backup which is missing. */
  public List<Backup> listWithBroken() {
    return new Chains(store).all();
  }

  /**
   * Backs up all branches, going on from the last backup if its chain is whole. One that was
   * interrupted is finished first.
   *
   * @param chainStart a chain that began before this is not continued
   */
  public Pump.Backup backUp(Pump pump, Instant chainStart, Consumer<Moved> progress) {
    return backUp(pump, chainStart, progress, _ -> {});
  }

  /** The same, and tells of the damage for which it begins a new chain. */
  public Pump.Backup backUp(
      Pump pump, Instant chainStart, Consumer<Moved> progress, Consumer<String> damage) {
    Chains chains = new Chains(store);
    List<Backup> chain = chains.youngest();
    List<String> problems = new ArrayList<>();
    boolean mayGoOn = !chain.isEmpty() && chain.getFirst().time().isAfter(chainStart);
    List<BackupIndex> earlier = List.of();
    try {
      earlier = audit().inspect(chain, problems::add);
    } catch (UncheckedIOException e) {
      // A full backup is the way out if an index stays unreadable.
      if (mayGoOn) {
        throw new IllegalStateException(
            "cannot read the last chain (%s); run it again, or begin a new chain with --full"
                .formatted(requireNonNull(e.getCause()).getMessage()),
            e);
      }
    }
    problems.stream().findFirst().ifPresent(damage);
    Optional<Run> owner =
        earlier.stream()
            .findFirst()
            .map(BackupIndex::anyRun)
            .or(() -> audit().anyRun(chain))
            .or(() -> audit().anyRun(chains.all().reversed()));
    boolean goesOn =
        mayGoOn && problems.isEmpty() && mayGrow(earlier) && chains.isOpen(chain.getLast().stamp());

    long since = goesOn ? chain.getLast().stamp() : 0;

    Upload begun = toResume(chain, since);
    if (begun != null) {
      // The cluster goes on from a backup only if it still has all the commits of that.
      Upload next = begin(pump, begun.manifest().getStamp(), owner, chains);
      Moved moved = next.manifest().getSince() == 0 ? null : resume(begun, pump, progress);
      if (moved != null) {
        List<BackupIndex> longer = enter(begun, earlier, chains, pump);
        Pump.Result written = next.run(pump, more -> progress.accept(moved.plus(more)));
        enter(next, longer, chains, pump);
        return new Pump.Backup(
            new Pump.Result(moved.plus(written.moved()), written.branches()), next.manifest());
      }
    }
    Upload upload = begin(pump, since, owner, chains);
    Pump.Result written = upload.run(pump, progress);
    enter(upload, earlier, chains, pump);
    return new Pump.Backup(written, upload.manifest());
  }

  /** Each backup lists every branch, changed or not, and a command holds the whole chain. */
  private boolean mayGrow(List<BackupIndex> chain) {
    return chain.stream().mapToLong(each -> each.manifest().getBranchesCount()).sum()
        < heapBytes / HEAP_BYTES_PER_ENTRY;
  }

  /** The newest unfinished backup that could follow the chain, or replace it. */
  private @Nullable Upload toResume(List<Backup> chain, long since) {
    long last = chain.isEmpty() ? 0 : chain.getLast().stamp();
    return Upload.unfinished(store, clock).stream()
        .filter(each -> each.manifest().getStamp() > last)
        .filter(each -> each.manifest().getSince() == since || each.manifest().getSince() == 0)
        .filter(each -> each.wasActiveAfter(clock.instant().minus(PINS_LAST)))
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

  private Upload begin(Pump pump, long since, Optional<Run> owner, Chains chains) {
    Upload upload = new Upload(store, clock, pump.planBackup(List.of(Glob.ALL), since));
    owner.ifPresent(
        run -> new Succession(store, audit(), chains).admit(upload, run, pump.takesOver()));
    return upload;
  }

  /** Lists a backup whose chunks are stored, and returns its chain. */
  private List<BackupIndex> enter(
      Upload upload, List<BackupIndex> earlier, Chains before, Pump pump) {
    Backup backup = upload.describe();
    List<BackupIndex> needed = new ArrayList<>(backup.isFull() ? List.of() : earlier);
    needed.add(upload.index());
    // Planning fails if any snapshot is missing, and the backup is then never listed.
    plan(needed);
    if (!upload.isOver()) {
      // A node's mount may show the pass, and yet keep what is written to itself.
      List<String> absent = audit().absences(backup, needed.getLast());
      if (!absent.isEmpty()) {
        throw new IllegalStateException(
            absent.getFirst() + "; check the nodes' mounts, or add --through-command");
      }
      ChainMarks.setGeneration(store, backup, before.generationOfNext(backup));
      ChainMarks.set(store, backup, Fact.PENDING);
      if (pump.takesOver()) {
        ChainMarks.set(store, backup, Fact.CHOSEN);
      }
      store.put(backup.indexKey(), needed.getLast().encode());
      ChainMarks.clear(store, backup, Fact.UNLISTED);
    }
    upload.removeNotes();
    if (!new Chains(store).isOpen(backup.stamp())) {
      throw new IllegalStateException(
          "another command is removing the backups that this one goes on from; run it again");
    }
    ChainMarks.clear(store, backup, Fact.PENDING);
    return needed;
  }

  /**
   * Present if the backup may be a drill's: the last one of the cluster whose place it took, and
   * which has tried to back up since.
   */
  public Optional<Backup> rivalOf(Backup backup) {
    Chains chains = new Chains(store);
    return chains
        .rivalOf(backup)
        .filter(_ -> !new Succession(store, audit(), chains).isUpheld(backup));
  }

  public Restore restore(Backup backup) {
    List<Backup> chain = new Chains(store).upTo(backup);
    if (!chain.getFirst().isFull()) {
      throw new IllegalStateException(
          "backup %s goes on from %s, whose index is missing; put that back, or choose one of `backup list` with --at"
              .formatted(backup.stamp(), chain.getFirst().since()));
    }
    return plan(chain.stream().map(each -> BackupIndex.read(store, each)).toList());
  }

  /** Reads everything that a restore could need, and returns what is missing or damaged. */
  public List<String> verify() {
    Chains chains = new Chains(store);
    Set<String> problems = audit().readBack(chains.restorable());
    for (Backup backup : chains.all()) {
      if (!chains.upTo(backup).getFirst().isFull()) {
        problems.add("backup " + backup.stamp() + " goes on from one that is missing");
      }
    }
    return List.copyOf(problems);
  }

  /**
   * Removes the chains that ended before then, apart from the last. Returns their backups.
   *
   * @throws DamagedChainException if one is due, and the last does not restore
   */
  public List<Backup> removeBefore(Instant limit) {
    return new Expiry(store, workers, clock.instant()).removeBefore(limit);
  }

  /** Removes the chunks of backups that were given up days ago, whose room the next may need. */
  public void removeLeftovers() {
    new Expiry(store, workers, clock.instant()).removeLeftovers(new Chains(store));
  }

  private Audit audit() {
    return new Audit(store, workers);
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
