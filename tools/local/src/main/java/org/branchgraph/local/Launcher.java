package org.branchgraph.local;

import com.google.gson.GsonBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.branchgraph.client.Config;
import org.branchgraph.local.ClusterSpec.Site;

/**
 * Turns a cluster's description into its files and its nodes' commands.
 *
 * @param detached whether the nodes outlive this process and its terminal
 */
record Launcher(Layout layout, ClusterSpec spec, boolean detached) {
  private static final String LOOPBACK = "127.0.0.1";
  private static final int SEEDS = 3;

  /** Makes the credentials, unless they exist or belong to a larger cluster. */
  void ensureCredentials() throws IOException {
    if (spec.site() == null && !Files.exists(layout.spec())) {
      List<String> jvm = new ArrayList<>(JvmOptions.REQUIRED);
      jvm.addAll(JvmOptions.FRUGAL);
      List<String> certs = List.of("certs", "--dir", credentials().toString(), LOOPBACK);
      Processes.run(Processes.branchgraph(List.of(), jvm, certs));
    }
  }

  /**
   * Keeps the token of an existing client.json, since an admin may have replaced the first, but not
   * its authority, which is replaced in the credentials.
   */
  Config admin() {
    Path existing = layout.clientConfig();
    Config admin =
        Config.load(Files.exists(existing) ? existing : credentials().resolve("client.json"))
            .withNodes(addresses(spec.nodes()));
    try {
      return admin.ca().isEmpty() && !isGiven("--tls")
          ? admin
          : admin.withCa(Files.readString(hostCredentials().resolve("ca.pem")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void writeClientConfig() throws IOException {
    Config admin = admin();
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("nodes", admin.nodes());
    json.put("token", admin.token());
    if (!admin.ca().isEmpty()) {
      json.put("ca", admin.ca());
    }
    Layout.replace(
        layout.clientConfig(),
        new GsonBuilder().setPrettyPrinting().disableHtmlEscaping().create().toJson(json) + "\n");
  }

  /** Throws unless a JVM starts with the nodes' options. */
  void tryJvmOptions() throws IOException {
    Processes.run(Processes.branchgraph(List.of(), JvmOptions.forNode(spec), List.of("--version")));
  }

  ProcessBuilder node(int index) {
    List<String> wrappers = new ArrayList<>();
    if (detached) {
      wrappers.add("setsid");
    }
    String cores = spec.cores();
    if (cores != null) {
      wrappers.addAll(List.of("taskset", "-c", cores));
    }
    return Processes.branchgraph(wrappers, JvmOptions.forNode(spec), arguments(index));
  }

  private List<String> arguments(int index) {
    Site site = spec.site();
    List<String> seeds = site == null ? addresses(Math.min(SEEDS, spec.nodes())) : site.seeds();
    List<String> arguments = new ArrayList<>();
    arguments.add("node");
    arguments.addAll(List.of("--dir", layout.data(index).toString()));
    arguments.addAll(List.of("--listen", spec.addressOf(index)));
    arguments.add("--name=" + (site == null ? Layout.name(index) : site.address() + "-" + index));
    arguments.add("--credentials=" + hostCredentials());
    arguments.add("--seeds=" + String.join(",", seeds));
    arguments.add("--replicas=" + spec.replicas());
    arguments.add("--retention=" + spec.retention());
    arguments.add("--native-dir=" + layout.run().resolve("native"));
    if (site == null && !isGiven("--notes-dir")) {
      // With all nodes in one folder, the notes should share its fate.
      arguments.add("--notes-dir=" + layout.run().resolve("notes"));
    }
    // At a site, the node may next run on another folder, which must outdate this one's tally.
    if (site == null && !isGiven("--memory-dir")) {
      new ClusterMemory(layout)
          .ofNode(index)
          .ifPresent(memory -> arguments.add("--memory-dir=" + memory));
    }
    if (Files.exists(layout.founding())) {
      arguments.add("--founders=" + (site == null ? spec.nodes() : site.founders()));
    }
    if (!detached) {
      arguments.add("--stop-with=" + ProcessHandle.current().pid());
    }
    arguments.addAll(spec.nodeOptions());
    return arguments;
  }

  private boolean isGiven(String option) {
    return spec.nodeOptions().stream().anyMatch(given -> given.startsWith(option));
  }

  private List<String> addresses(int count) {
    return IntStream.range(0, count).mapToObj(spec::addressOf).toList();
  }

  private Path hostCredentials() {
    Site site = spec.site();
    return credentials().resolve("hosts").resolve(site == null ? LOOPBACK : site.address());
  }

  private Path credentials() {
    Site site = spec.site();
    return site == null ? layout.credentials() : Path.of(site.credentials());
  }
}
