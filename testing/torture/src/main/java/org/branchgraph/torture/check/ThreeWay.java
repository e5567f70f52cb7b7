package org.branchgraph.torture.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.branchgraph.torture.check.Event.Study;
import org.branchgraph.torture.check.Step.Side;

/**
 * Replays a study on a history of whole versions, as Git has one. It finds each merge's bases and
 * result by itself. A restore changes nothing in it, so the merges after one must go alike.
 */
final class ThreeWay {
  /**
   * @param holds the numbers of this version and of all that it descends from
   */
  private record Version(Map<String, Long> cells, BitSet holds) {
    long value(String cell) {
      return cells.getOrDefault(cell, 0L);
    }
  }

  private final List<Version> versions = new ArrayList<>();
  private final Map<String, Version> heads = new HashMap<>();
  private final Version empty = newVersion(Map.of());
  private Promise promise = Promise.MERGES;

  private ThreeWay() {}

  /** Stops at the first difference, since all that follows it would differ too. */
  static void check(Study study, Tally tally) {
    var replay = new ThreeWay();
    for (Step step : study.steps()) {
      Step expected = replay.apply(step);
      if (!step.equals(expected)) {
        tally.fail(
            replay.promise,
            "%s got %s, not %s, after %s"
                .formatted(study.name(), step, expected, changesBefore(step, study)));
        return;
      }
      if (step instanceof Step.Merged
          || step instanceof Step.CuttingMerge
          || step instanceof Step.Restored) {
        tally.count(replay.promise);
      }
    }
  }

  private static List<Step> changesBefore(Step last, Study study) {
    return study.steps().stream()
        .limit(study.steps().indexOf(last))
        .filter(step -> !(step instanceof Step.Seen))
        .toList();
  }

  /** Returns the step as it should have gone. */
  private Step apply(Step step) {
    return switch (step) {
      case Step.Forked(String branch, String parent) -> {
        heads.put(branch, head(parent));
        yield step;
      }
      case Step.Edited(String branch, Map<String, Long> writes) -> {
        Map<String, Long> cells = new TreeMap<>(head(branch).cells());
        cells.putAll(writes);
        heads.put(branch, newVersion(cells, head(branch)));
        yield step;
      }
      case Step.Merged merged -> merge(merged.source(), merged.target(), merged.prefer());
      case Step.CuttingMerge cut -> new Step.CuttingMerge(cut.source(), cut.target(), false);
      case Step.Seen seen -> new Step.Seen(seen.branch(), head(seen.branch()).cells());
      case Step.Restored restored -> {
        promise = Promise.RESTORES;
        yield new Step.Restored(restored.backedUp(), restored.backedUp());
      }
    };
  }

  private Step merge(String from, String into, Side prefer) {
    Version source = head(from);
    Version target = head(into);
    List<Version> bases = bases(source, target);
    Map<String, Long> cells = new TreeMap<>();
    Set<String> conflicts = new TreeSet<>();
    Stream.of(source, target)
        .flatMap(side -> side.cells().keySet().stream())
        .forEach(
            cell -> {
              long theirs = source.value(cell);
              long ours = target.value(cell);
              if (theirs == ours || bases.stream().allMatch(base -> base.value(cell) == theirs)) {
                cells.put(cell, ours);
              } else if (bases.stream().allMatch(base -> base.value(cell) == ours)) {
                cells.put(cell, theirs);
              } else {
                conflicts.add(cell.substring(0, cell.indexOf('|')));
                cells.put(cell, prefer == Side.SOURCE ? theirs : ours);
              }
            });
    boolean commits = conflicts.isEmpty() || prefer != Side.NEITHER;
    if (commits) {
      heads.put(into, newVersion(cells, source, target));
    }
    return new Step.Merged(from, into, prefer, conflicts, commits);
  }

  /** The versions that both hold, less those that another of them holds. */
  private List<Version> bases(Version one, Version other) {
    BitSet common = (BitSet) one.holds().clone();
    common.and(other.holds());
    List<Version> bases = new ArrayList<>();
    while (!common.isEmpty()) {
      Version newest = versions.get(common.length() - 1);
      bases.add(newest);
      common.andNot(newest.holds());
    }
    return bases;
  }

  private Version head(String branch) {
    return heads.getOrDefault(branch, empty);
  }

  private Version newVersion(Map<String, Long> cells, Version... parents) {
    var version = new Version(new TreeMap<>(cells), new BitSet());
    version.cells().values().removeIf(value -> value == 0);
    version.holds().set(versions.size());
    Stream.of(parents).forEach(parent -> version.holds().or(parent.holds()));
    versions.add(version);
    return version;
  }
}
