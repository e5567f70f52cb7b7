package org.branchgraph.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.branchgraph.cli.branch.BranchCommand;
import org.branchgraph.cli.branch.RetentionCommand;
import org.branchgraph.cli.branch.RuleCommand;
import org.branchgraph.cli.branch.TagCommand;
import org.branchgraph.cli.cluster.ActivityCommands;
import org.branchgraph.cli.cluster.CertsCommand;
import org.branchgraph.cli.cluster.DownCommand;
import org.branchgraph.cli.cluster.GcCommand;
import org.branchgraph.cli.cluster.NodeCommand;
import org.branchgraph.cli.cluster.ProbeCommand;
import org.branchgraph.cli.cluster.QuotaCommand;
import org.branchgraph.cli.cluster.RetireCommand;
import org.branchgraph.cli.cluster.ReviveCommand;
import org.branchgraph.cli.cluster.StatusCommand;
import org.branchgraph.cli.cluster.TokenCommand;
import org.branchgraph.cli.cluster.UpCommand;
import org.branchgraph.cli.cluster.UpgradeCommand;
import org.branchgraph.cli.common.Durations;
import org.branchgraph.cli.common.Errors;
import org.branchgraph.cli.common.LocalPaths;
import org.branchgraph.cli.graph.CheckCommand;
import org.branchgraph.cli.graph.ExportCommand;
import org.branchgraph.cli.graph.FileCommand;
import org.branchgraph.cli.graph.GetCommand;
import org.branchgraph.cli.graph.ImportCommand;
import org.branchgraph.cli.graph.KeepCommand;
import org.branchgraph.cli.graph.LinkCommand;
import org.branchgraph.cli.graph.PutCommand;
import org.branchgraph.cli.graph.ResolveCommand;
import org.branchgraph.cli.graph.TraverseCommand;
import org.branchgraph.cli.history.DiffCommand;
import org.branchgraph.cli.history.DigestCommand;
import org.branchgraph.cli.history.HistoryCommand;
import org.branchgraph.cli.history.LogCommand;
import org.branchgraph.cli.history.MergeCommand;
import org.branchgraph.cli.history.RebaseCommand;
import org.branchgraph.cli.history.ReplayCommand;
import org.branchgraph.cli.history.ShowCommand;
import org.branchgraph.cli.query.QueryCommand;
import org.branchgraph.cli.query.ShellCommand;
import org.branchgraph.cli.rigs.BenchCommand;
import org.branchgraph.cli.rigs.DemoCommand;
import org.branchgraph.cli.rigs.TortureCommand;
import org.branchgraph.cli.sync.BackupCommand;
import org.branchgraph.cli.sync.PartnerCommand;
import org.branchgraph.cli.sync.RestoreCommand;
import org.branchgraph.cli.sync.SyncCommand;
import org.branchgraph.server.NodeProcess;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point. Each subcommand is a class of its own. */
@Command(
    name = "branchgraph",
    description = "A distributed graph store with branches.",
    version = "branchgraph " + NodeProcess.RELEASE,
    mixinStandardHelpOptions = true,
    usageHelpAutoWidth = true,
    scope = ScopeType.INHERIT)
public final class Main {
  private static final String UNDECODED = "\uFFFD";

  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          // Running a cluster.
          UpCommand.class,
          DownCommand.class,
          StatusCommand.class,
          NodeCommand.class,
          CertsCommand.class,
          UpgradeCommand.class,
          RetireCommand.class,
          ReviveCommand.class,
          TokenCommand.class,
          QuotaCommand.class,
          RetentionCommand.class,
          ActivityCommands.ListAll.class,
          ActivityCommands.Cancel.class,
          ActivityCommands.Usage.class,
          ActivityCommands.Slow.class,

          // Working with graphs.
          BranchCommand.class,
          TagCommand.class,
          RuleCommand.class,
          ResolveCommand.class,
          ImportCommand.class,
          ExportCommand.class,
          QueryCommand.class,
          ShellCommand.class,
          GetCommand.class,
          PutCommand.class,
          FileCommand.class,
          LinkCommand.class,
          TraverseCommand.class,
          HistoryCommand.class,
          LogCommand.class,
          ShowCommand.class,
          DiffCommand.class,
          MergeCommand.class,
          ReplayCommand.Revert.class,
          ReplayCommand.Reset.class,
          ReplayCommand.CherryPick.class,
          RebaseCommand.class,
          DigestCommand.class,

          // Keeping and copying them.
          KeepCommand.Keep.class,
          KeepCommand.Release.class,
          GcCommand.class,
          CheckCommand.class,
          SyncCommand.class,
          PartnerCommand.class,
          BackupCommand.class,
          RestoreCommand.class,

          // Measuring and testing.
          DemoCommand.class,
          BenchCommand.class,
          ProbeCommand.class,
          TortureCommand.class,
          CommandLine.HelpCommand.class);

  private Main() {}

  public static void main(String[] args) {
    // System.out would hide its errors.
    var out = new PrintWriter(new FileOutputStream(FileDescriptor.out), true, UTF_8);
    var err = new PrintWriter(System.err, true, UTF_8);
    System.exit(run(out, err, args));
  }

  /** Runs one command and returns its exit code: 0, 1 for a failure, or 2 for bad usage. */
  public static int run(PrintWriter out, PrintWriter err, String... args) {
    var errors = new Errors(args);
    int code =
        parser(args)
            .setOut(out)
            .setErr(err)
            // An id may begin with '@', and so may a stamp.
            .setExpandAtFiles(false)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(Duration.class, Durations::parse)
            .setExecutionStrategy(Main::execute)
            .setParameterExceptionHandler(errors)
            .setExecutionExceptionHandler(errors)
            .execute(args);
    if (out.checkError()) {
      err.println("error: the result could not be written in full to standard output");
      code = Math.max(code, CommandLine.ExitCode.SOFTWARE);
    }
    err.flush();
    return code;
  }

  private static int execute(CommandLine.ParseResult parsed) {
    for (String argument : parsed.originalArgs()) {
      if (argument.contains(UNDECODED) && !wasGivenUtf8()) {
        throw new CommandLine.ParameterException(
            parsed.asCommandLineList().getLast(),
            "'%s' has bytes that are no text in this locale; set LC_ALL=C.UTF-8, and write UTF-8"
                .formatted(argument));
      }
    }
    parsed.asCommandLineList().forEach(LocalPaths::refuseUrls);
    return new CommandLine.RunLast().execute(parsed);
  }

  /** Then a replacement character is one that the user has typed. */
  private static boolean wasGivenUtf8() {
    try {
      return "UTF-8".equals(System.getProperty("sun.jnu.encoding"))
          && Utf8.isWellFormed(Files.readAllBytes(Path.of("/proc/self/cmdline")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Knows only the subcommand that is named, if one is: inspecting them all slows every start. */
  private static CommandLine parser(String[] args) {
    String first = args.length == 0 || args[0].equals("help") ? "" : args[0];
    List<Class<?>> named =
        SUBCOMMANDS.stream()
            .filter(type -> type.getAnnotation(Command.class).name().equals(first))
            .toList();
    var parser = new CommandLine(new Main());
    (named.isEmpty() ? SUBCOMMANDS : named).forEach(parser::addSubcommand);
    return parser;
  }
}
