package org.branchgraph.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "diff", description = "Show what differs from one branch to another.")
final class DiffCommand extends BulkCommand {
  private static final String SIDE = "A branch: NAME, or NAME@STAMP with a stamp, tag or time.";

  private record Side(String branch, long stamp) {}

  private record Document(Side from, Side to, @JsonUnwrapped ChangeListing.Document changes) {}

  @Parameters(index = "0", paramLabel = "A", description = SIDE)
  private String from;

  @Parameters(index = "1", paramLabel = "B", description = SIDE)
  private String to;

  @Mixin private SelectionOptions only;
  @Mixin private ChangeListing changes;

  @Override
  void checkOptions() {
    changes.checkOptions();
  }

  @Override
  void run(Database db) {
    NamedSnapshot a = snapshot(db, from);
    NamedSnapshot b = snapshot(db, to);
    db.inspector()
        .diff(
            a.getSnapshot(), b.getSnapshot(), only.selection(), page -> changes.add(page, output));
    output.result(
        new Document(
            new Side(a.getName(), a.getSnapshot().getStamp()),
            new Side(b.getName(), b.getSnapshot().getStamp()),
            changes.document()),
        changes.text());
  }

  private static NamedSnapshot snapshot(Database db, String side) {
    String[] parts = side.split("@", 2);
    Branch branch = db.branch(parts[0]);
    long stamp = parts.length == 1 ? 0 : branch.stampOf(parts[1]);
    return db.inspector().snapshots(List.of(branch.ref()), stamp).getFirst();
  }
}
