package org.branchgraph.cli.common;

import com.google.common.base.Throwables;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.branchgraph.cli.print.Output;
import org.branchgraph.cli.print.Printable;
import org.branchgraph.client.UnavailableException;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * Turns whatever a command throws into one line on standard error, an exit code and, under {@code
 * --json}, a document. {@code BRANCHGRAPH_DEBUG=1} adds the stack trace.
 */
public final class Errors implements IParameterExceptionHandler, IExecutionExceptionHandler {
  private record Document(String error, String message) {}

  private final boolean json;

  public Errors(String[] args) {
    // Read from the raw arguments, because parsing them may be what failed.
    this.json = List.of(args).contains("--json");
  }

  @Override
  public int handleParseException(ParameterException e, String[] args) {
    CommandLine command = e.getCommandLine();
    report(command, "Usage", describe(e));
    if (!command.getSubcommands().isEmpty() && !(e instanceof UnmatchedArgumentException)) {
      command.usage(command.getErr());
      return ExitCode.USAGE;
    }
    UnmatchedArgumentException.printSuggestions(e, command.getErr());
    command.getErr().printf("See `%s --help`.%n", command.getCommandSpec().qualifiedName());
    return ExitCode.USAGE;
  }

  @Override
  public int handleExecutionException(Exception e, CommandLine command, ParseResult parsed) {
    Throwable cause = unwrap(e);
    if (System.getenv("BRANCHGRAPH_DEBUG") != null || isBug(cause)) {
      command.getErr().print(Throwables.getStackTraceAsString(e));
    }
    report(command, nameOf(cause), describe(cause));
    return cause instanceof UsageException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  private void report(CommandLine command, String kind, String message) {
    command.getErr().println("error: " + Printable.lines(message));
    if (json) {
      command.getOut().println(Output.toJson(new Document(kind, message)));
    }
  }

  /** The client's subclasses of {@code Unavailable} are its own business. */
  private static String nameOf(Throwable e) {
    Class<?> type = e instanceof UnavailableException ? UnavailableException.class : e.getClass();
    return type.getSimpleName().replace("Exception", "");
  }

  private static Throwable unwrap(Throwable e) {
    boolean wrapper =
        e instanceof UncheckedIOException
            || e instanceof CompletionException
            || e instanceof ExecutionException;
    Throwable cause = e.getCause();
    return wrapper && cause != null ? unwrap(cause) : e;
  }

  private static boolean isBug(Throwable e) {
    return e instanceof NullPointerException
        || e instanceof ClassCastException
        || e instanceof IndexOutOfBoundsException;
  }

  private static String describe(Throwable e) {
    return switch (e) {
      case NoSuchFileException file -> file.getFile() + " does not exist; check the path";
      case AccessDeniedException file -> file.getFile() + " is not open to this user";
      case FileAlreadyExistsException file -> file.getFile() + " is in the way; use another path";
      case NotDirectoryException file -> file.getFile() + " is not a folder; check the path";
      default -> Objects.requireNonNullElse(e.getMessage(), e.toString());
    };
  }
}
