package org.branchgraph.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.TextFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.common.LastCluster;
import org.branchgraph.cli.print.Output;
import org.branchgraph.core.cluster.Policy;
import org.branchgraph.core.cluster.Rules;
import org.branchgraph.server.Address;
import org.branchgraph.server.MemoryBudget;
import org.branchgraph.server.NodeProcess;
import org.branchgraph.server.ServerSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    sortOptions = false,
    description = "Run one node in the foreground. SIGTERM stops it gracefully.")
public final class NodeCommand implements Callable<Integer> {
  @Mixin private Output output;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      required = true,
      description = "The node's data folder.")
  private Path dir;

  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "DIR",
      description = "This host's folder from `certs`.")
  private Path credentials;

  @Option(
      names = "--listen",
      paramLabel = "HOST[:PORT]",
      description =
          "Clients use PORT, peers PORT+1, HTTP PORT+2 and Bolt PORT+3. Default: ${DEFAULT-VALUE}.")
  private String listen = "127.0.0.1:7400";

  @Option(names = "--tls", description = "Serve clients over TLS on loopback too.")
  private boolean tls;

  @Option(
      names = "--seeds",
      required = true,
      split = ",",
      paramLabel = "HOST[:PORT]",
      description = "The --listen addresses of about three nodes, in the same order everywhere.")
  private List<String> seeds;

  @Option(
      names = "--founders",
      paramLabel = "N",
      description = "Found a new cluster once N empty nodes, the seeds among them, have met.")
  private int founders;

  @Option(names = "--name", description = "For people. Default: its address.")
  private @Nullable String name;

  @Option(
      names = "--host",
      description =
          "Nodes with one label share no shard, if hosts suffice. Default: --listen's HOST.")
  private @Nullable String host;

  @Option(names = "--zone", description = "Replicas are spread over zones where possible.")
  private String zone = "";

  @Option(names = "--replicas", paramLabel = "N", description = "When founding: 1, 3 or 5.")
  private int replicas = Policy.defaults().getReplicas();

  @Option(
      names = "--retention",
      paramLabel = "TIME",
      description = "When founding: how long the past stays readable.")
  private Duration retention = Duration.ofMillis(Policy.defaults().getRetentionMillis());

  @Option(
      names = "--rule",
      paramLabel = "NAME=VALUE",
      description = "When founding: another rule, such as split_bytes=1000000000.")
  private Map<String, String> otherRules = new LinkedHashMap<>();

  @Option(names = "--lanes", paramLabel = "N", description = "Event loops. Default: by cores.")
  private int lanes = ServerSettings.defaultLanes();

  @Option(
      names = "--store-mib",
      paramLabel = "N",
      description = "Memory for the store, outside the heap. Default: up to 3/4 of the heap.")
  private int storeMib = (int) (MemoryBudget.ofThisProcess().storeBytes() >> 20);

  @Option(
      names = "--inherited-kib",
      paramLabel = "N",
      description =
          "Memory for what forks inherit, outside the heap. Default: up to half the heap.")
  private long inheritedKib = MemoryBudget.ofThisProcess().inheritedBytes() >> 10;

  @Option(
      names = "--holder-kib",
      paramLabel = "N",
      description =
          "A higher limit in place of --inherited-kib, for the images that the node holds for others while it leads no fork. Default: none.")
  private long holderKib;

  @Option(
      names = "--notes-dir",
      paramLabel = "DIR",
      description =
          "For a few bytes that show when the volume of --dir is replaced or rolled back, so on"
              + " another one. Default: ~/.local/state/branchgraph/nodes.")
  private Path notesDir = LastCluster.stateDir().resolve("nodes");

  @Option(
      names = "--memory-dir",
      paramLabel = "DIR",
      description =
          "A folder on a tmpfs, for a few bytes that tell a restart of this process from a boot."
              + " Default: one in /dev/shm.")
  private @Nullable Path memoryDir;

  @Option(
      names = "--vmclock",
      paramLabel = "FILE",
      description =
          "The device by which a hypervisor shows that this machine was loaded from a snapshot."
              + " Default: /dev/vmclock0, if it exists.")
  private Path vmclock = Path.of("/dev/vmclock0");

  @Option(
      names = "--trust-disk-after-boot",
      description =
          "After a boot, go on with a majority instead of waiting for every replica. Loses commits"
              + " if this machine is ever rolled back to a snapshot.")
  private boolean trustsDiskAfterBoot;

  @Option(names = "--native-dir", hidden = true)
  private @Nullable Path nativeDir;

  @Option(names = "--stop-with", paramLabel = "PID", hidden = true)
  private @Nullable Long owner;

  @Override
  public Integer call() throws IOException {
    ServerSettings settings = settings();
    NodeProcess.start(settings);
    if (output.isJson()) {
      output.result(
          Map.of("name", settings.labels().name(), "address", settings.address().forClients()), "");
    }
    // The node's own threads do the work, and end the process on a signal.
    if (owner == null) {
      new CompletableFuture<Void>().join();
    } else {
      ProcessHandle.of(owner).ifPresent(process -> process.onExit().join());
    }
    return 0;
  }

  /** Apart for each user, who could not write to another's, and for clusters on the same ports. */
  private Path defaultMemoryDir() {
    String owner = System.getProperty("user.name") + notesDir.toAbsolutePath().normalize();
    return Path.of("/dev/shm", "branchgraph-" + UUID.nameUUIDFromBytes(owner.getBytes(UTF_8)));
  }

  private ServerSettings settings() {
    Address address = Address.parse(listen);
    return new ServerSettings(
        dir,
        notesDir,
        memoryDir != null ? memoryDir : defaultMemoryDir(),
        vmclock,
        trustsDiskAfterBoot,
        credentials,
        address,
        tls || !address.isLoopback(),
        seeds.stream().map(Address::parse).toList(),
        founders,
        rules(),
        new ServerSettings.Labels(
            requireNonNullElse(name, address.forClients()),
            requireNonNullElse(host, address.isLoopback() ? "localhost" : address.host()),
            zone),
        lanes,
        (long) storeMib << 20,
        inheritedKib << 10,
        holderKib << 10,
        nativeDir);
  }

  private Rules rules() {
    Rules.Builder rules =
        Policy.defaults().setReplicas(replicas).setRetentionMillis(retention.toMillis());
    rules.setForkShards(Policy.forkShards(founders, lanes));
    for (Map.Entry<String, String> rule : otherRules.entrySet()) {
      try {
        TextFormat.merge(rule.getKey() + ": " + rule.getValue(), rules);
      } catch (TextFormat.ParseException e) {
        List<String> known =
            Rules.getDescriptor().getFields().stream().map(f -> f.getName()).toList();
        throw new Failure("--rule %s is not valid; the rules are %s".formatted(rule, known));
      }
    }
    return rules.build();
  }
}
