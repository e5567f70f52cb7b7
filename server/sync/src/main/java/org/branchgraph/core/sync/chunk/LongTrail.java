package org.branchgraph.core.sync.chunk;

import com.google.common.collect.AbstractIterator;
import java.util.List;
import java.util.function.BiFunction;
import org.branchgraph.core.graph.Version;
import org.jspecify.annotations.Nullable;

/**
 * The versions of a record that are too large to be held together, oldest first and some stops at a
 * time. A scan with {@link #BYTES_MAX} as its {@code history_bytes} leaves out the older ones.
 */
public final class LongTrail extends AbstractIterator<List<Version>> {
  public static final int BYTES_MAX = 4 << 20;

  /** After a smaller read, the next takes twice as many stops. */
  private static final int SMALL_READ_BYTES = BYTES_MAX / 8;

  private final BiFunction<Long, Long, List<Version>> read;
  private List<Long> stops;
  private long since;
  private int width = 1;

  /** It reads, with such a scan, the versions above one stamp and up to another. */
  public LongTrail(long since, List<Long> stops, BiFunction<Long, Long, List<Version>> read) {
    this.since = since;
    this.stops = stops;
    this.read = read;
  }

  /** Whether a scan may have left out some of the record's versions. */
  public static boolean isCutShort(List<Version> versions) {
    return versions.size() > 1 && bytesOf(versions) >= BYTES_MAX;
  }

  private static long bytesOf(List<Version> versions) {
    return versions.stream().mapToLong(Version::getSerializedSize).sum();
  }

  @Override
  protected @Nullable List<Version> computeNext() {
    while (!stops.isEmpty()) {
      width = Math.min(width, stops.size());
      long until = stops.get(width - 1);
      List<Version> versions = read.apply(since, until);
      if (width > 1 && isCutShort(versions)) {
        width = 1;
        continue;
      }
      since = until;
      stops = stops.subList(width, stops.size());
      if (bytesOf(versions) < SMALL_READ_BYTES) {
        width *= 2;
      }
      if (!versions.isEmpty()) {
        return VersionTrail.of(versions).getFirst().versions();
      }
    }
    return endOfData();
  }
}
