package org.branchgraph.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.branchgraph.client.Database;
import org.branchgraph.pump.Pump;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "backup", description = "Write branches, all at one stamp, as files for `restore`.")
final class BackupCommand implements Callable<Integer> {
  @Option(names = "--out", required = true, paramLabel = "DIR", description = "The folder.")
  private Path folder;

  @Option(
      names = "--branch",
      paramLabel = "B",
      description = "A branch, or a glob; may be repeated. Default: all but mirrors.")
  private List<String> branches = List.of("*");

  @Option(
      names = "--since",
      paramLabel = "STAMP",
      description = "Only what changed after an earlier backup's stamp.")
  private long since;

  @Mixin private ClientOptions client;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    try (Database db = client.connectForBulk()) {
      Transfer transfer = new Transfer(output);
      Pump.Result written =
          new Pump(db::call, Transfer.workers())
              .export(folder, branches, since, 0, transfer::progress);
      transfer.report("Backed up", written.moved(), written.branches());
    }
    return 0;
  }
}
