package org.branchgraph.cli.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.branchgraph.api.DiffPage;
import org.branchgraph.api.NamedSnapshot;
import org.branchgraph.cli.common.BulkCommand;
import org.branchgraph.cli.common.UsageException;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.pump.Inspector;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "diff",
    description =
        "Show what differs from one branch to another. A...B shows what a merge of B into A would be asked to bring.")
public final class DiffCommand extends BulkCommand {
  private static final String FROM_BASE = "...";
  private static final String SIDE = "A branch: NAME, or NAME@STAMP with a stamp, tag or time.";

  private record Side(String branch, long stamp) {}

  private record Document(
      Side from,
      Side to,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long baseStamp,
      @JsonUnwrapped ChangeListing.Document changes) {}

  @Parameters(index = "0", paramLabel = "A", description = SIDE)
  private String from;

  @Parameters(index = "1", arity = "0..1", paramLabel = "B", description = SIDE)
  private @Nullable String to;

  @Mixin private SelectionOptions only;
  @Mixin private ChangeListing changes;

  @Override
  public void checkOptions() {
    changes.checkOptions();
    if (to == null && !from.contains(FROM_BASE)) {
      throw new UsageException("give two branches, as A B or as A...B");
    }
  }

  @Override
  public void run(Database db) {
    String[] sides = to == null ? from.split(Pattern.quote(FROM_BASE), 2) : new String[] {from, to};
    NamedSnapshot a = snapshot(db, sides[0]);
    NamedSnapshot b = snapshot(db, sides[1]);
    Inspector inspector = db.inspector();
    Consumer<DiffPage> listing = page -> changes.add(page, output);
    Long baseStamp = null;
    if (to == null) {
      baseStamp =
          inspector
              .review(b.getSnapshot(), a.getSnapshot(), only.selection(), listing)
              .getFirst()
              .getStamp();
    } else {
      inspector.diff(a.getSnapshot(), b.getSnapshot(), only.selection(), listing);
    }
    String advice =
        "%nTo merge just this: merge %s@%s --into %s%s"
            .formatted(b.getName(), b.getSnapshot().getStamp(), a.getName(), only.arguments());
    output.result(
        new Document(
            new Side(a.getName(), a.getSnapshot().getStamp()),
            new Side(b.getName(), b.getSnapshot().getStamp()),
            baseStamp,
            changes.document()),
        changes.text() + (to == null ? advice : ""));
  }

  private static NamedSnapshot snapshot(Database db, String side) {
    String[] parts = side.split("@", 2);
    Branch branch = db.branch(parts[0]);
    long stamp = parts.length == 1 ? 0 : branch.stampOf(parts[1]);
    return db.inspector().snapshots(List.of(branch.ref()), stamp).getFirst();
  }
}
