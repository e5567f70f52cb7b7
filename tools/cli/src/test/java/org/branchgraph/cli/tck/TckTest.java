package org.branchgraph.cli.tck;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.Resources;
import com.google.common.reflect.ClassPath;
import io.cucumber.gherkin.GherkinParser;
import io.cucumber.messages.types.Envelope;
import io.cucumber.messages.types.Pickle;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.branchgraph.api.BranchInfo;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchesGrpc;
import org.branchgraph.api.CallHeaders;
import org.branchgraph.api.TransactionsGrpc;
import org.branchgraph.client.Database;
import org.branchgraph.local.ClusterSpec;
import org.branchgraph.local.LocalCluster;
import org.branchgraph.local.Ports;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Runs every scenario of the openCypher TCK on a real cluster, each in a fork of its own. Exactly
 * those in exceptions.txt must fail, and each for the reason that it is listed under. {@code
 * -Dtck=REGEX} runs only the scenarios whose names contain a match.
 */
@Timeout(1200)
class TckTest {
  private static final int SCENARIOS = 3897;
  private static final int AT_ONCE = 8;

  @Test
  void onlyTheListedScenariosFail() throws Exception {
    SortedMap<String, Pickle> scenarios = scenarios();
    assertThat(scenarios).hasSize(SCENARIOS);
    Map<String, String> exceptions = exceptions(scenarios.keySet());
    scenarios
        .keySet()
        .removeIf(name -> !name.matches(".*(" + System.getProperty("tck", "") + ").*"));

    List<String> surprises = new ArrayList<>();
    Multiset<String> outcomes = LinkedHashMultiset.create();
    try (LocalCluster cluster =
            LocalCluster.temporary(ClusterSpec.defaults().withPort(Ports.freeFor(3)));
        Database db = Database.connect(cluster.clientConfig());
        ExecutorService pool = Executors.newFixedThreadPool(AT_ONCE)) {
      ManagedChannel node =
          Grpc.newChannelBuilder(
                  db.config().nodes().getFirst(), InsecureChannelCredentials.create())
              .build();
      Map<String, Future<String>> failures = new TreeMap<>();
      scenarios.forEach(
          (name, scenario) -> failures.put(name, pool.submit(() -> failureOf(scenario, db, node))));
      for (String name : failures.keySet()) {
        String failure = failures.get(name).get();
        String expected = exceptions.get(name);
        if (expected == null
            ? !failure.isEmpty()
            : !failure.matches("(?s).*(" + expected + ").*")) {
          surprises.add(
              name
                  + ": "
                  + (failure.isEmpty()
                      ? "passes, but is listed"
                      : failure.replaceAll("\\s+", " ")));
        }
        outcomes.add(failure.isEmpty() ? "passed" : expected == null ? "failed" : expected);
      }
      node.shutdownNow();
    }
    System.out.println("TCK: " + outcomes);
    assertThat(String.join("\n", surprises)).isEmpty();
  }

  /** Empty if it passes. */
  private static String failureOf(Pickle scenario, Database db, ManagedChannel node)
      throws IOException {
    String name = "tck-" + scenario.getId();
    db.branch("main").fork(name);
    BranchInfo fork =
        db.call(BranchesGrpc.getGetBranchMethod(), BranchName.newBuilder().setName(name).build());
    Metadata headers = new Metadata();
    headers.put(CallHeaders.AUTHORIZATION, "Bearer " + db.config().token());
    var session =
        TransactionsGrpc.newBlockingV2Stub(node)
            .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
            .session();
    try {
      new ScenarioRun(new ScenarioBranch(session, fork)).run(scenario);
      return "";
    } catch (AssertionError failure) {
      return failure.getMessage();
    } finally {
      session.cancel("done", null);
    }
  }

  /** By names such as {@code Match1[3]#2}: the feature, the scenario, and the example. */
  private static SortedMap<String, Pickle> scenarios() throws IOException {
    GherkinParser parser =
        GherkinParser.builder().includeSource(false).includeGherkinDocument(false).build();
    SortedMap<String, Pickle> scenarios = new TreeMap<>();
    for (ClassPath.ResourceInfo file :
        ClassPath.from(TckTest.class.getClassLoader()).getResources()) {
      String path = file.getResourceName();
      if (path.startsWith("features/") && path.endsWith(".feature")) {
        Multiset<String> examples = HashMultiset.create();
        for (Envelope parsed : parser.parse(path, file.asByteSource().read()).toList()) {
          Pickle scenario = parsed.getPickle().orElseThrow();
          String name = path.replaceAll(".*/|\\.feature", "") + scenario.getName().split(" ")[0];
          scenarios.put(name + "#" + (examples.add(name, 1) + 1), scenario);
        }
      }
    }
    return scenarios;
  }

  /** For each scenario that is listed, a regular expression that its failure must contain. */
  private static Map<String, String> exceptions(Set<String> names) throws IOException {
    Map<String, String> exceptions = new HashMap<>();
    String reason = "";
    for (String line : Resources.readLines(TckTest.class.getResource("exceptions.txt"), UTF_8)) {
      if (line.startsWith("= ")) {
        reason = line.substring(2);
      } else if (!line.isBlank() && !line.startsWith("#")) {
        for (String entry : line.strip().split(" +")) {
          List<String> meant =
              names.stream()
                  .filter(
                      name ->
                          name.equals(entry)
                              || name.startsWith(entry + "#")
                              || name.startsWith(entry + "["))
                  .toList();
          assertThat(meant).as("the scenarios of %s", entry).isNotEmpty();
          for (String name : meant) {
            exceptions.put(name, reason);
          }
        }
      }
    }
    return exceptions;
  }
}
