package org.branchgraph.cli.common;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.NotFoundException;
import picocli.CommandLine.Option;

/** The {@code @Mixin} that narrows a command's names and globs by labels. */
public final class LabelOption {
  @Option(
      names = {"-l", "--label"},
      paramLabel = "NAME=VALUE",
      description = "Only the branches that have this label; may be repeated.")
  private List<String> pairs = new ArrayList<>();

  public boolean isGiven() {
    return !pairs.isEmpty();
  }

  public Map<String, String> wanted() {
    return parse(pairs);
  }

  public static Map<String, String> parse(List<String> pairs) {
    Map<String, String> labels = new LinkedHashMap<>();
    for (String pair : pairs) {
      String[] parts = pair.split("=", 2);
      if (parts.length < 2 || parts[0].isEmpty()) {
        throw new UsageException("'" + pair + "' is no label; write NAME=VALUE");
      } else if (labels.put(parts[0], parts[1]) != null) {
        throw new UsageException("the label '" + parts[0] + "' is given twice");
      }
    }
    return labels;
  }

  /** The patterns themselves, or with labels the refs of their matches. Refuses to give none. */
  public List<String> narrow(Database db, List<String> patterns) {
    return isGiven() ? db.select(patterns, wanted()).stream().map(Branch::ref).toList() : patterns;
  }

  /** The matches that have the labels, where only a name or a glob with a slash finds a mirror. */
  public List<Branch> ownMatches(Database db, List<String> patterns, boolean allowEmpty) {
    List<Branch> found = new ArrayList<>();
    for (boolean slash : List.of(false, true)) {
      List<String> alike = patterns.stream().filter(each -> each.contains("/") == slash).toList();
      if (!alike.isEmpty()) {
        // Refuses a pattern that matches nothing at all.
        db.select(alike, Map.of());
        db.branches(alike, wanted()).stream()
            .filter(branch -> slash || !branch.info().getMirror())
            .forEach(found::add);
      }
    }
    if (found.isEmpty() && !allowEmpty) {
      throw new NotFoundException("none of the branches has the labels " + wanted());
    }
    return found;
  }
}
