package org.branchgraph.core.compare;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.branchgraph.core.graph.Version;

/**
 * One layer's newest commits to an entity, as far back as there is room. The older ones are folded
 * into one at the <i>floor</i>, which has the newest version of each record up to there.
 */
final class NewestCommits {
  private static final int BYTES_ABOVE_FLOOR = 8 << 20;
  private static final int VERSION_OVERHEAD_BYTES = 200;

  private final NavigableMap<Long, Map<ByteString, Version>> aboveFloor = new TreeMap<>();
  private final Map<ByteString, Version> folded = new HashMap<>();
  private final int commitsMax;
  private long floor;
  private long bytes;
  private long bytesAboveFloor;

  NewestCommits(int commitsMax) {
    this.commitsMax = commitsMax;
  }

  /** 0 if nothing has been folded. */
  long floor() {
    return floor;
  }

  long bytes() {
    return bytes;
  }

  /** The floor is among them. */
  NavigableMap<Long, Collection<Version>> byStamp() {
    NavigableMap<Long, Collection<Version>> all = new TreeMap<>();
    aboveFloor.forEach((stamp, versions) -> all.put(stamp, versions.values()));
    if (floor != 0) {
      all.put(floor, folded.values());
    }
    return all;
  }

  /** The stamp is that from which the version can be read. */
  void add(long stamp, Version version) {
    if (stamp <= floor) {
      bytes += keepNewer(folded, version);
      return;
    }
    long more = keepNewer(aboveFloor.computeIfAbsent(stamp, unused -> new HashMap<>()), version);
    bytes += more;
    bytesAboveFloor += more;
    while (aboveFloor.size() > (bytesAboveFloor > BYTES_ABOVE_FLOOR ? 1 : commitsMax)) {
      foldUpTo(aboveFloor.firstKey());
    }
  }

  void keepAtMost(long commits) {
    while (aboveFloor.size() > commits) {
      foldUpTo(aboveFloor.firstKey());
    }
  }

  void foldUpTo(long stamp) {
    floor = Math.max(floor, stamp);
    while (!aboveFloor.isEmpty() && aboveFloor.firstKey() <= floor) {
      for (Version version : aboveFloor.pollFirstEntry().getValue().values()) {
        bytesAboveFloor -= weight(version);
        bytes += keepNewer(folded, version) - weight(version);
      }
    }
  }

  static long weight(Version version) {
    return VERSION_OVERHEAD_BYTES + version.getSerializedSize();
  }

  /** Returns the bytes by which the versions have grown. */
  private static long keepNewer(Map<ByteString, Version> versions, Version version) {
    Version other = versions.get(version.getKey());
    if (other != null && other.getStamp() > version.getStamp()) {
      return 0;
    }
    versions.put(version.getKey(), version);
    return weight(version) - (other == null ? 0 : weight(other));
  }
}
