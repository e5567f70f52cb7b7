package org.branchgraph.core.collector.prune;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Version;

/**
 * Keeps a round of pruning from hiding a commit altogether. A merge finds its bases by asking
 * whether a branch has a commit between two stamps, so the last commit before each readable stamp
 * must leave a version. If all that it wrote is to go, it leaves a <em>trace</em>: a tombstone that
 * hides nothing. A later round removes that, once a newer version has taken its place.
 */
final class LastCommits {
  /** The stamps of a layer that lead up to one at which it can be read. */
  private record Interval(int layer, long end) {}

  /** The last commit of each interval that is known to keep a version. */
  private final Map<Interval, Long> kept = new HashMap<>();

  /** A round may come to an entity twice, and must not take its own trace for a spare one. */
  private final Map<Interval, Version> chosen = new HashMap<>();

  /** Notes a commit that keeps a version. */
  void keep(int layer, long end, long stamp) {
    kept.merge(new Interval(layer, end), stamp, Math::max);
  }

  /** What must stand in for tombstones that go. Each comes with its remains, if it has any. */
  List<Version> traces(int layer, RetainedStamps retainedStamps, List<Version> going) {
    List<Version> traces = new ArrayList<>();
    for (Version tombstone :
        going.stream().sorted(Comparator.comparingLong(Remains::writtenAt).reversed()).toList()) {
      long stamp = Remains.writtenAt(tombstone);
      Interval interval = new Interval(layer, retainedStamps.nextReadable(stamp));
      long last = kept.getOrDefault(interval, 0L);
      if (stamp == last
          && Objects.equals(tombstone, chosen.get(interval))
          && !traces.contains(tombstone)) {
        traces.add(tombstone);
      } else if (Keys.part(tombstone.getKey()).isMerged() && stamp > last) {
        kept.put(interval, stamp);
        ByteString key = Keys.trace(Keys.entity(tombstone.getKey()));
        traces.add(Version.newBuilder().setKey(key).setStamp(stamp).build());
        chosen.put(interval, traces.getLast());
      }
    }
    return traces;
  }
}
