package org.branchgraph.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.branchgraph.api.CollectionStatus;
import org.branchgraph.api.CollectorGrpc;
import org.branchgraph.api.GetCollectionRequest;
import org.branchgraph.api.Pass;
import org.branchgraph.api.RunPassRequest;
import org.branchgraph.client.Database;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code gc} commands. */
@Command(
    name = "gc",
    description = "Collect the entities that nothing reaches.",
    subcommands = {GcCommand.Run.class, GcCommand.Status.class})
final class GcCommand {
  record Garbage(String branch, String id) {}

  record Report(
      long collected,
      long deferred,
      double seconds,
      long rescued,
      long links,
      double markSeconds,
      int workers,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Garbage> garbage) {

    static Report of(Pass pass) {
      List<Garbage> garbage =
          pass.getGarbageList().stream()
              .map(entity -> new Garbage(entity.getBranch(), entity.getId()))
              .toList();
      return new Report(
          pass.getCollected(),
          pass.getDeferred(),
          pass.getSeconds(),
          pass.getRescued(),
          pass.getLinks(),
          pass.getMarkSeconds(),
          pass.getWorkers(),
          pass.getDryRun() ? garbage : null);
    }
  }

  @Command(name = "run", description = "Run one pass now, and wait for it.")
  static final class Run implements Callable<Integer> {
    @Mixin private Output output;
    @Mixin private ClientOptions client;

    @Option(names = "--dry-run", description = "List what would go, and change nothing.")
    private boolean dryRun;

    @Override
    public Integer call() throws IOException {
      Pass pass;
      try (Database db = client.connect()) {
        pass = await(db);
      }
      if (!pass.getProblem().isEmpty()) {
        throw new Failure(
            "the pass removed %,d entities, but did not finish: %s"
                .formatted(dryRun ? 0 : pass.getCollected(), pass.getProblem()));
      }
      output.result(Report.of(pass), dryRun ? listing(pass) : summary(pass));
      return 0;
    }

    private Pass await(Database db) {
      RunPassRequest.Builder request =
          RunPassRequest.newBuilder().setRequestId(new SecureRandom().nextLong()).setDryRun(dryRun);
      String shown = "";
      while (true) {
        Pass pass = db.call(CollectorGrpc.getRunPassMethod(), request.build());
        if (pass.getPhase() == Pass.Phase.DONE) {
          return pass;
        }
        request.setNode(pass.getNode());
        if (!progress(pass).equals(shown)) {
          shown = progress(pass);
          output.progress(shown);
        }
      }
    }
  }

  @Command(name = "status", description = "Show the running pass and the last one.")
  static final class Status implements Callable<Integer> {
    @Mixin private Output output;
    @Mixin private ClientOptions client;

    record Passes(@Nullable Report running, @Nullable Report last, String problem) {}

    @Override
    public Integer call() throws IOException {
      CollectionStatus status;
      try (Database db = client.connect()) {
        status =
            db.call(
                CollectorGrpc.getGetCollectionMethod(), GetCollectionRequest.getDefaultInstance());
      }
      String problem = status.getLast().getProblem();
      output.result(
          new Passes(
              status.hasRunning() ? Report.of(status.getRunning()) : null,
              status.hasLast() ? Report.of(status.getLast()) : null,
              problem),
          "Now: %s\nLast pass: %s\n%s"
              .formatted(
                  status.hasRunning() ? progress(status.getRunning()) : "no pass is running",
                  status.hasLast() ? summary(status.getLast()) : "none yet",
                  problem.isEmpty() ? "" : "It did not finish: " + problem));
      return 0;
    }
  }

  private static String progress(Pass pass) {
    return switch (pass.getPhase()) {
      case QUEUED -> "waiting for the running pass to end";
      case SCANNING -> "scanning: %,d links".formatted(pass.getLinks());
      case MARKING -> "marking %,d links".formatted(pass.getLinks());
      case SWEEPING ->
          "sweeping: %,d of %,d branches, %,d entities"
              .formatted(pass.getBranchesSwept(), pass.getBranches(), pass.getCollected());
      case PRUNING, DONE, UNRECOGNIZED -> "finishing";
    };
  }

  private static String summary(Pass pass) {
    String deferred =
        pass.getDeferred() == 0
            ? ""
            : " %,d more wait for an open transaction, or for a node that is down."
                .formatted(pass.getDeferred());
    return String.format(
        Locale.ROOT,
        "Collected %s in %.1f s, over %s.%s",
        Words.entities(pass.getCollected()),
        pass.getSeconds(),
        Words.count(pass.getLinks(), "link"),
        deferred);
  }

  private static String listing(Pass pass) {
    StringBuilder text = new StringBuilder();
    pass.getGarbageList()
        .forEach(entity -> text.append(entity.getBranch() + "\t" + entity.getId() + "\n"));
    String cut =
        pass.getGarbageCount() < pass.getCollected()
            ? "; the first %,d are listed".formatted(pass.getGarbageCount())
            : "";
    return text + Words.entities(pass.getCollected()) + " would be collected" + cut + ".";
  }
}
