package org.branchgraph.core.image;

import com.google.common.primitives.Longs;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** How long the calls to each part of one image have taken, as their callers saw it. */
final class CallTimes {
  private static final int CALLS_MIN = 100;
  private static final int TIMES_THE_USUAL = 2;
  private static final long EXCESS_MICROS_MIN = 4000;

  final long image;
  private final long[] calls;
  private final long[] micros;

  CallTimes(long image, int parts) {
    this.image = image;
    calls = new long[parts];
    micros = new long[parts];
  }

  void add(int part, long moreCalls, long moreMicros) {
    calls[part] += moreCalls;
    micros[part] += moreMicros;
  }

  void addAll(ImageDemand report) {
    for (int part = 0; report.getImage() == image && part < report.getCallsCount(); part++) {
      add(part, report.getCalls(part), report.getMicros(part));
    }
  }

  void reportIn(ImageDemand.Builder report) {
    report.setImage(image).addAllCalls(Longs.asList(calls)).addAllMicros(Longs.asList(micros));
  }

  /** The parts that answer far later than the median one. */
  Set<Integer> laggards() {
    int[] timed =
        IntStream.range(0, calls.length).filter(part -> calls[part] >= CALLS_MIN).toArray();
    long[] means = IntStream.of(timed).mapToLong(this::meanMicros).sorted().toArray();
    long usual = means.length == 0 ? 0 : means[(means.length - 1) / 2];
    return IntStream.of(timed)
        .filter(
            part -> meanMicros(part) > Math.max(TIMES_THE_USUAL * usual, usual + EXCESS_MICROS_MIN))
        .boxed()
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private long meanMicros(int part) {
    return micros[part] / calls[part];
  }
}
