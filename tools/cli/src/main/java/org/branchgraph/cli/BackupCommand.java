package org.branchgraph.cli;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.client.Database;
import org.branchgraph.pump.Pump;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "backup", description = "Write branches, all at one stamp, as files for `restore`.")
final class BackupCommand extends BulkCommand {
  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "A new or empty folder.")
  private Path folder;

  @Option(
      names = "--branch",
      paramLabel = "B",
      description = "A branch, or a glob; may be repeated. Default: all but mirrors.")
  private List<String> branches = BranchOption.ALL;

  @Option(
      names = "--since",
      paramLabel = "STAMP",
      description = "Only what changed after an earlier backup's stamp.")
  private long since;

  @Override
  void run(Database db) throws IOException {
    Transfer transfer = new Transfer(output);
    BackupFolder backup = new BackupFolder(folder);
    Pump.Backup made = backup.fill(() -> export(db, backup, transfer));
    if (made.manifest().getSince() != since) {
      output.progress("No backup with stamp " + since + " is on record, so this is a full one.");
    }
    List<String> names = Lists.transform(made.written().branches(), NamedSnapshot::getName);
    transfer.report(
        "Backed up", made.written().moved(), made.manifest().getStamp(), names, List.of());
  }

  private Pump.Backup export(Database db, BackupFolder backup, Transfer transfer) {
    Pump pump = new Pump(db::call, Transfer.workers());
    Pump.Backup made = pump.backup(folder, branches, since, transfer::progress);
    backup.write(made.manifest());
    return made;
  }
}
