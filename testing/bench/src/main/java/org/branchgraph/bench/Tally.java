package org.branchgraph.bench;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** What happened in one period. May be shared between threads, and merged across processes. */
final class Tally {
  static final long LATENCY_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  static final List<Kind> LIMITED = List.of(Kind.WEAK_EDIT, Kind.WEAK_READ, Kind.STRONG);

  private static final long LAG_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final double REFUSED_SHARE_LIMIT = 1e-4;
  private static final long LATENCY_MAX_MICROS = TimeUnit.HOURS.toMicros(1);
  private static final long SLICE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int SLICES_MAX = 120;
  private static final int DIGITS = 2;

  enum Kind {
    WEAK_EDIT,
    WEAK_READ,
    STRONG,
    UPSTREAM,
    FORK
  }

  enum Sum {
    COMMITS,
    READS,
    ANSWERED,
    REFUSED,
    STRONG_ATTEMPTS,
    STRONG_RETRIES,
    LINKS_READ,
    LINK_READS,
    REMOTE_READS,
    PACKETS,
    CLIENT_CPU_NANOS,
    CUT_SHORT,
    PACED_SCENARIOS,
    SCENARIOS_ON_PACE
  }

  enum Max {
    LAG_NANOS,
    COMMIT_GAP_NANOS,
    BEHIND_PACE_NANOS,
    PROBE_PAUSE_NANOS,
    PROBE_SYNC_NANOS,
    STOLEN_NANOS
  }

  private final long from;
  private final long to;
  private final Histogram[] micros = new Histogram[Kind.values().length];
  private final AtomicLongArray slow = new AtomicLongArray(Kind.values().length);
  private final LongAdder[] sums = new LongAdder[Sum.values().length];
  private final LongAccumulator[] maxima = new LongAccumulator[Max.values().length];
  private final List<Tally> slices;
  private volatile String refusal = "";

  /** The period runs between two readings of {@link System#nanoTime}. */
  Tally(long from, long to) {
    this(from, to, Math.max(SLICE_NANOS, Math.ceilDiv(to - from, SLICES_MAX)));
  }

  Tally(long from, long to, long sliceNanos) {
    this(from, to, sliceUp(from, to, sliceNanos));
  }

  private Tally(long from, long to, List<Tally> slices) {
    this.slices = slices;
    this.from = from;
    this.to = to;
    Arrays.setAll(micros, i -> new AtomicHistogram(LATENCY_MAX_MICROS, DIGITS));
    Arrays.setAll(sums, i -> new LongAdder());
    Arrays.setAll(maxima, i -> new LongAccumulator(Math::max, 0));
  }

  private static List<Tally> sliceUp(long from, long to, long width) {
    return LongStream.iterate(from, start -> start < to, start -> start + width)
        .mapToObj(start -> new Tally(start, Math.min(to, start + width), List.of()))
        .toList();
  }

  /** The same period in short pieces, which show what a fault did and when. */
  List<Tally> slices() {
    return slices;
  }

  /** The slices from the first up to the end, which is not among them, as one period. */
  Tally span(int first, int end) {
    List<Tally> pieces = slices.subList(first, end);
    var all = new Tally(pieces.getFirst().from, pieces.getLast().to, pieces);
    all.refusal = refusal;
    pieces.forEach(all::addCounts);
    return all;
  }

  void addCounts(Tally other) {
    addEncoded(ByteBuffer.wrap(other.encode().toByteArray()));
  }

  private @Nullable Tally sliceAt(long nanos) {
    return slices.isEmpty() || !covers(nanos)
        ? null
        : slices.get((int) ((nanos - from) / (slices.getFirst().to - from)));
  }

  /** Applies to this period and to its slice at that time, if it covers that time. */
  private void at(long nanos, Consumer<Tally> count) {
    if (covers(nanos)) {
      count.accept(this);
      Tally slice = sliceAt(nanos);
      if (slice != null) {
        count.accept(slice);
      }
    }
  }

  long from() {
    return from;
  }

  long to() {
    return to;
  }

  double seconds() {
    return (to - from) / 1e9;
  }

  boolean covers(long nanos) {
    return nanos >= from && nanos < to;
  }

  /** Latency belongs to the period in which the work was due, throughput to that of its end. */
  void answered(Kind kind, long due, long now) {
    at(due, tally -> tally.countAnswer(kind, now - due));
    if (kind != Kind.FORK) {
      Sum sum = kind == Kind.WEAK_EDIT || kind == Kind.STRONG ? Sum.COMMITS : Sum.READS;
      at(now, tally -> tally.add(sum, 1));
    }
  }

  private void countAnswer(Kind kind, long nanos) {
    time(kind, nanos);
    add(Sum.ANSWERED, 1);
    if (nanos > LATENCY_LIMIT_NANOS) {
      slow.incrementAndGet(kind.ordinal());
    }
  }

  void time(Kind kind, long nanos) {
    micros[kind.ordinal()].recordValue(Math.clamp(nanos / 1_000, 0, LATENCY_MAX_MICROS));
  }

  void refused(long due, String reason) {
    if (covers(due)) {
      at(due, tally -> tally.add(Sum.REFUSED, 1));
      refusal = reason;
    }
  }

  void add(Sum sum, long amount) {
    sums[sum.ordinal()].add(amount);
  }

  /** Counts only if the period covers the time. */
  void raise(Max max, long nanos, long value) {
    at(nanos, tally -> tally.maxima[max.ordinal()].accumulate(value));
  }

  long get(Sum sum) {
    return sums[sum.ordinal()].sum();
  }

  long get(Max max) {
    return maxima[max.ordinal()].get();
  }

  double perSecond(Sum sum) {
    return get(sum) / seconds();
  }

  long count(Kind kind) {
    return micros[kind.ordinal()].getTotalCount();
  }

  double millis(Kind kind, double percentile) {
    return micros[kind.ordinal()].getValueAtPercentile(percentile) / 1e3;
  }

  /** How many took each whole number of milliseconds, rounded up to two digits. */
  Map<Long, Long> histogram(Kind kind) {
    var twoDigits = new MathContext(DIGITS, RoundingMode.CEILING);
    Histogram histogram = micros[kind.ordinal()];
    Map<Long, Long> counts = new TreeMap<>();
    for (var bucket : histogram.recordedValues()) {
      long millis =
          Math.ceilDiv(histogram.medianEquivalentValue(bucket.getValueIteratedTo()), 1_000);
      counts.merge(
          new BigDecimal(millis, twoDigits).longValue(),
          bucket.getCountAtValueIteratedTo(),
          Long::sum);
    }
    return counts;
  }

  /** Whether the period can no longer meet the limits, given how many operations it will have. */
  boolean isLost(ToDoubleFunction<Kind> expected) {
    double all = LIMITED.stream().mapToDouble(expected).sum();
    return get(Sum.REFUSED) > 2 * REFUSED_SHARE_LIMIT * all + 10
        || LIMITED.stream()
            .anyMatch(kind -> slow.get(kind.ordinal()) > 0.011 * expected.applyAsDouble(kind) + 10);
  }

  /** Whether a hundredth of the work was refused, or most of one kind was beyond the limit. */
  boolean isOverloaded() {
    return get(Sum.REFUSED) * 100 > get(Sum.ANSWERED)
        || LIMITED.stream().anyMatch(kind -> millis(kind, 50) * 1e6 > LATENCY_LIMIT_NANOS);
  }

  boolean isOverLimit(Kind kind) {
    return slow.get(kind.ordinal()) * 100 > count(kind);
  }

  /** The limits that the period missed, in words. */
  List<String> misses() {
    List<String> misses = new ArrayList<>();
    for (Kind kind : LIMITED) {
      if (isOverLimit(kind)) {
        misses.add(String.format(Locale.ROOT, "%s p99 %.0f ms", nameOf(kind), millis(kind, 99)));
      }
    }
    if (get(Max.LAG_NANOS) > LAG_LIMIT_NANOS) {
      misses.add(String.format(Locale.ROOT, "lag %.1f s", get(Max.LAG_NANOS) / 1e9));
    }
    long refused = get(Sum.REFUSED);
    if (refused > 0 && refused >= REFUSED_SHARE_LIMIT * (refused + get(Sum.ANSWERED))) {
      misses.add(refused + " refused (" + refusal + ")");
    }
    long behind = get(Sum.PACED_SCENARIOS) - get(Sum.SCENARIOS_ON_PACE);
    if (behind * 100 > get(Sum.PACED_SCENARIOS)) {
      misses.add(behind + " of " + get(Sum.PACED_SCENARIOS) + " scenarios fell behind");
    }
    if (misses.isEmpty() && get(Sum.CUT_SHORT) > 0) {
      misses.add("a generator process gave up");
    }
    return misses;
  }

  static String nameOf(Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  /** The sum of this period over all processes. Only the first gets that of the slices. */
  Tally merged(Team team) {
    var all = new Tally(from, to, slices.getFirst().to - from);
    all.refusal = refusal;
    List<ByteString> messages = new ArrayList<>(Collections.nCopies(team.size(), encode()));
    messages.set(0, slices.stream().map(Tally::encode).reduce(encode(), ByteString::concat));
    for (ByteString encoded : team.exchange("tally", messages)) {
      ByteBuffer buffer = ByteBuffer.wrap(encoded.toByteArray());
      all.addEncoded(buffer);
      if (team.isFirst()) {
        all.slices.forEach(slice -> slice.addEncoded(buffer));
      }
    }
    return all;
  }

  private ByteString encode() {
    int size = Arrays.stream(micros).mapToInt(Histogram::getNeededByteBufferCapacity).sum();
    ByteBuffer buffer = ByteBuffer.allocate(size + 1024);
    Arrays.stream(sums).forEach(sum -> buffer.putLong(sum.sum()));
    Arrays.stream(maxima).forEach(max -> buffer.putLong(max.get()));
    for (int kind = 0; kind < micros.length; kind++) {
      buffer.putLong(slow.get(kind));
      micros[kind].encodeIntoByteBuffer(buffer);
    }
    return ByteString.copyFrom(buffer.flip());
  }

  private void addEncoded(ByteBuffer buffer) {
    Arrays.stream(sums).forEach(sum -> sum.add(buffer.getLong()));
    Arrays.stream(maxima).forEach(max -> max.accumulate(buffer.getLong()));
    for (int kind = 0; kind < micros.length; kind++) {
      slow.addAndGet(kind, buffer.getLong());
      micros[kind].add(Histogram.decodeFromByteBuffer(buffer, 0));
    }
  }
}
