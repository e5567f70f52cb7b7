package org.branchgraph.cli.history;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.api.Selection;
import picocli.CommandLine.Option;

/** The options that limit a diff or a merge. */
final class SelectionOptions {
  @Option(
      names = "--type",
      paramLabel = "TYPE",
      description = "Only entities of this type, their links, and links of this type. Repeats.")
  private List<String> types = new ArrayList<>();

  @Option(
      names = "--prop",
      paramLabel = "NAME",
      description = "Only this prop, of entities that both sides have. Repeats.")
  private List<String> props = new ArrayList<>();

  Selection selection() {
    return Selection.newBuilder().addAllTypes(types).addAllProps(props).build();
  }
}
