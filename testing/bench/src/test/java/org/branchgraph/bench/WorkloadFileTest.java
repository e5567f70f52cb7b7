package org.branchgraph.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadFileTest {
  private static final Path WORKLOADS = Path.of("../../workloads");
  private static final Path MIX = WORKLOADS.resolve("mix.json");

  @ParameterizedTest
  @ValueSource(strings = {"night", "mix", "main-only", "hub"})
  void readsTheStandardWorkloads(String name) throws IOException {
    Workload workload = WorkloadFile.read(WORKLOADS.resolve(name + ".json"), Map.of());
    assertThat(workload.seconds()).isEqualTo(45);
    assertThat(workload.commitsPerSecond()).isNull();
  }

  @Test
  void overridesFieldsAlsoThoseLeftOut() throws IOException {
    Workload workload =
        WorkloadFile.read(MIX, Map.of("graph.entities", "4e7", "clients", "16", "gc", "true"));
    assertThat(workload.graph().entities()).isEqualTo(40_000_000);
    assertThat(workload.clients()).isEqualTo(16);
    assertThat(workload.gc()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "graph.entites, 5, no field graph.entites",
    "grph.entities, 5, no field grph.entities",
    "graph.entities, 2.5, graph.entities must be a whole number",
    "graph.entities, many, graph.entities must be set to a number",
    "graph.depth, 999999, graph.depth must be from 1 to 198000",
    "seconds, null, seconds must be given",
    "paced, true, paced needs commits_per_second",
    "gc, 1, gc must be true or false",
    "strong.writes, 5, strong.writes must be from 0 to 4",
    "branches.count, 0, main_share must be 1",
    "kill_node_at_second, 50, kill_node_at_second must be from 0 to 45"
  })
  void namesTheFieldAtFault(String field, String value, String message) {
    assertThatThrownBy(() -> WorkloadFile.read(MIX, Map.of(field, value)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message);
  }
}
