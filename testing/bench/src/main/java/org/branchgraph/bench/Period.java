package org.branchgraph.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** A part of the measured time that has one disturbance, and figures of its own. */
public record Period(Disturbance disturbance, int seconds) {
  /** A period begins and ends with so long without its fault, so that none spills into the next. */
  static final int QUIET_SECONDS = 1;

  /** How long the cluster gets to deal with a disturbance before its settled figures begin. */
  static final int SETTLING_SECONDS = 2;

  private static final int SECONDS_MIN = 2 * QUIET_SECONDS + SETTLING_SECONDS + 1;
  private static final int OVERLOAD_FACTOR = 3;

  /** docs/reference/benchmark.md says what each does. */
  public enum Disturbance {
    NONE(20),
    STALLS(43),
    LIMP(20),
    SLOW_DISK(20),
    PACKET_LOSS(20),
    FREEZE(16),
    KILL(16),
    RESTART(16),
    POWER_CUT(30),
    COLD_START(40),
    OVERLOAD(20),
    SWEEP(60);

    private final int defaultSeconds;

    Disturbance(int defaultSeconds) {
      this.defaultSeconds = defaultSeconds;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** Reads {@code limp} or {@code limp=30}. */
  public static Period parse(String text) {
    String[] parts = text.split("=", 2);
    Optional<Disturbance> named =
        Arrays.stream(Disturbance.values())
            .filter(kind -> kind.toString().equals(parts[0].strip()))
            .findFirst();
    checkArgument(
        named.isPresent(),
        "there is no disturbance '%s'; there are %s",
        parts[0],
        Arrays.toString(Disturbance.values()));
    Integer seconds =
        parts.length == 1 ? (Integer) named.get().defaultSeconds : Ints.tryParse(parts[1].strip());
    if (seconds == null || seconds < SECONDS_MIN) {
      throw new IllegalArgumentException(
          "a period lasts a whole number of seconds from %s on, not %s"
              .formatted(SECONDS_MIN, text));
    }
    return new Period(named.get(), seconds);
  }

  /** Whether it needs the nodes' processes, and not only a client. */
  public boolean strikesNodes() {
    return switch (disturbance) {
      case NONE, OVERLOAD, SWEEP -> false;
      default -> true;
    };
  }

  public boolean sweeps() {
    return disturbance == Disturbance.SWEEP;
  }

  public void requireFits(Workload workload) {
    checkArgument(
        workload.killNodeAtSecond() == null, "give kill_node_at_second or --disturb, not both");
    checkArgument(
        disturbance != Disturbance.OVERLOAD || (workload.clients() == null && !workload.paced()),
        "overload needs an offered load, without clients or paced");
  }

  /** By how much the offered load is multiplied, so long after the first period began. */
  static int loadFactor(List<Period> periods, long nanos) {
    long left = nanos;
    for (Period period : periods) {
      long length = TimeUnit.SECONDS.toNanos(period.seconds);
      if (left >= 0 && left < length && period.disturbance == Disturbance.OVERLOAD) {
        return OVERLOAD_FACTOR;
      }
      left -= length;
    }
    return 1;
  }
}
