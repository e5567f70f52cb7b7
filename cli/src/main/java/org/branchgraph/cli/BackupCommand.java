package org.branchgraph.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.branchgraph.client.Database;
import org.branchgraph.pump.Pump;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "backup", description = "Write branches, all at one stamp, as files for `restore`.")
final class BackupCommand extends BulkCommand {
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

  @Override
  void run(Database db) throws IOException {
    Transfer transfer = new Transfer(output);
    Pump pump = new Pump(db::call, Transfer.workers());
    Pump.Result written =
        new BackupFolder(folder)
            .fill(() -> pump.export(folder, branches, since, 0, transfer::progress));
    transfer.report("Backed up", written.moved(), written.branches());
  }
}
