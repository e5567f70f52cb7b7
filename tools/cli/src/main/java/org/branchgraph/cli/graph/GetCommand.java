package org.branchgraph.cli.graph;

import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import org.branchgraph.api.Chunks;
import org.branchgraph.cli.common.AtOption;
import org.branchgraph.cli.common.BranchOption;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.print.Printable;
import org.branchgraph.cli.print.Props;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Entity;
import org.branchgraph.client.FileInput;
import org.branchgraph.client.Link;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.client.Transaction;
import org.branchgraph.files.values.JsonValues;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Show an entity and its links.")
public final class GetCommand extends ClientCommand {
  private record LinkDocument(
      String source, String type, String target, String key, RawValue props) {}

  private record Document(
      String id,
      String type,
      RawValue props,
      long contentBytes,
      boolean kept,
      List<LinkDocument> linksFrom,
      List<LinkDocument> linksTo,
      boolean moreLinks) {}

  @Parameters(paramLabel = "ID")
  private String id;

  @Option(names = "--content", paramLabel = "FILE", description = "Save the content here.")
  private @Nullable Path contentFile;

  @Option(names = "--limit", paramLabel = "N", description = "Links each way. Default: 100.")
  private int limit = 100;

  @Mixin private BranchOption branch;
  @Mixin private AtOption at;

  @Override
  public void checkOptions() {
    if (limit < 0) {
      throw new Failure("--limit is negative; give 0 or more");
    }
  }

  @Override
  public void run(Database db) throws IOException {
    Branch source = branch.in(db);
    try (Transaction tx = source.transactionAt(at.stampOn(source))) {
      Entity entity = tx.get(id, true).orElseThrow(() -> noSuchEntity(id, source));
      boolean inChunks = entity.content().equals(Chunks.STAND_IN);
      if (contentFile != null && inChunks) {
        try (FileInput file = source.openFile(id, tx.snapshot())) {
          FileCommand.save(file, Long.MAX_VALUE, contentFile);
        }
      } else if (contentFile != null) {
        Files.write(contentFile, entity.content().toByteArray());
      }
      show(
          entity,
          inChunks ? tx.contentSize(id) : entity.content().size(),
          tx.linksFrom(id)
              .filter(link -> !link.type().equals(Chunks.TYPE))
              .limit(limit + 1L)
              .toList(),
          tx.linksTo(id).limit(limit + 1L).toList());
    }
  }

  public static NotFoundException noSuchEntity(String id, Branch branch) {
    return new NotFoundException(
        "there is no entity '%s' on %s; check the id and --branch".formatted(id, branch));
  }

  private void show(Entity entity, long contentBytes, List<Link> from, List<Link> to) {
    var document =
        new Document(
            id,
            entity.type(),
            Props.json(entity.props()),
            contentBytes,
            entity.kept(),
            documents(from),
            documents(to),
            from.size() > limit || to.size() > limit);
    String type = entity.type().isEmpty() ? "" : " (" + entity.type() + ")";
    var text = new StringBuilder(Printable.line(id + type));
    text.append(entity.kept() ? ", kept" : "");
    new TreeMap<>(entity.props())
        .forEach(
            (name, value) ->
                text.append("\n  " + Printable.line(name) + " = " + JsonValues.format(value)));
    if (document.contentBytes() > 0) {
      text.append("\n  content: " + document.contentBytes() + " bytes");
    }
    from.stream().limit(limit).forEach(link -> text.append(line("->", link.target(), link)));
    to.stream().limit(limit).forEach(link -> text.append(line("<-", link.source(), link)));
    output.result(document, text + (document.moreLinks() ? "\n  ... raise --limit for more" : ""));
  }

  private List<LinkDocument> documents(List<Link> links) {
    return links.stream()
        .limit(limit)
        .map(
            l -> new LinkDocument(l.source(), l.type(), l.target(), l.key(), Props.json(l.props())))
        .toList();
  }

  private static String line(String arrow, String otherEnd, Link link) {
    String props = link.props().isEmpty() ? "" : " " + JsonValues.format(link.props());
    return "\n  "
        + Printable.line(
            "%s %s (%s, key %s)%s".formatted(arrow, otherEnd, link.type(), link.key(), props));
  }
}
