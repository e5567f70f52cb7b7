package org.branchgraph.cli.rigs;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.branchgraph.bench.Scratch;
import org.branchgraph.cli.Main;
import org.branchgraph.cli.common.UsageException;
import org.branchgraph.cli.print.Output;
import org.branchgraph.client.Database;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.torture.Scenario;
import org.branchgraph.torture.Stage;
import org.branchgraph.torture.check.Event;
import org.branchgraph.torture.check.History;
import org.branchgraph.torture.check.Promise;
import org.branchgraph.torture.check.Verdict;
import org.branchgraph.torture.check.Violation;
import org.branchgraph.torture.fault.FaultKind;
import org.branchgraph.torture.work.Recorder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "torture",
    description =
        "Inject faults under load, record what clients see, and judge it against the promises.")
public final class TortureCommand implements Callable<Integer> {
  private record Report(
      boolean passed,
      long seed,
      List<String> violations,
      Map<String, Cases> promises,
      Map<String, Long> counts,
      long weakLagMsMax) {}

  private record Cases(long judged, long broken) {}

  @Mixin private Output output;

  @Parameters(
      arity = "0..1",
      paramLabel = "SCENARIO",
      description = "One of ${COMPLETION-CANDIDATES}. Default: mixed.")
  private Scenario scenario = Scenario.MIXED;

  @Option(names = "--seconds", description = "How long clients run at least. Default: 120.")
  private int seconds = 120;

  @Option(
      names = "--scale",
      description = "The share of its full size that a scenario has. Default: 1.")
  private double scale = 1;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "Some of ${COMPLETION-CANDIDATES}. Default: all.")
  private @Nullable List<FaultKind> faults;

  @Option(
      names = "--seed",
      description = "For the choice of faults and operations. Default: random.")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(names = "--nodes", description = "The size of the fresh local cluster. Default: 3.")
  private int nodes = 3;

  @Option(names = "--port", description = "Its first port. Default: a free one.")
  private int port;

  @Option(
      names = "--no-partner",
      description = "Leave sync out of the mixed and promises scenarios.")
  private boolean noPartner;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Use this running cluster, and inject no faults.")
  private @Nullable Path config;

  @Option(
      names = "--partner",
      paramLabel = "FILE",
      description = "With --config: the cluster to sync to.")
  private @Nullable Path partner;

  @Option(
      names = "--disconnected",
      description =
          "With --config: the faults include partitions or lost majorities, so lag is not judged.")
  private boolean disconnected;

  @Option(
      names = "--shared",
      description = "With --config: others use it, so skip restores and `check`.")
  private boolean shared;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Also write the history, as JSON Lines.")
  private @Nullable Path historyFile;

  @Override
  public Integer call() throws IOException {
    refuseContradictions();
    output.progress("Scenario " + scenario + ", seed " + seed);
    var recorder = new Recorder();
    if (disconnected) {
      recorder
          .history()
          .add(new Event.Fault("faults from outside", System.nanoTime(), Long.MAX_VALUE, true));
    }
    Verdict verdict;
    try (var scratch = new Scratch(port)) {
      List<Stage.Side> sides = connect(scratch);
      try {
        var stage =
            new Stage(
                sides.getFirst(),
                sides.size() > 1 ? sides.getLast() : null,
                Objects.requireNonNullElse(faults, List.of(FaultKind.values())),
                Duration.ofSeconds(seconds),
                scale,
                seed,
                disconnected,
                shared,
                TortureCommand::runCommand,
                output::progress);
        verdict =
            Trouble.keepingLogs(
                scratch, output, () -> scenario.run(stage, recorder), Verdict::passed);
      } finally {
        sides.forEach(side -> side.database().close());
      }
    }
    if (historyFile != null) {
      write(recorder.history(), historyFile);
    }
    report(verdict);
    return verdict.passed() ? 0 : 1;
  }

  private void refuseContradictions() {
    if (seconds < 1 || !(scale > 0 && scale <= 1) || nodes < 3) {
      throw new UsageException(
          "give --seconds of at least 1, a --scale above 0 and up to 1, and at least 3 --nodes");
    }
    if (config == null && (partner != null || disconnected || shared)) {
      throw new UsageException(
          "--partner, --disconnected and --shared are for a running cluster; pass --config");
    }
    if (config != null && faults != null) {
      throw new UsageException(
          "faults are injected only into a fresh cluster; leave out --config or --faults");
    }
    if (scenario == Scenario.SYNC && (noPartner || (config != null && partner == null))) {
      throw new UsageException("the sync scenario needs a partner cluster");
    }
  }

  private List<Stage.Side> connect(Scratch scratch) {
    if (config != null) {
      return Stream.of(config, partner)
          .filter(Objects::nonNull)
          .map(file -> new Stage.Side(Database.connect(Objects.requireNonNull(file)), file, null))
          .toList();
    }
    ClusterSpec spec = ClusterSpec.defaults().withRetention(Stage.RETENTION);
    List<ClusterSpec> specs =
        new ArrayList<>(List.of(spec.withNodes(nodes).withOwnAddresses(true)));
    if (scenario.usesPartner() && !noPartner) {
      specs.add(spec);
    }
    return scratch.start(specs).stream()
        .map(local -> new Stage.Side(local.connect(), local.clientConfig(), local))
        .toList();
  }

  private static long runCommand(List<String> arguments) {
    var out = new StringWriter();
    var err = new StringWriter();
    String[] all = Stream.concat(arguments.stream(), Stream.of("--json")).toArray(String[]::new);
    if (Main.run(new PrintWriter(out), new PrintWriter(err), all) != 0) {
      throw new IllegalStateException(arguments + " failed: " + err + out);
    }
    try {
      return new ObjectMapper().readTree(out.toString()).path("stamp").asLong();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void report(Verdict verdict) {
    Map<String, Long> counts = new LinkedHashMap<>();
    verdict
        .counts()
        .forEach((kind, count) -> counts.put(kind.name().toLowerCase(Locale.ROOT), count));
    List<String> violations = verdict.violations().stream().map(Violation::toString).toList();
    var text = new StringBuilder();
    Map<String, Cases> promises = new LinkedHashMap<>();
    for (Promise promise : Promise.values()) {
      long judged = verdict.judged().getOrDefault(promise, 0L);
      long broken = verdict.broken().getOrDefault(promise, 0L);
      promises.put(promise.toString(), new Cases(judged, broken));
      String result = judged == 0 ? "not tested" : broken == 0 ? "held" : broken + " broken";
      text.append(
          "%-2s %-18s %8s judged  %-12s %s%n"
              .formatted(promise.guarantee(), promise, judged, result, promise.statement()));
    }
    text.append('\n');
    counts.forEach((kind, count) -> text.append("%-18s %s%n".formatted(kind, count)));
    text.append("%-18s %s%n".formatted("weak_lag_ms_max", verdict.lagMax().toMillis()));
    violations.forEach(violation -> text.append("BROKEN ").append(violation).append('\n'));
    text.append(verdict.passed() ? "No promise was broken." : "Failed, with seed " + seed + ".");
    output.result(
        new Report(
            verdict.passed(), seed, violations, promises, counts, verdict.lagMax().toMillis()),
        text.toString());
  }

  private static void write(History history, Path file) throws IOException {
    var json = new ObjectMapper();
    try (BufferedWriter out = Files.newBufferedWriter(file)) {
      for (Event event : history.all(Event.class).toList()) {
        out.write(json.writeValueAsString(Map.of(event.getClass().getSimpleName(), event)));
        out.newLine();
      }
    }
  }
}
