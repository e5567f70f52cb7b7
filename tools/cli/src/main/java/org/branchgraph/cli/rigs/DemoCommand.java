package org.branchgraph.cli.rigs;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.branchgraph.bench.Bench;
import org.branchgraph.bench.Result;
import org.branchgraph.bench.Scratch;
import org.branchgraph.bench.Tasks;
import org.branchgraph.bench.Venue;
import org.branchgraph.bench.Workload;
import org.branchgraph.bench.WorkloadFile;
import org.branchgraph.cli.print.Output;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description =
        "Run a whole night in small on two local clusters: load, fork, edit, collect, sync, verify.")
public final class DemoCommand implements Callable<Integer> {
  /** The run is over before an optimizing compiler would pay for itself. */
  private static final List<String> SHORT_LIVED =
      List.of("-XX:TieredStopAtLevel=1", "-Xmx512m", "-Xms64m");

  @Mixin private Output output;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The first port to use. Default: a free one.")
  private int port;

  private final long start = System.nanoTime();

  @Override
  public Integer call() throws IOException {
    Workload workload = workload();
    Result result;
    try (var scratch = new Scratch(port)) {
      say("Starting two clusters of three nodes: the lab's, and its partner's");
      ClusterSpec spec = ClusterSpec.defaults().withJvmOptions(SHORT_LIVED);
      List<LocalCluster> clusters =
          scratch.start(List.of(spec.withRetention(Venue.RETENTION), spec));
      Venue venue = Venue.of(clusters.getFirst(), clusters.getLast());
      result =
          Trouble.keepingLogs(
              scratch,
              output,
              () -> Bench.run(workload, venue, this::say),
              r -> r.problems().isEmpty());
      say("Stopping both clusters and deleting their folders");
    }
    output.result(result.figures(), summary(workload, result));
    return result.problems().isEmpty() ? 0 : 1;
  }

  private static Workload workload() throws IOException {
    try (InputStream in = DemoCommand.class.getResourceAsStream("demo.json")) {
      return WorkloadFile.parse(new String(in.readAllBytes(), StandardCharsets.UTF_8), Map.of());
    }
  }

  private void say(String step) {
    output.progress(String.format(Locale.ROOT, "%5.1f s  %s", Tasks.secondsSince(start), step));
  }

  private static String summary(Workload workload, Result result) {
    if (!result.problems().isEmpty()) {
      return "\nThe demo failed its checks:\n  " + String.join("\n  ", result.problems());
    }
    return String.format(
        Locale.ROOT,
        """

        Loaded     a river basin of %,d entities
        Forked     %d scenarios, half of them from other scenarios
        Edited     them at %,d weak and strong commits a second
        Killed     %s on the way; no branch waited longer than %,d ms for a commit
        Collected  the unreachable entities, in passes that ran beside the edits
        Read back  %,d sampled edits and %,d amounts that transactions had moved: all right
        Synced     %,d changed records to the partner
        Compared   %d branches with their mirrors: the digests match

        Next: `./branchgraph up --dir data/basin` starts a cluster that stays.
        """,
        workload.graph().entities(),
        workload.branches().count(),
        result.count("commits_per_second"),
        result.figures().get("killed_node"),
        result.count("longest_commit_gap_ms"),
        result.count("edits_read_back"),
        result.count("amounts_checked"),
        result.count("sync_records"),
        result.count("digests_compared"));
  }
}
