package org.branchgraph.cli.graph;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.branchgraph.cli.common.BranchOption;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.MessageOption;
import org.branchgraph.cli.print.Printable;
import org.branchgraph.cli.print.Props;
import org.branchgraph.client.Database;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Transaction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "put", description = "Create an entity, or change its type, props or content.")
public final class PutCommand extends ClientCommand {
  private static final int CONTENT_BYTES_MAX = 16 << 20;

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
  @Mixin private MessageOption message;

  @Override
  public void checkOptions() {
    Props.parse(props);
  }

  @Override
  public void run(Database db) throws IOException {
    ByteString content = contentFile == null ? null : content(contentFile);
    Document result = message.on(branch.in(db)).run(Isolation.STRONG, tx -> put(tx, content));
    output.result(
        result,
        (result.created() ? "Created " : "Changed ")
            + Printable.line(id)
            + " at stamp "
            + result.stamp()
            + ".");
    if (result.created()) {
      output.progress(
          "It will be collected unless root reaches it; see `branchgraph link` and `keep`.");
    }
  }

  private static ByteString content(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(CONTENT_BYTES_MAX + 1);
      if (bytes.length > CONTENT_BYTES_MAX) {
        throw new InvalidArgumentException(
            file + " is over the limit of 16 MiB for content; use `branchgraph file put`");
      }
      return ByteString.copyFrom(bytes);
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
