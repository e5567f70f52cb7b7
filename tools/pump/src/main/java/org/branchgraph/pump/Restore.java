package org.branchgraph.pump;

import com.google.errorprone.annotations.FormatMethod;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Origins;
import org.branchgraph.api.RestoreResult;
import org.branchgraph.api.Run;

/**
 * Restores backups. The outcome depends only on what is given: the runs to load are picked before
 * any is sent, and go under an origin that is named after them. So a second attempt goes on from
 * the first if it has picked the same runs, and else sees nothing of it.
 */
public final class Restore {
  private static final int NAME_CHARACTERS_MAX = 40;

  /** What travelled, and what the cluster made of it. */
  public record Result(Moved moved, RestoreResult restored) {}

  private final Map<Run, List<StoredChunk>> chunks = new LinkedHashMap<>();
  private final Manifest manifest;
  private final List<Long> skipped;
  private final List<RunChains.Pick> picks;

  /** Both may be in any order. Refuses if a backup of the chain is missing. */
  public Restore(List<StoredChunk> stored, List<Manifest> manifests) {
    Revivals.requireOneHistory(manifests);
    for (StoredChunk chunk : stored) {
      List<StoredChunk> ofRun = chunks.computeIfAbsent(chunk.run(), run -> new ArrayList<>());
      if (ofRun.isEmpty()) {
        chunk.verify();
      }
      ofRun.add(chunk);
    }
    requireOneCluster(chunks.keySet());
    manifest = RestorePoint.of(manifests, chunks.keySet());
    skipped = RestorePoint.skipped(manifests);
    picks = RunChains.pick(manifest, chunks.keySet());
  }

  /**
   * From chunk files, and folders of them.
   *
   * @param standIns for each file, itself or the files to load in its place
   */
  public static Restore of(
      List<Path> paths, Function<Path, List<Path>> standIns, List<Manifest> manifests) {
    return new Restore(
        ChunkFiles.inWaves(paths, standIns).stream().flatMap(List::stream).toList(), manifests);
  }

  /** That of the newest backup that it takes a branch from. */
  public long stamp() {
    return manifest.getStamp();
  }

  /** The names of the branches that it brings. */
  public List<String> branches() {
    return manifest.getBranchesList().stream()
        .map(Manifest.Entry::getName)
        .filter(name -> !name.isEmpty())
        .toList();
  }

  /** The stamps of the chain's backups that were not given, and whose branches it may lack. */
  public List<Long> skipped() {
    return skipped;
  }

  public Result into(Remote cluster, Workers workers, Consumer<Moved> progress) {
    Map<Integer, List<StoredChunk>> waves = new TreeMap<>();
    Map<StoredChunk, String> names = new HashMap<>();
    long fingerprint = 0;
    for (RunChains.Pick pick : picks) {
      String name = mirrorName(pick);
      for (StoredChunk chunk : chunks.getOrDefault(pick.run(), List.of())) {
        waves.computeIfAbsent(pick.wave(), wave -> new ArrayList<>()).add(chunk);
        names.put(chunk, name);
      }
      byte[] loaded = pick.run().toBuilder().setName(name).build().toByteArray();
      fingerprint += UUID.nameUUIDFromBytes(loaded).getLeastSignificantBits();
    }
    Partner partner = new Partner(cluster, Origins.restoring(fingerprint));
    Partner.Applied applied =
        partner.applyWaves(List.copyOf(waves.values()), names, workers, progress);
    if (!applied.unpublished().isEmpty()) {
      throw notWhole("%s", applied.unpublished().get(0).getReason());
    }
    return new Result(applied.moved(), partner.restore(List.of(manifest)));
  }

  /**
   * Short, since a branch's name may leave no room for the origin's. The manifest has all of it.
   */
  private static String mirrorName(RunChains.Pick pick) {
    String name = pick.name();
    int characters = Math.min(NAME_CHARACTERS_MAX, name.codePointCount(0, name.length()));
    String start = name.substring(0, name.offsetByCodePoints(0, characters));
    return name.isEmpty() ? "" : start + "#" + pick.run().getBranch().getId();
  }

  /** The backups of a restored cluster may be given with those that it was restored from. */
  private static void requireOneCluster(Collection<Run> runs) {
    Set<Long> clusters = new HashSet<>();
    runs.forEach(run -> clusters.add(run.getBranch().getCluster()));
    runs.forEach(run -> run.getPredecessorsList().forEach(clusters::remove));
    if (clusters.size() > 1) {
      throw new IllegalStateException("these backups are of different clusters; give those of one");
    }
  }

  @FormatMethod
  static IllegalStateException notWhole(String reason, Object... arguments) {
    return new IllegalStateException(
        "the backup is not whole: %s. Run restore again with all its files"
            .formatted(reason.formatted(arguments)));
  }
}
