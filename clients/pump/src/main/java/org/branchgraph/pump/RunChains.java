package org.branchgraph.pump;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.branchgraph.api.Manifest;
import org.branchgraph.api.Run;
import org.branchgraph.api.SourceBranch;

/**
 * Picks, from the runs of some backups, those that make the snapshots of a manifest. Each branch
 * becomes one layer, since its tags, forks and tombstones must lie in the same one. A chain of
 * runs, each from where the last one ended, is loaded as far as it skips no snapshot that is
 * wanted. The later ones are joined to it from other chains.
 */
final class RunChains {
  /** What is done with a run. */
  enum Use {
    LOAD,
    /** It is loaded aside, for a join to read. */
    PART,
    /** It has no chunks, and the cluster makes it from the parts. */
    JOIN
  }

  /** A run to use after those of lower waves, for the branch of that name or, with "", hidden. */
  record Pick(Run run, Use use, String name) {}

  private record Point(SourceBranch branch, long stamp) {}

  /** The best chain that ends with a run, and how many wanted snapshots it has. */
  private record Chain(Run last, Optional<Chain> before, long snapshots, int length) {
    List<Run> runs() {
      List<Run> runs = new ArrayList<>();
      for (Optional<Chain> rest = Optional.of(this); rest.isPresent(); rest = rest.get().before) {
        runs.add(rest.get().last);
      }
      Collections.reverse(runs);
      return runs;
    }
  }

  /** For a branch that is there only as a parent or a base. */
  private static final Manifest.Entry NO_GOAL = Manifest.Entry.getDefaultInstance();

  private static final Comparator<Chain> BETTER =
      Comparator.comparingLong(Chain::snapshots).thenComparingInt(chain -> -chain.length);

  private final Set<Point> available = new HashSet<>();

  /** The runs whose bases can be had, each after the runs that bring its base. */
  private final Map<SourceBranch, List<Run>> byBranch = new LinkedHashMap<>();

  private final Map<SourceBranch, Integer> depths = new HashMap<>();
  private final Map<SourceBranch, NavigableSet<Long>> wanted = new HashMap<>();

  private RunChains(Collection<Run> runs) {
    // A run's base lies below its first stop.
    for (Run run : runs.stream().sorted(Comparator.comparingLong(r -> r.getStops(0))).toList()) {
      if (!run.hasBase() || available.contains(base(run))) {
        stops(run).forEach(available::add);
        byBranch.computeIfAbsent(run.getBranch(), branch -> new ArrayList<>()).add(run);
        int depth = depths.getOrDefault(run.getBase(), 0) + (continues(run) ? 0 : 1);
        depths.merge(run.getBranch(), depth, Math::max);
      }
    }
  }

  /** Returns the waves. */
  static List<List<Pick>> pick(Manifest manifest, Collection<Run> runs) {
    RunChains chains = new RunChains(runs);
    Map<SourceBranch, Manifest.Entry> goals = new HashMap<>();
    for (Manifest.Entry entry : manifest.getBranchesList()) {
      chains.want(entry, manifest.getComplete());
      if (!entry.getName().isEmpty()) {
        goals.put(entry.getBranch(), entry);
      }
    }
    // Forks say what they need of their parents.
    Deque<List<Pick>> parentsFirst = new ArrayDeque<>();
    chains.byBranch.keySet().stream()
        .sorted(Comparator.comparingInt(branch -> -chains.depths.getOrDefault(branch, 0)))
        .forEach(
            branch ->
                parentsFirst.push(chains.pickFor(branch, goals.getOrDefault(branch, NO_GOAL))));
    return inWaves(parentsFirst.stream().flatMap(List::stream).toList());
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
    pinsOf(entry).forEach(pin -> kept.add(new Point(pin.getHolder(), pin.getStamp())));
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

  /** Snapshots after the goal are for later backups' forks, and go into a hidden copy above it. */
  private List<Pick> pickFor(SourceBranch branch, Manifest.Entry goal) {
    NavigableSet<Long> lacking = wantedOf(branch);
    long stamp = goal.getStamp();
    if (!goal.getName().isEmpty()) {
      lacking.add(stamp);
    }
    List<Run> endingAtGoal =
        runsOf(branch).stream().filter(run -> since(run) >= stamp || end(run) <= stamp).toList();
    List<Run> loaded =
        chains(stamp == 0 ? runsOf(branch) : endingAtGoal, lacking)
            .filter(chain -> chain.snapshots == lacking.headSet(end(chain.last), true).size())
            .filter(chain -> chain.snapshots > 0 && !continues(chain.runs().get(0)))
            .max(BETTER)
            .map(Chain::runs)
            .orElse(List.of());
    Function<Run, String> name = run -> end(run) <= stamp ? goal.getName() : "";
    List<Pick> picks = new ArrayList<>();
    loaded.forEach(run -> picks.add(new Pick(run, Use.LOAD, name.apply(run))));
    long reached = loaded.isEmpty() ? 0 : end(loaded.get(loaded.size() - 1));
    List<Long> rest = List.copyOf(lacking.tailSet(reached, false));
    List<Run> parts = partsWith(branch, new TreeSet<>(rest));
    parts.forEach(run -> picks.add(new Pick(run, Use.PART, "")));
    for (boolean named : List.of(true, false)) {
      List<Long> stops = rest.stream().filter(stop -> named == stop <= stamp).toList();
      if (!stops.isEmpty()) {
        Run join = join(parts.get(0), reached, stops);
        picks.add(new Pick(join, Use.JOIN, name.apply(join)));
        reached = end(join);
      }
    }
    picks.stream()
        .map(Pick::run)
        .filter(run -> run.hasBase() && !continues(run))
        .forEach(run -> wantedOf(run.getBase()).add(run.getBaseStamp()));
    return picks;
  }

  /** Runs that have these stamps between them, each after those that bring its base. */
  private List<Run> partsWith(SourceBranch branch, NavigableSet<Long> lacking) {
    Set<Run> parts = new HashSet<>();
    while (!lacking.isEmpty()) {
      long newest = lacking.last();
      List<Run> runs =
          chains(runsOf(branch), lacking)
              .filter(chain -> chain.last.getStopsList().contains(newest))
              .max(BETTER)
              .orElseThrow()
              .runs();
      parts.addAll(runs);
      runs.forEach(run -> run.getStopsList().forEach(lacking::remove));
      if (continues(runs.get(0))) {
        lacking.add(runs.get(0).getBaseStamp());
      }
    }
    return parts.isEmpty() ? List.of() : runsOf(branch).stream().filter(parts::contains).toList();
  }

  /** From the stamp that the layer has reached or, with 0, from where the first part starts. */
  private static Run join(Run firstPart, long reached, List<Long> stops) {
    Run.Builder join = firstPart.toBuilder().clearStops().addAllStops(stops).setDirect(true);
    // One part's list need not have the timelines of the others.
    join.clearHistories();
    return (reached == 0 ? join : join.setBase(join.getBranch()).setBaseStamp(reached)).build();
  }

  private static Stream<Chain> chains(List<Run> runs, Set<Long> wanted) {
    List<Chain> all = new ArrayList<>();
    Map<Long, Chain> byEnd = new HashMap<>();
    for (Run run : runs) {
      Optional<Chain> before = Optional.ofNullable(byEnd.get(since(run)));
      long own = run.getStopsList().stream().filter(wanted::contains).count();
      Chain chain =
          new Chain(
              run,
              before,
              own + before.map(Chain::snapshots).orElse(0L),
              1 + before.map(Chain::length).orElse(0));
      all.add(chain);
      byEnd.merge(end(run), chain, (a, b) -> BETTER.compare(a, b) < 0 ? b : a);
    }
    return all.stream();
  }

  /** The picks must each come after those that they need. */
  private static List<List<Pick>> inWaves(List<Pick> picks) {
    Map<Point, Integer> readyIn = new HashMap<>();
    Map<SourceBranch, Integer> partsReadyIn = new HashMap<>();
    List<List<Pick>> waves = new ArrayList<>();
    for (Pick pick : picks) {
      Run run = pick.run;
      int wave =
          Math.max(
              readyIn.getOrDefault(base(run), 0), partsReadyIn.getOrDefault(run.getBranch(), 0));
      if (pick.use == Use.PART) {
        partsReadyIn.put(run.getBranch(), wave + 1);
      } else {
        stops(run).forEach(stop -> readyIn.put(stop, wave + 1));
      }
      if (wave == waves.size()) {
        waves.add(new ArrayList<>());
      }
      waves.get(wave).add(pick);
    }
    return waves;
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

  /** The stamp of its own branch that the run goes on from; 0 for none. */
  private static long since(Run run) {
    return continues(run) ? run.getBaseStamp() : 0;
  }

  private static Point base(Run run) {
    return new Point(run.getBase(), run.getBaseStamp());
  }

  private static Stream<Point> stops(Run run) {
    return run.getStopsList().stream().map(stop -> new Point(run.getBranch(), stop));
  }

  /** With its tags from before a rebase. */
  static Stream<Manifest.Pin> pinsOf(Manifest.Entry entry) {
    return Stream.concat(
        entry.getPinsList().stream(),
        entry.getEarlierTagsList().stream().map(Manifest.EarlierTag::getPin));
  }
}
