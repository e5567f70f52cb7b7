package org.branchgraph.torture;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.branchgraph.bench.Mirrors;
import org.branchgraph.torture.check.Forgeries;
import org.branchgraph.torture.check.Verdict;
import org.branchgraph.torture.check.Verdict.Demands;
import org.branchgraph.torture.check.Verdict.Evidence;
import org.branchgraph.torture.work.Recorder;

/** The runs that there are. Each records a history, which one checker judges. */
public enum Scenario {
  /** The work of {@link #MIXED} under each fault at least once. Every promise must be tested. */
  PROMISES,
  /** Transactions, forks, merges, restores, collection and sync at once, under every fault. */
  MIXED,
  /** Garbage is revived under back-to-back passes, with cycles of up to 20,000 entities. */
  COLLECTOR,
  /** 5,000 chunks and an owner of a million links travel through 36 crashes. */
  SYNC,
  /** 256 clients link to a hub with 3 million incoming links. */
  HUB;

  public boolean usesPartner() {
    return this == PROMISES || this == MIXED || this == SYNC;
  }

  public Verdict run(Stage stage, Recorder recorder) {
    Demands demands = atLeast(Map.of());
    try {
      demands =
          switch (this) {
            case PROMISES -> new UnderFaults(stage, recorder).promises();
            case MIXED -> atLeast(new UnderFaults(stage, recorder).mixed());
            case COLLECTOR -> atLeast(new UnderFaults(stage, recorder).collector());
            case SYNC -> atLeast(new CrashingSync(stage, recorder).run());
            case HUB -> atLeast(new HubStorm(stage, recorder).run());
          };
      if (!stage.shared()) {
        verifyStoredState(stage.source(), stage, recorder);
      }
      if (stage.partner() != null) {
        verifyStoredState(stage.partner(), stage, recorder);
      }
    } catch (RuntimeException e) {
      recorder.surprise("the run could not go on: " + e);
    }
    stage.progress().accept("Judging the history");
    Verdict verdict = Verdict.of(recorder.history(), demands);
    if (this == PROMISES && verdict.passed()) {
      stage.progress().accept("Doctoring the history, to see that the judge objects");
      return Forgeries.tryOn(recorder.history(), demands);
    }
    return verdict;
  }

  private static Demands atLeast(Map<Evidence, Long> work) {
    return new Demands(Recorder.CALL_MAX, work, Set.of());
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
