package org.branchgraph.cli.history;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.branchgraph.api.Selection;
import org.branchgraph.cli.print.Printable;
import picocli.CommandLine.Option;

/** The options that limit a diff or a merge. */
final class SelectionOptions {
  private static final Pattern PLAIN = Pattern.compile("\\w[\\w.-]*");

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

  /** As they would be typed, each after a space. */
  String arguments() {
    return arguments("--type", types) + arguments("--prop", props);
  }

  private static String arguments(String option, List<String> names) {
    return names.stream()
        .map(
            name ->
                PLAIN.matcher(name).matches()
                    ? " " + option + " " + name
                    : " " + option + "='" + Printable.line(name).replace("'", "'\\''") + "'")
        .collect(Collectors.joining());
  }

  Selection selection() {
    return Selection.newBuilder().addAllTypes(types).addAllProps(props).build();
  }
}
