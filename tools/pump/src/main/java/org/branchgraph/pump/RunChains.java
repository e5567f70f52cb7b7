package org.branchgraph.pump;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Run;
import org.branchgraph.api.SourceBranch;

/**
 * Picks, from the runs of some backups, those that make the snapshots of a manifest. A chain of
 * runs, each from where the last one ended, makes one layer. So each branch gets the chain with the
 * most of its snapshots, and further ones only for what that lacks.
 */
final class RunChains {
  /** A run to load after those of lower waves, for the branch of that name or, with "", hidden. */
  record Pick(Run run, int wave, String name) {}

  private record Point(SourceBranch branch, long stamp) {}

  /** The best chain that ends with a run. A tag is lost unless its branch's own layer has it. */
  private record Chain(Run last, Optional<Chain> before, long tags, long snapshots, int length) {}

  private static final Comparator<Chain> BETTER =
      Comparator.comparingLong(Chain::tags)
          .thenComparingLong(Chain::snapshots)
          .thenComparingInt(chain -> -chain.length);

  /** The runs whose bases can be had, each after the runs that bring its base. */
  private final List<Run> usable = new ArrayList<>();

  private final Set<Point> available = new HashSet<>();
  private final Map<SourceBranch, List<Run>> byBranch = new LinkedHashMap<>();
  private final Map<SourceBranch, Integer> depths = new HashMap<>();
  private final Map<SourceBranch, NavigableSet<Long>> wanted = new HashMap<>();
  private final Set<Point> tagged = new HashSet<>();
  private final Map<Run, String> picked = new IdentityHashMap<>();

  private RunChains(Collection<Run> runs) {
    // A run's base lies below its first stop.
    for (Run run : runs.stream().sorted(Comparator.comparingLong(r -> r.getStops(0))).toList()) {
      if (!run.hasBase() || available.contains(base(run))) {
        usable.add(run);
        stops(run).forEach(available::add);
        byBranch.computeIfAbsent(run.getBranch(), branch -> new ArrayList<>()).add(run);
        int depth = depths.getOrDefault(run.getBase(), 0) + (continues(run) ? 0 : 1);
        depths.merge(run.getBranch(), depth, Math::max);
      }
    }
  }

  static List<Pick> pick(Manifest manifest, Collection<Run> runs) {
    RunChains chains = new RunChains(runs);
    Map<SourceBranch, Manifest.Entry> goals = new HashMap<>();
    for (Manifest.Entry entry : manifest.getBranchesList()) {
      chains.want(entry, manifest.getComplete());
      if (!entry.getName().isEmpty()) {
        goals.put(entry.getBranch(), entry);
      }
    }
    // Forks say what they need of their parents.
    chains.byBranch.keySet().stream()
        .sorted(Comparator.comparingInt(branch -> -chains.depths.getOrDefault(branch, 0)))
        .forEach(branch -> chains.pickFor(branch, Optional.ofNullable(goals.get(branch))));
    return chains.inWaves();
  }

  static long end(Run run) {
    return run.getStops(run.getStopsCount() - 1);
  }

  private void want(Manifest.Entry entry, boolean complete) {
    String name = entry.getName().isEmpty() ? "a deleted branch" : "'" + entry.getName() + "'";
    if (!entry.getName().isEmpty()
        && runsOf(entry.getBranch()).stream().noneMatch(run -> end(run) == entry.getStamp())) {
      throw Restore.notWhole(
          "files of %s are missing, of stamp %s or of a backup that it goes on from",
          name, entry.getStamp());
    }
    List<Point> kept = new ArrayList<>();
    entry.getPinsList().forEach(pin -> kept.add(new Point(pin.getHolder(), pin.getStamp())));
    kept.stream().filter(point -> point.branch.equals(entry.getBranch())).forEach(tagged::add);
    entry.getBasesList().forEach(base -> kept.add(new Point(base.getSource(), base.getStamp())));
    for (Point point : kept) {
      if (available.contains(point)) {
        wantedOf(point.branch).add(point.stamp);
      } else if (complete) {
        throw Restore.notWhole(
            "the files with stamp %s, a tag or a merge base of %s, are missing", point.stamp, name);
      }
    }
  }

  private void pickFor(SourceBranch branch, Optional<Manifest.Entry> goal) {
    NavigableSet<Long> lacking = wantedOf(branch);
    goal.ifPresent(
        entry ->
            take(chains(branch).filter(c -> end(c.last) == entry.getStamp()), entry.getName()));
    while (!lacking.isEmpty()) {
      long newest = lacking.last();
      take(chains(branch).filter(chain -> chain.last.getStopsList().contains(newest)), "");
    }
  }

  private Stream<Chain> chains(SourceBranch branch) {
    List<Chain> all = new ArrayList<>();
    Map<Point, Chain> byEnd = new HashMap<>();
    for (Run run : runsOf(branch)) {
      Optional<Chain> before = Optional.ofNullable(byEnd.get(base(run)));
      long own = run.getStopsList().stream().filter(wantedOf(branch)::contains).count();
      Chain chain =
          new Chain(
              run,
              before,
              stops(run).filter(tagged::contains).count() + before.map(Chain::tags).orElse(0L),
              own + before.map(Chain::snapshots).orElse(0L),
              1 + before.map(Chain::length).orElse(0));
      all.add(chain);
      byEnd.merge(new Point(branch, end(run)), chain, (a, b) -> BETTER.compare(a, b) < 0 ? b : a);
    }
    return all.stream();
  }

  private void take(Stream<Chain> candidates, String name) {
    Optional<Chain> rest = Optional.of(candidates.max(BETTER).orElseThrow());
    for (; rest.isPresent(); rest = rest.get().before) {
      Run run = rest.get().last;
      picked.putIfAbsent(run, name);
      run.getStopsList().forEach(wantedOf(run.getBranch())::remove);
      if (rest.get().before.isEmpty() && run.hasBase()) {
        wantedOf(run.getBase()).add(run.getBaseStamp());
      }
    }
  }

  private List<Pick> inWaves() {
    Map<Point, Integer> readyIn = new HashMap<>();
    List<Pick> picks = new ArrayList<>();
    for (Run run : usable) {
      String name = picked.get(run);
      if (name != null) {
        int wave = readyIn.getOrDefault(base(run), 0);
        stops(run).forEach(stop -> readyIn.merge(stop, wave + 1, Math::max));
        picks.add(new Pick(run, wave, name));
      }
    }
    return picks;
  }

  private List<Run> runsOf(SourceBranch branch) {
    return byBranch.getOrDefault(branch, List.of());
  }

  private NavigableSet<Long> wantedOf(SourceBranch branch) {
    return wanted.computeIfAbsent(branch, unused -> new TreeSet<>());
  }

  private static boolean continues(Run run) {
    return run.getBase().equals(run.getBranch());
  }

  private static Point base(Run run) {
    return new Point(run.getBase(), run.getBaseStamp());
  }

  private static Stream<Point> stops(Run run) {
    return run.getStopsList().stream().map(stop -> new Point(run.getBranch(), stop));
  }
}
