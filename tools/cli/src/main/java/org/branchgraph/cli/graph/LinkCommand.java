package org.branchgraph.cli.graph;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.cli.common.BranchOption;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.common.MessageOption;
import org.branchgraph.cli.print.Printable;
import org.branchgraph.cli.print.Props;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "link", description = "Add or remove a link.")
public final class LinkCommand extends ClientCommand {
  private record Document(String key, long stamp) {}

  private record Report(Document document, String text) {}

  @Parameters(index = "0", paramLabel = "SOURCE")
  private String source;

  @Parameters(index = "1", paramLabel = "TYPE")
  private String type;

  @Parameters(index = "2", paramLabel = "TARGET")
  private String target;

  @Parameters(index = "3..*", paramLabel = "PROP", description = Props.HELP)
  private List<String> props = new ArrayList<>();

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "Tells parallel links apart. Default: a new one.")
  private @Nullable String key;

  @Option(names = "--remove", description = "Remove the link with this --key.")
  private boolean remove;

  @Mixin private BranchOption branch;
  @Mixin private MessageOption message;

  @Override
  public void checkOptions() {
    Props.parse(props);
    if (remove && key == null) {
      throw new Failure("--remove needs the link's --key; `branchgraph get` shows it");
    }
  }

  @Override
  public void run(Database db) {
    Report report = message.on(branch.in(db)).run(Isolation.STRONG, this::commit);
    output.result(report.document(), report.text());
  }

  private Report commit(Transaction tx) {
    boolean absent =
        remove
            && tx.linksFrom(source, type)
                .noneMatch(link -> link.target().equals(target) && link.key().equals(key));
    var result = new Document(edit(tx), tx.commit());
    String deed = absent ? "There was no link" : remove ? "Removed the link" : "Wrote the link";
    return new Report(
        result,
        "%s with key %s at stamp %s."
            .formatted(deed, Printable.line(result.key()), result.stamp()));
  }

  /** Returns the link's key. */
  private String edit(Transaction tx) {
    if (key == null) {
      return tx.link(source, type, target, Props.parse(props));
    }
    if (remove) {
      tx.unlink(source, type, target, key);
    } else {
      tx.link(source, type, target, key, Props.parse(props));
    }
    return key;
  }
}
