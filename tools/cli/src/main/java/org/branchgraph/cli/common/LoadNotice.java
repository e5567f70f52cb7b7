package org.branchgraph.cli.common;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.Glob;
import org.branchgraph.api.ListBranchesRequest;
import org.branchgraph.cli.print.Output;
import org.branchgraph.client.Database;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;

/** Tells the user of a command that takes its time if a load holds a branch that it names. */
public final class LoadNotice implements AutoCloseable {
  private static final Duration DELAY = Duration.ofSeconds(1);

  /** Longer arguments are queries or values. */
  private static final int PATTERN_LENGTH_MAX = 600;

  private final Database db;
  private final Output output;
  private final List<String> arguments;
  private final Thread thread;
  private boolean isClosed;

  public LoadNotice(Database db, CommandSpec command, Output output) {
    this.db = db;
    this.output = output;
    arguments = command.args().stream().flatMap(LoadNotice::textsOf).toList();
    thread = Thread.ofVirtual().start(this::lookLater);
  }

  private static Stream<String> textsOf(ArgSpec argument) {
    Object value = argument.getValue();
    return (value instanceof Collection<?> many ? many.stream() : Stream.ofNullable(value))
        .filter(each -> each instanceof String text && text.length() <= PATTERN_LENGTH_MAX)
        .map(String::valueOf);
  }

  private void lookLater() {
    try {
      Thread.sleep(DELAY);
      var request = ListBranchesRequest.newBuilder().setOnlyLoading(true).build();
      db.call(BranchesGrpc.getListBranchesMethod(), request).getBranchesList().stream()
          .filter(branch -> branch.getLoading() && isNamed(branch))
          .forEach(this::tell);
    } catch (InterruptedException | RuntimeException e) {
      // The command has ended, or will itself report what is wrong.
    }
  }

  private boolean isNamed(BranchInfo branch) {
    return arguments.stream()
        .anyMatch(each -> each.equals(branch.getRef()) || new Glob(each).matches(branch.getName()));
  }

  private synchronized void tell(BranchInfo branch) {
    if (!isClosed) {
      output.progress(
          ("an import is loading '%1$s', and commits, strong reads, forks, merges, syncs and other"
                  + " imports of it wait for that; `branchgraph import --abandon --branch %1$s` undoes it")
              .formatted(branch.getName()));
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    thread.interrupt();
  }
}
