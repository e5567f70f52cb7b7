package org.branchgraph.torture;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.branchgraph.client.Database;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.torture.check.History;
import org.branchgraph.torture.fault.FaultKind;
import org.branchgraph.torture.fault.Nemesis;
import org.branchgraph.torture.work.CommandLine;
import org.jspecify.annotations.Nullable;

/**
 * What a scenario runs on.
 *
 * @param source the cluster under test
 * @param partner the cluster that it syncs to, if there is one
 * @param duration how long the timed scenarios run
 * @param scale from 0 to 1, the share of their full size that the sized scenarios have
 * @param disconnected whether faults from outside may cut any node off at any time
 * @param shared whether the cluster has other work and data, which must not be read whole
 */
public record Stage(
    Side source,
    @Nullable Side partner,
    List<FaultKind> faults,
    Duration duration,
    double scale,
    long seed,
    boolean disconnected,
    boolean shared,
    CommandLine commands,
    Consumer<String> progress) {
  /** Long enough for a sweep to be raced, and short enough that there are many. */
  public static final String RETENTION = "5s";

  /**
   * @param config its client.json
   * @param local its processes, unless faults come from outside
   */
  public record Side(Database database, Path config, @Nullable LocalCluster local) {
    Optional<Nemesis> nemesis(History history, SplittableRandom random, Consumer<String> progress) {
      return Optional.ofNullable(local)
          .map(nodes -> new Nemesis(nodes, database, history, random, progress));
    }
  }

  int scaled(int full, int least) {
    return Math.max(least, (int) (full * scale));
  }
}
