package org.branchgraph.core.sync.chunk;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.compare.Sum;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.sync.lineage.Runs;
import org.jspecify.annotations.Nullable;

/** One record through a run: its value at the base, and its versions, oldest first. */
public record VersionTrail(ByteString key, @Nullable ByteString before, List<Version> versions) {
  /** How far an owner's records, whose trails end with that one, move its hash at one stop. */
  public record HashStep(VersionTrail last, long stamp, Sum amount) {}

  /** Groups versions that are in key order, in any order of stamps, with no base values. */
  public static List<VersionTrail> of(List<Version> versions) {
    List<VersionTrail> trails = new ArrayList<>();
    for (int from = 0, to = 0; from < versions.size(); from = to) {
      ByteString key = versions.get(from).getKey();
      while (to < versions.size() && versions.get(to).getKey().equals(key)) {
        to++;
      }
      List<Version> own = versions.subList(from, to);
      if (own.size() > 1) {
        own = own.stream().sorted(Comparator.comparingLong(Version::getStamp)).toList();
      }
      trails.add(new VersionTrail(key, null, own));
    }
    return trails;
  }

  /** By owner, then stop. Remains move no hash and make no step, so pruning them changes none. */
  public static List<HashStep> hashSteps(List<VersionTrail> trails, List<Long> stops) {
    List<HashStep> steps = new ArrayList<>();
    SortedMap<Long, Sum> amounts = new TreeMap<>();
    for (int i = 0; i < trails.size(); i++) {
      VersionTrail trail = trails.get(i);
      trail.addTo(amounts, stops);
      if (i + 1 == trails.size() || !Keys.sameEntity(trail.key(), trails.get(i + 1).key())) {
        amounts.values().removeIf(Sum.ZERO::equals);
        amounts.forEach((stamp, amount) -> steps.add(new HashStep(trail, stamp, amount)));
        amounts.clear();
      }
    }
    return steps;
  }

  /** Adds, stop by stop, how far this record moves its owner's hash. */
  public void addTo(Map<Long, Sum> amounts, List<Long> stops) {
    if (Keys.part(key).isOwned()) {
      Sum previous = Sum.of(key, before);
      for (Version version : versions) {
        Sum next = Sum.of(key, RecordChange.valueOf(version));
        amounts.merge(Runs.stopOf(stops, version.getStamp()), next.minus(previous), Sum::plus);
        previous = next;
      }
    }
  }
}
