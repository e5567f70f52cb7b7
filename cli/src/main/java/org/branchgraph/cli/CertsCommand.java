package org.branchgraph.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.branchgraph.server.Address;
import org.branchgraph.server.Credentials;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "certs",
    description = {
      "Make a cluster's certificates and its first token.",
      "Run again with the same folder, it adds certificates for new hosts."
    })
final class CertsCommand implements Callable<Integer> {
  private record Result(List<String> hosts, String config) {}

  @Mixin private Output output;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      required = true,
      description = "Where they go. Keep it private.")
  private Path dir;

  @Parameters(
      arity = "1..*",
      split = ",",
      paramLabel = "HOST[:PORT]",
      description = "The machines, as clients will name them; the first seed first.")
  private List<String> hosts;

  @Override
  public Integer call() throws IOException {
    List<Path> issued = Credentials.issue(dir, hosts.stream().map(Address::parse).toList());
    Path config = dir.resolve("client.json");
    output.result(
        new Result(issued.stream().map(Path::toString).toList(), config.toString()),
        """
        Made certificates for %d hosts. Copy each folder under %s to its host, and pass it to
        `node --credentials`. Clients connect with %s, which holds the admin's token.
        """
            .formatted(issued.size(), dir.resolve("hosts"), config));
    return 0;
  }
}
