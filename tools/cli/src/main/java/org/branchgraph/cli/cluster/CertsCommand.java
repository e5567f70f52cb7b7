package org.branchgraph.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.branchgraph.cli.print.Output;
import org.branchgraph.server.Address;
import org.branchgraph.server.Authorities;
import org.branchgraph.server.Credentials;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "certs",
    description = {
      "Make a cluster's certificates and its first token.",
      "Run again with the same folder, it adds certificates for new hosts."
    })
public final class CertsCommand implements Callable<Integer> {
  private record Result(List<String> hosts, String config) {}

  @Spec private CommandSpec spec;
  @Mixin private Output output;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      required = true,
      description = "Where they go. Keep it private.")
  private Path dir;

  @Option(
      names = "--replace-authority",
      paramLabel = "STEP",
      description =
          "Take one step in replacing the authority of a running cluster: add, switch, then drop.")
  private Authorities.@Nullable Step step;

  @Parameters(
      arity = "0..*",
      split = ",",
      paramLabel = "HOST[:PORT]",
      description = "The machines, as clients will name them; the first seed first.")
  private List<String> hosts = List.of();

  @Override
  public Integer call() throws IOException {
    if (hosts.isEmpty() == (step == null)) {
      throw new ParameterException(spec.commandLine(), "Give either hosts or --replace-authority");
    }
    Path config = dir.resolve("client.json");
    if (step != null) {
      List<Path> changed = Credentials.replaceAuthority(dir, step);
      output.result(
          new Result(changed.stream().map(Path::toString).toList(), config.toString()),
          """
          Copy each folder under %s to its host, unless that has retired, and wait until each node has
          logged "Reloaded the certificates", which takes up to 20 s. %s
          """
              .formatted(dir.resolve("hosts"), whatFollows(step, config)));
      return 0;
    }
    List<Path> issued = Credentials.issue(dir, hosts.stream().map(Address::parse).toList());
    output.result(
        new Result(issued.stream().map(Path::toString).toList(), config.toString()),
        String.format(
            Locale.ROOT,
            """
        Made certificates for %d hosts. Copy each folder under %s to its host, and pass it to
        `node --credentials`. Clients connect with %s, which holds the admin's token.
        """,
            issued.size(),
            dir.resolve("hosts"),
            config));
    return 0;
  }

  private static String whatFollows(Authorities.Step step, Path config) {
    return switch (step) {
      case ADD ->
          "Give every client and partner the \"ca\" in %s.\nOnly then take the step `switch`."
              .formatted(config);
      case SWITCH -> "Only then take the step `drop`.";
      case DROP ->
          "From then on no earlier key is let in.\nGive every client and partner the \"ca\" in %s."
              .formatted(config);
    };
  }
}
