package org.branchgraph.local;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What to start. Immutable: each {@code with} method returns a changed copy. */
public final class ClusterSpec {
  /** Node i uses four ports, from {@code port + PORT_STEP * i}. */
  public static final int PORT_STEP = 10;

  private static final Gson JSON = new GsonBuilder().setPrettyPrinting().create();
  private static final int OWN_ADDRESSES_MAX = 253;

  private int nodes = 3;
  private @Nullable Integer replicas;
  private int port = 7400;
  private String retention = "24h";
  private boolean ownAddresses;
  private @Nullable String cores;
  private List<String> jvmOptions = List.of();
  private List<String> nodeOptions = List.of();
  private @Nullable Site site;

  /**
   * Makes these nodes one machine's part of a cluster that spans several.
   *
   * @param address this machine's, as the others reach it
   * @param credentials the folder that the {@code certs} command made for the whole cluster
   * @param seeds client addresses of a few of its nodes
   * @param founders how many nodes the whole cluster starts with if it is new, else 0
   */
  public record Site(String address, String credentials, List<String> seeds, int founders) {}

  private ClusterSpec() {}

  public static ClusterSpec defaults() {
    return new ClusterSpec();
  }

  public int nodes() {
    return nodes;
  }

  /** Unless given, 3 if there are enough nodes and else 1. */
  public int replicas() {
    return requireNonNullElse(replicas, nodes >= 3 || site != null ? 3 : 1);
  }

  public int port() {
    return port;
  }

  public String retention() {
    return retention;
  }

  public boolean ownAddresses() {
    return ownAddresses;
  }

  public @Nullable String cores() {
    return cores;
  }

  public List<String> jvmOptions() {
    return jvmOptions;
  }

  public List<String> nodeOptions() {
    return nodeOptions;
  }

  public @Nullable Site site() {
    return site;
  }

  public ClusterSpec withNodes(int count) {
    return changed(copy -> copy.nodes = count);
  }

  public ClusterSpec withReplicas(int count) {
    return changed(copy -> copy.replicas = count);
  }

  public ClusterSpec withPort(int first) {
    return changed(copy -> copy.port = first);
  }

  /** Takes the command line's form, such as {@code 10s} or {@code 7d}. */
  public ClusterSpec withRetention(String duration) {
    return changed(copy -> copy.retention = duration);
  }

  /** Node i then listens on, and connects from, 127.0.0.(i+2). */
  public ClusterSpec withOwnAddresses(boolean own) {
    return changed(copy -> copy.ownAddresses = own);
  }

  /** Pins all nodes to these cores, such as {@code 0-3,8}. */
  public ClusterSpec withCores(@Nullable String list) {
    return changed(copy -> copy.cores = list);
  }

  /** These win over the options chosen for the machine. */
  public ClusterSpec withJvmOptions(List<String> options) {
    return changed(copy -> copy.jvmOptions = List.copyOf(options));
  }

  /** Further arguments to every node's {@code node} command. */
  public ClusterSpec withNodeOptions(List<String> options) {
    return changed(copy -> copy.nodeOptions = List.copyOf(options));
  }

  public ClusterSpec withSite(Site part) {
    return changed(copy -> copy.site = part);
  }

  String hostOf(int node) {
    if (site != null) {
      return site.address();
    }
    return "127.0.0." + (ownAddresses ? node + 2 : 1);
  }

  int portOf(int node) {
    return port + PORT_STEP * node;
  }

  String addressOf(int node) {
    return hostOf(node) + ":" + portOf(node);
  }

  /** This description as it applies to an existing cluster, which can only gain nodes. */
  ClusterSpec following(ClusterSpec existing) {
    requireSame("--port", existing.port, port);
    requireSame(
        "--replicas", existing.replicas(), requireNonNullElse(replicas, existing.replicas()));
    requireSame("--retention", existing.retention, retention);
    requireSame("--own-addresses", existing.ownAddresses, ownAddresses);
    requireSame("--address", existing.hostOf(0), hostOf(0));
    return withNodes(Math.max(nodes, existing.nodes)).withReplicas(existing.replicas());
  }

  private static void requireSame(String option, Object made, Object asked) {
    checkArgument(
        made.equals(asked),
        "this cluster was made with %s %s, which cannot change; leave it out, or use a new --dir",
        option,
        made);
  }

  void validate() {
    checkArgument(nodes >= 1 && nodes <= 1000, "--nodes must be from 1 to 1000, not %s", nodes);
    checkArgument(
        port >= 1 && port <= 65535 - PORT_STEP * nodes,
        "%s nodes need %s ports below 65536, from --port on; %s will not do",
        nodes,
        PORT_STEP * nodes,
        port);
    checkArgument(
        !ownAddresses || nodes <= OWN_ADDRESSES_MAX,
        "--own-addresses has addresses for %s nodes at most",
        OWN_ADDRESSES_MAX);
    checkArgument(!ownAddresses || site == null, "give --own-addresses or --address, not both");
    checkArgument(
        !ownAddresses || !nodeOptions().contains("--tls"),
        "a local cluster's certificate names only 127.0.0.1; give --own-addresses or --tls, not both");
    checkArgument(List.of(1, 3, 5).contains(replicas()), "--replicas must be 1, 3 or 5");
    checkArgument(
        replicas() <= nodes || site != null,
        "%s replicas need as many nodes; raise --nodes or lower --replicas",
        replicas());
    JvmOptions.countCores(cores);
  }

  static ClusterSpec read(Path file) throws IOException {
    try {
      return JSON.fromJson(Files.readString(file), ClusterSpec.class);
    } catch (JsonParseException e) {
      throw new IOException(file + " is damaged: " + e.getMessage(), e);
    }
  }

  String toJson() {
    return JSON.toJson(this) + "\n";
  }

  private ClusterSpec changed(Consumer<ClusterSpec> change) {
    ClusterSpec copy = JSON.fromJson(toJson(), ClusterSpec.class);
    change.accept(copy);
    return copy;
  }
}
