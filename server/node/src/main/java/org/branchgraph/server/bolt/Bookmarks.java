package org.branchgraph.server.bolt;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.core.runtime.Stamps;

/**
 * The newest stamp that a driver has seen of each branch. A driver replaces all the bookmarks that
 * it sent by the one that it gets back, so that one lists them all.
 */
record Bookmarks(Map<String, Long> stamps) {
  private static final String PREFIX = "branchgraph:";

  /** Beyond so many, those are left out that every snapshot holds which is not called stale. */
  private static final int BRANCHES_KEPT = 256;

  private static final long LONG_AGO = 60 * Stamps.SECOND;

  static Bookmarks in(Map<?, ?> extra) {
    Map<String, Long> stamps = new HashMap<>();
    List<?> bookmarks = BoltRequest.option(extra, "bookmarks", List.class).orElse(List.of());
    for (String bookmark : Iterables.filter(bookmarks, String.class)) {
      for (String entry : Splitter.on(',').split(bookmark)) {
        int colon = entry.lastIndexOf(':');
        if (entry.startsWith(PREFIX) && colon >= PREFIX.length()) {
          Long stamp = Longs.tryParse(entry.substring(colon + 1));
          if (stamp == null) {
            throw BoltFailure.malformed("a bookmark must end in a stamp");
          }
          stamps.merge(entry.substring(PREFIX.length(), colon), stamp, Math::max);
        }
      }
    }
    return new Bookmarks(stamps);
  }

  long of(String branchRef) {
    return stamps.getOrDefault(branchRef, 0L);
  }

  String textWith(String branchRef, long stamp) {
    Map<String, Long> all = new HashMap<>(stamps);
    all.merge(branchRef, stamp, Math::max);
    List<Map.Entry<String, Long>> newestFirst =
        all.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList().reversed();
    return IntStream.range(0, all.size())
        .filter(i -> i < BRANCHES_KEPT || newestFirst.get(i).getValue() > stamp - LONG_AGO)
        .mapToObj(i -> PREFIX + newestFirst.get(i).getKey() + ":" + newestFirst.get(i).getValue())
        .collect(Collectors.joining(","));
  }
}
