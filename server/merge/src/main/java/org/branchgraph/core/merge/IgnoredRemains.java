package org.branchgraph.core.merge;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.branchgraph.core.graph.Version;

/**
 * Remembers the latest verdicts of {@link Namesakes}. Each takes dozens of look-ups, and a merge
 * reads the ends of a collected link many times over. One merge's fibers share an instance.
 */
final class IgnoredRemains {
  private static final int REMEMBERED_MAX = 20_000;

  private final Namesakes namesakes;

  /** By hash, since remains may be large. */
  private final SequencedMap<HashCode, Boolean> recent = new LinkedHashMap<>();

  IgnoredRemains(Namesakes namesakes) {
    this.namesakes = namesakes;
  }

  Set<ByteString> among(List<Version> remains) {
    Set<ByteString> ignored = new HashSet<>();
    Map<HashCode, Version> unknown = new LinkedHashMap<>();
    for (Version each : remains) {
      HashCode hash = hash(each);
      Boolean verdict = recent.get(hash);
      if (verdict == null) {
        unknown.put(hash, each);
      } else if (verdict) {
        ignored.add(each.getKey());
      }
    }
    ignored.addAll(namesakes.among(List.copyOf(unknown.values())));
    unknown.forEach((hash, each) -> recent.putLast(hash, ignored.contains(each.getKey())));
    while (recent.size() > REMEMBERED_MAX) {
      recent.pollFirstEntry();
    }
    return ignored;
  }

  private static HashCode hash(Version remains) {
    return Hashing.murmur3_128()
        .newHasher()
        .putLong(remains.getStamp())
        .putInt(remains.getKey().size())
        .putBytes(remains.getKey().asReadOnlyByteBuffer())
        .putBytes(remains.getRemains().asReadOnlyByteBuffer())
        .hash();
  }
}
