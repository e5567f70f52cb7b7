package org.branchgraph.cli.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.branchgraph.api.CollectionStatus;
import org.branchgraph.api.CollectorGrpc;
import org.branchgraph.api.GarbageEntity;
import org.branchgraph.api.GetCollectionRequest;
import org.branchgraph.api.Pass;
import org.branchgraph.api.Removal;
import org.branchgraph.api.RunPassRequest;
import org.branchgraph.cli.common.ClientOptions;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.print.Output;
import org.branchgraph.cli.print.Printable;
import org.branchgraph.cli.print.Words;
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
public final class GcCommand {
  private static final int IDS_SHOWN = 5;

  record Garbage(String branch, String id) {
    static List<Garbage> of(List<GarbageEntity> entities) {
      return entities.stream().map(each -> new Garbage(each.getBranch(), each.getId())).toList();
    }
  }

  record Removed(String branch, long entities, long stampBefore, List<String> ids) {
    static Removed of(Removal removal) {
      return new Removed(
          removal.getBranch(),
          removal.getEntities(),
          removal.getStampBefore(),
          removal.getIdsList());
    }
  }

  record RecentPass(String started, long collected, List<Removed> removed) {
    static RecentPass of(Pass pass) {
      return new RecentPass(
          GcCommand.started(pass),
          pass.getCollected(),
          pass.getRemovalsList().stream().map(Removed::of).toList());
    }
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Report(
      long collected,
      long deferred,
      double seconds,
      long rescued,
      long links,
      double markSeconds,
      int workers,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> markingNodes,
      Map<String, Double> stepSeconds,
      @Nullable List<Garbage> garbage,
      @Nullable Long notYetDue,
      @Nullable List<Garbage> unreachable) {

    static Report of(Pass pass) {
      Map<String, Double> steps = new LinkedHashMap<>();
      pass.getStepsList().forEach(step -> steps.put(step.getName(), step.getSeconds()));
      return new Report(
          pass.getCollected(),
          pass.getDeferred(),
          pass.getSeconds(),
          pass.getRescued(),
          pass.getLinks(),
          pass.getMarkSeconds(),
          pass.getWorkers(),
          pass.getMarkingNodesList(),
          steps,
          pass.getDryRun() ? Garbage.of(pass.getGarbageList()) : null,
          pass.getDryRun() ? pass.getNotYetDue() : null,
          pass.getDryRun() ? Garbage.of(pass.getUnreachableList()) : null);
    }
  }

  @Command(name = "run", description = "Run one pass now, and wait for it.")
  static final class Run implements Callable<Integer> {
    @Mixin private Output output;
    @Mixin private ClientOptions client;

    @Option(
        names = "--dry-run",
        description = "List what would go, now or later, and change nothing.")
    private boolean dryRun;

    @Override
    public Integer call() throws IOException {
      Pass pass;
      try (Database db = client.connect()) {
        pass = await(db);
      }
      if (!pass.getProblem().isEmpty()) {
        throw new Failure(
            String.format(
                Locale.ROOT,
                "the pass removed %,d entities, but did not finish: %s",
                dryRun ? 0 : pass.getCollected(),
                pass.getProblem()));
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

  @Command(name = "status", description = "Show the passes, and what recent ones removed.")
  static final class Status implements Callable<Integer> {
    @Mixin private Output output;
    @Mixin private ClientOptions client;

    record Passes(
        @Nullable Report running, @Nullable Report last, String problem, List<RecentPass> recent) {}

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
              problem,
              status.getRecentList().stream().map(RecentPass::of).toList()),
          "Now: %s\nLast pass: %s\n%s%s"
              .formatted(
                  status.hasRunning() ? progress(status.getRunning()) : "no pass is running",
                  status.hasLast() ? summary(status.getLast()) : "none yet",
                  problem.isEmpty() ? "" : "It did not finish: " + problem + "\n",
                  history(status.getRecentList())));
      return 0;
    }
  }

  private static String progress(Pass pass) {
    return switch (pass.getPhase()) {
      case QUEUED -> "waiting for the running pass to end";
      case SCANNING -> String.format(Locale.ROOT, "scanning: %,d links", pass.getLinks());
      case MARKING -> String.format(Locale.ROOT, "marking %,d links", pass.getLinks());
      case SWEEPING ->
          String.format(
              Locale.ROOT,
              "sweeping: %,d of %,d branches, %,d entities",
              pass.getBranchesSwept(),
              pass.getBranches(),
              pass.getCollected());
      case PRUNING, DONE, UNRECOGNIZED -> "finishing";
    };
  }

  private static String summary(Pass pass) {
    String deferred =
        pass.getDeferred() == 0
            ? ""
            : String.format(
                Locale.ROOT,
                " %,d more wait for an open transaction, or for a node that is down.",
                pass.getDeferred());
    return String.format(
        Locale.ROOT,
        "Collected %s in %.1f s, %s.%s",
        Words.entities(pass.getCollected()),
        pass.getSeconds(),
        pass.getWorkers() == 0
            ? "since an earlier pass showed that none is due"
            : "over " + Words.count(pass.getLinks(), "link"),
        deferred);
  }

  private static String listing(Pass pass) {
    String due = listing(pass.getGarbageList(), pass.getCollected(), "", "would be collected");
    return pass.getNotYetDue() == 0
        ? due
        : due
            + listing(
                pass.getUnreachableList(),
                pass.getNotYetDue(),
                "\tnot yet due",
                "will follow unless linked again or kept");
  }

  private static String listing(List<GarbageEntity> listed, long count, String note, String fate) {
    StringBuilder text = new StringBuilder();
    listed.forEach(
        entity ->
            text.append(entity.getBranch() + "\t" + Printable.line(entity.getId()) + note + "\n"));
    String cut =
        listed.size() < count
            ? String.format(Locale.ROOT, "; the first %,d are listed", listed.size())
            : "";
    return text + Words.entities(count) + " " + fate + cut + ".\n";
  }

  private static String history(List<Pass> recent) {
    StringBuilder text = new StringBuilder(recent.isEmpty() ? "" : "Recently removed:\n");
    for (Pass pass : recent) {
      text.append("  %s  %s\n".formatted(started(pass), Words.entities(pass.getCollected())));
      for (Removal removal : pass.getRemovalsList()) {
        List<String> ids = removal.getIdsList().stream().limit(IDS_SHOWN).toList();
        text.append(
            String.format(
                Locale.ROOT,
                "    %,d from %s@%s: %s%s\n",
                removal.getEntities(),
                removal.getBranch(),
                removal.getStampBefore(),
                String.join(" ", ids),
                ids.size() < removal.getEntities() ? " ..." : ""));
      }
    }
    return text.toString();
  }

  private static String started(Pass pass) {
    return Instant.ofEpochMilli(pass.getStartedUnixMillis()).toString();
  }
}
