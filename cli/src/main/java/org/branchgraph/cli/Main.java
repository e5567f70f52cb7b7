package org.branchgraph.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point. Each subcommand is a class of its own. */
@Command(
    name = "branchgraph",
    description = "A distributed graph store with branches.",
    version = "branchgraph 0.1.0",
    mixinStandardHelpOptions = true,
    usageHelpAutoWidth = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      // Running a cluster.
      UpCommand.class,
      DownCommand.class,
      StatusCommand.class,
      NodeCommand.class,
      CertsCommand.class,
      RetireCommand.class,
      TokenCommand.class,
      CommandLine.HelpCommand.class,
      // Working with graphs.
      BranchCommand.class,
      TagCommand.class,
      ImportCommand.class,
      ExportCommand.class,
      GetCommand.class,
      PutCommand.class,
      LinkCommand.class,
      TraverseCommand.class,
      HistoryCommand.class,
      DiffCommand.class,
      MergeCommand.class,
      DigestCommand.class,

      // Keeping and copying them.
      GcCommand.class,
      CheckCommand.class,
      SyncCommand.class,
      BackupCommand.class,
      RestoreCommand.class,

      // Measuring and testing.
      DemoCommand.class,
      BenchCommand.class,
      ProbeCommand.class,
      TortureCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    var out = new PrintWriter(System.out, true, UTF_8);
    var err = new PrintWriter(System.err, true, UTF_8);
    System.exit(run(out, err, args));
  }

  /** Runs one command and returns its exit code: 0, 1 for a failure, or 2 for bad usage. */
  public static int run(PrintWriter out, PrintWriter err, String... args) {
    var errors = new Errors(args);
    int code =
        new CommandLine(new Main())
            .setOut(out)
            .setErr(err)
            // An id may begin with '@', and so may a stamp.
            .setExpandAtFiles(false)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(Duration.class, Durations::parse)
            .setParameterExceptionHandler(errors)
            .setExecutionExceptionHandler(errors)
            .execute(args);
    out.flush();
    err.flush();
    return code;
  }
}
