package org.branchgraph.pump;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.FormatMethod;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Origins;
import org.branchgraph.api.RepositoryAccess;
import org.branchgraph.api.RestoreResult;
import org.branchgraph.api.Run;
import org.branchgraph.api.RunStatus;
import org.branchgraph.api.SourceBranch;
import org.branchgraph.pump.RunChains.Pick;
import org.branchgraph.pump.RunChains.Use;
import org.jspecify.annotations.Nullable;

/**
 * Restores backups. The outcome depends only on what is given: the runs to load are picked before
 * any is sent, and go under an origin that is named after them. So a second attempt goes on from
 * the first if it has picked the same runs, and else sees nothing of it.
 */
public final class Restore {
  private static final int NAME_CHARACTERS_MAX = 40;
  private static final String TAG = "tag/";

  /** What travelled, and what the cluster made of it. */
  public record Result(Moved moved, RestoreResult restored) {}

  /**
   * What travelled, and the mirror's snapshot that was asked for.
   *
   * @param labels none for an earlier snapshot than the backup's, of which they say nothing
   */
  public record Loaded(Moved moved, String mirror, long stamp, Map<String, String> labels) {}

  private final Map<Run, List<StoredChunk>> chunks = new LinkedHashMap<>();
  private final Manifest manifest;
  private final List<Long> skipped;
  private final List<List<Pick>> waves;
  private Loader.@Nullable Fetching fetching;

  /** Both may be in any order. Refuses if a backup of the chain is missing. */
  public Restore(List<StoredChunk> stored, List<Manifest> manifests) {
    Revivals.requireOneHistory(manifests);
    for (StoredChunk chunk : stored) {
      List<StoredChunk> ofRun = chunks.computeIfAbsent(chunk.run(), run -> new ArrayList<>());
      if (ofRun.isEmpty() && chunk.knownHead() == null) {
        chunk.verify();
      }
      ofRun.add(chunk);
    }
    requireOneCluster(chunks.keySet());
    manifest = RestorePoint.of(manifests, chunks.keySet());
    skipped = RestorePoint.skipped(manifests);
    waves = RunChains.pick(manifest, chunks.keySet());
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

  /** Those of {@link #skipped} that may have a later state of this branch. */
  public List<Long> skippedAfter(String branch) {
    Manifest.Entry entry = entryOf(branch);
    // A mirror's stamps are another cluster's.
    return skipped.stream()
        .filter(stamp -> entry.hasMirrorOf() || stamp > entry.getStamp())
        .toList();
  }

  private Manifest.Entry entryOf(String branch) {
    return manifest.getBranchesList().stream()
        .filter(each -> !branch.isEmpty() && each.getName().equals(branch))
        .findFirst()
        .orElseThrow(() -> lacks("branch '" + branch + "'"));
  }

  /** Has the nodes read the chunks where they can, and otherwise says why not. Labels are keys. */
  public Restore onNodes(Supplier<RepositoryAccess> access, Consumer<String> obstacles) {
    fetching = new Loader.Fetching(access, obstacles);
    return this;
  }

  public Result into(Remote target, Workers workers, Consumer<Moved> progress) {
    Remote cluster = PatientRemote.of(target);
    String origin = Origins.restoring(fingerprint(waves));
    Moved moved = loadAll(waves, cluster, origin, workers, progress);
    return new Result(moved, new Partner(cluster, origin).restore(List.of(manifest)));
  }

  /**
   * Loads only one branch, as a mirror, which a cluster that is in use can take too.
   *
   * @param target the name that the branch is to get; restores under other names have other mirrors
   */
  public Loaded asMirror(
      String branch,
      String target,
      @Nullable String tag,
      Remote cluster,
      Workers workers,
      Consumer<Moved> progress) {
    Manifest.Entry entry = entryOf(branch);
    Manifest.Entry.Builder goal = entry.toBuilder().clearPins().clearEarlierTags().clearBases();
    long stamp = entry.getStamp();
    if (tag != null) {
      Manifest.Pin pin =
          RunChains.pinsOf(entry)
              .filter(each -> each.getKey().equals(TAG + tag))
              .findFirst()
              .orElseThrow(() -> lacks("tag '" + tag + "' on '" + branch + "'"));
      stamp = pin.getStamp();
      goal.setBranch(pin.getHolder()).setStamp(firstEndWith(pin)).addPins(pin);
    }
    Manifest one = Manifest.newBuilder().setComplete(true).addBranches(goal).build();
    List<List<Pick>> picked = RunChains.pick(one, chunks.keySet());
    String origin = Origins.restoring(fingerprint(picked) + fingerprint(target.getBytes(UTF_8)));
    Moved moved = loadAll(picked, PatientRemote.of(cluster), origin, workers, progress);
    Map<String, String> labels = stamp == entry.getStamp() ? entry.getLabelsMap() : Map.of();
    return new Loaded(moved, origin + "/" + mirrorName(branch, goal.getBranch()), stamp, labels);
  }

  /** A mirror stands at the end of a run, and has that run's earlier stops too. */
  private long firstEndWith(Manifest.Pin pin) {
    return chunks.keySet().stream()
        .filter(run -> run.getBranch().equals(pin.getHolder()))
        .filter(run -> run.getStopsList().contains(pin.getStamp()))
        .mapToLong(RunChains::end)
        .min()
        .orElseThrow(() -> notWhole("the files with stamp %s are missing", pin.getStamp()));
  }

  private IllegalStateException lacks(String what) {
    return new IllegalStateException(
        "the backup of stamp %s has no %s; an earlier one may".formatted(stamp(), what));
  }

  private Moved loadAll(
      List<List<Pick>> picked,
      Remote cluster,
      String origin,
      Workers workers,
      Consumer<Moved> progress) {
    Partner partner = new Partner(cluster, origin);
    Partner parts = new Partner(cluster, Origins.partsOf(origin));
    Meter meter = new Meter(progress);
    List<StoredChunk> all =
        picked.stream()
            .flatMap(List::stream)
            .filter(pick -> pick.use() != Use.JOIN)
            .flatMap(pick -> chunks.getOrDefault(pick.run(), List.of()).stream())
            .toList();
    partner.requireRoom(all.stream().mapToLong(StoredChunk::size).sum());
    Loader loader = new Loader(cluster, workers, fetching, all, meter);
    for (List<Pick> wave : picked) {
      load(only(Use.PART, wave), parts, loader);
      load(only(Use.LOAD, wave), partner, loader);
      List<Run> joins = only(Use.JOIN, wave).stream().map(Restore::named).toList();
      if (!joins.isEmpty()) {
        requirePublished(partner.settle(joins, joins));
      }
    }
    return meter.total();
  }

  private static long fingerprint(List<List<Pick>> waves) {
    return waves.stream()
        .flatMap(List::stream)
        .mapToLong(pick -> fingerprint(named(pick).toByteArray()))
        .sum();
  }

  private static long fingerprint(byte[] bytes) {
    return UUID.nameUUIDFromBytes(bytes).getLeastSignificantBits();
  }

  private static List<Pick> only(Use use, List<Pick> picks) {
    return picks.stream().filter(pick -> pick.use() == use).toList();
  }

  private void load(List<Pick> picks, Partner into, Loader loader) {
    Map<StoredChunk, String> names = new LinkedHashMap<>();
    for (Pick pick : picks) {
      chunks.getOrDefault(pick.run(), List.of()).forEach(each -> names.put(each, mirrorName(pick)));
    }
    if (!names.isEmpty()) {
      requirePublished(into.settle(loader.load(List.copyOf(names.keySet()), names, into)));
    }
  }

  private static void requirePublished(List<RunStatus> unpublished) {
    if (!unpublished.isEmpty()) {
      throw notWhole("%s", unpublished.get(0).getReason());
    }
  }

  private static Run named(Pick pick) {
    return pick.run().toBuilder().setName(mirrorName(pick)).build();
  }

  /**
   * Short, since a branch's name may leave no room for the origin's. The manifest has all of it.
   */
  private static String mirrorName(Pick pick) {
    return mirrorName(pick.name(), pick.run().getBranch());
  }

  private static String mirrorName(String name, SourceBranch branch) {
    int characters = Math.min(NAME_CHARACTERS_MAX, name.codePointCount(0, name.length()));
    String start = name.substring(0, name.offsetByCodePoints(0, characters));
    return name.isEmpty() ? "" : start + "#" + branch.getId();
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
