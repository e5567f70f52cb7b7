package org.branchgraph.torture;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.branchgraph.bench.Mirrors;
import org.branchgraph.torture.check.Verdict;
import org.branchgraph.torture.check.Verdict.Evidence;
import org.branchgraph.torture.work.Recorder;

/** The runs that there are. Each records a history, which one checker judges. */
public enum Scenario {
  /** Transactions, forks, collection and sync at once, under every fault. */
  MIXED,
  /** Garbage is revived under back-to-back passes, with cycles of up to 20,000 entities. */
  COLLECTOR,
  /** 5,000 chunks and an owner of a million links travel through 36 crashes. */
  SYNC,
  /** 256 clients link to a hub with 3 million incoming links. */
  HUB;

  /** A call gets its timeout, and some slack for a busy machine. */
  private static final Duration CALL_SLACK = Duration.ofSeconds(2);

  public boolean usesPartner() {
    return this == MIXED || this == SYNC;
  }

  public Verdict run(Stage stage, Recorder recorder) {
    Map<Evidence, Long> least = Map.of();
    try {
      least =
          switch (this) {
            case MIXED -> new UnderFaults(stage, recorder).mixed();
            case COLLECTOR -> new UnderFaults(stage, recorder).collector();
            case SYNC -> new CrashingSync(stage, recorder).run();
            case HUB -> new HubStorm(stage, recorder).run();
          };
      verifyStoredState(stage.source(), stage, recorder);
      if (stage.partner() != null) {
        verifyStoredState(stage.partner(), stage, recorder);
      }
    } catch (RuntimeException e) {
      recorder.surprise("the run could not go on: " + e);
    }
    stage.progress().accept("Judging the history");
    return Verdict.of(recorder.history(), Recorder.TIMEOUT.plus(CALL_SLACK), least);
  }

  private static void verifyStoredState(Stage.Side side, Stage stage, Recorder recorder) {
    stage.progress().accept("Verifying the stored state");
    Mirrors.inspector(side.database())
        .check(List.of("*"))
        .problems()
        .forEach(problem -> recorder.surprise("check found: " + problem));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
