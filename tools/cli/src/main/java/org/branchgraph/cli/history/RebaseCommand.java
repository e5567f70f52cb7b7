package org.branchgraph.cli.history;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.branchgraph.api.Glob;
import org.branchgraph.api.MergeRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.cli.common.AtOption;
import org.branchgraph.cli.common.BulkCommand;
import org.branchgraph.cli.common.Failure;
import org.branchgraph.cli.common.LabelOption;
import org.branchgraph.client.Branch;
import org.branchgraph.client.BranchgraphException;
import org.branchgraph.client.Database;
import org.branchgraph.pump.Workers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "rebase", description = "Move forks onto their parents as those are now.")
public final class RebaseCommand extends BulkCommand {
  private static final int AT_ONCE = 24;

  private record Rebased(
      String branch, @JsonUnwrapped MergeReport report, @Nullable String error) {}

  private record Document(@JsonUnwrapped MergeReport total, List<Rebased> branches) {}

  @Parameters(paramLabel = "GLOB", arity = "1..*", description = "The forks, by name or glob.")
  private List<String> patterns;

  @Mixin private LabelOption labels;
  @Mixin private AtOption at;
  @Mixin private MergeOptions options;

  private final Map<String, Rebased> done = new ConcurrentSkipListMap<>();

  @Override
  public void run(Database db) {
    Map<String, Branch> all = Maps.uniqueIndex(db.branches(), Branch::name);
    Map<Integer, Branch> left = new LinkedHashMap<>();
    for (String pattern : patterns) {
      matches(pattern, all).forEach(branch -> left.put(branch.id(), branch));
    }
    if (labels.isGiven()) {
      left.keySet()
          .retainAll(Set.copyOf(Lists.transform(db.select(patterns, labels.wanted()), Branch::id)));
    }
    boolean alone = left.size() == 1;
    while (!left.isEmpty()) {
      // A fork waits for its parent, so that it gets what that is given.
      List<Branch> wave =
          left.values().stream()
              .filter(each -> !left.containsKey(each.info().getParentId()))
              .toList();
      Workers.threads(AT_ONCE)
          .forEach(wave, branch -> done.put(branch.name(), rebase(branch, alone)));
      wave.forEach(branch -> left.remove(branch.id()));
    }
    List<Rebased> branches = List.copyOf(done.values());
    output.result(
        new Document(total(Lists.transform(branches, Rebased::report)), branches),
        String.join("\n", Lists.transform(branches, this::text)));
  }

  @Override
  public int exitCode() {
    return done.values().stream()
            .anyMatch(each -> each.error() != null || each.report().isStopped(options))
        ? 1
        : 0;
  }

  private static List<Branch> matches(String pattern, Map<String, Branch> all) {
    if (all.get(pattern) instanceof Branch named) {
      return List.of(named);
    }
    Glob glob = new Glob(pattern);
    List<Branch> forks =
        all.values().stream()
            .filter(
                each ->
                    glob.matches(each.name()) && each.forkedAt() != 0 && !each.info().getMirror())
            .toList();
    if (forks.isEmpty()) {
      throw new Failure("no fork matches '" + pattern + "'; `branchgraph branch list` shows them");
    }
    return forks;
  }

  /** One of many that fails does not stop the others. */
  private Rebased rebase(Branch branch, boolean alone) {
    Database db = branch.database();
    try {
      long stamp = at.isGiven() ? at.givenOn(db.branch(branch.parent().orElse(branch.name()))) : 0;
      MergeRequest request =
          options.request(branch.name(), branch.name()).setRebaseAt(stamp).build();
      return new Rebased(branch.name(), MergeReport.of(branch.mergeInto(branch, request)), null);
    } catch (BranchgraphException e) {
      if (alone) {
        throw e;
      }
      return new Rebased(
          branch.name(), MergeReport.of(MergeResult.getDefaultInstance()), e.getMessage());
    }
  }

  private static MergeReport total(List<MergeReport> reports) {
    return new MergeReport(
        reports.stream()
            .map(MergeReport::stamp)
            .filter(Objects::nonNull)
            .max(Long::compare)
            .orElse(null),
        reports.stream().flatMap(each -> each.conflicts().stream()).toList(),
        reports.stream().mapToLong(MergeReport::conflictCount).sum(),
        reports.stream().mapToLong(MergeReport::entities).sum(),
        reports.stream().mapToLong(MergeReport::links).sum());
  }

  private String text(Rebased each) {
    String outcome =
        each.error() != null
            ? each.error()
            : each.report().text(each.branch(), "the new fork", options);
    return each.branch() + (each.report().conflicts().isEmpty() ? ": " : ":\n") + outcome;
  }
}
