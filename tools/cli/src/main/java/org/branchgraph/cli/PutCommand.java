package org.branchgraph.cli;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "put", description = "Create an entity, or change its type, props or content.")
final class PutCommand extends ClientCommand {
  private record Document(String id, boolean created, long stamp) {}

  @Parameters(index = "0", paramLabel = "ID")
  private String id;

  @Parameters(index = "1..*", paramLabel = "PROP", description = Props.HELP)
  private List<String> props = new ArrayList<>();

  @Option(names = "--type", paramLabel = "TYPE", description = "The entity's type.")
  private String type = "";

  @Option(names = "--content", paramLabel = "FILE", description = "Take the content from here.")
  private @Nullable Path contentFile;

  @Mixin private BranchOption branch;

  @Override
  void run(Database db) throws IOException {
    ByteString content =
        contentFile == null ? null : ByteString.copyFrom(Files.readAllBytes(contentFile));
    Document result = branch.in(db).run(Isolation.STRONG, tx -> put(tx, content));
    output.result(
        result,
        (result.created() ? "Created " : "Changed ") + id + " at stamp " + result.stamp() + ".");
    if (result.created()) {
      output.progress(
          "It will be collected unless root reaches it; see `branchgraph link` and `keep`.");
    }
  }

  private Document put(Transaction tx, @Nullable ByteString content) {
    boolean created = tx.get(id).isEmpty();
    tx.put(id, type, Props.parse(props), ByteString.EMPTY);
    if (content != null) {
      tx.setContent(id, content);
    }
    return new Document(id, created, tx.commit());
  }
}
