package org.branchgraph.cli.branch;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.branchgraph.api.Rule;
import org.branchgraph.api.Violations;
import org.branchgraph.cli.common.BranchOption;
import org.branchgraph.cli.common.BulkCommand;
import org.branchgraph.cli.common.ClientCommand;
import org.branchgraph.cli.common.UsageException;
import org.branchgraph.cli.print.TextTable;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code rule} commands. */
@Command(
    name = "rule",
    description = "Set what merges and picks into a branch must not break.",
    subcommands = {
      RuleCommand.Create.class,
      RuleCommand.ListAll.class,
      RuleCommand.Drop.class,
      RuleCommand.Check.class
    })
public final class RuleCommand {
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Row(String name, String acyclic, List<String> unique, String query) {
    static Row of(Rule rule) {
      Rule.Unique unique = rule.getUnique();
      return new Row(
          rule.getName(),
          rule.getAcyclic(),
          rule.hasUnique() ? List.of(unique.getType(), unique.getProp()) : List.of(),
          rule.getQuery());
    }

    String text() {
      if (!unique.isEmpty()) {
        return "unique " + String.join(" ", unique);
      }
      return query.isEmpty() ? "acyclic " + acyclic : "no row from " + query;
    }
  }

  @Command(name = "create", description = "For admins: add a rule. Plain commits are not checked.")
  static final class Create extends ClientCommand {
    static final class Kind {
      @Option(names = "--acyclic", paramLabel = "TYPE", description = "No cycle of such links.")
      private @Nullable String acyclic;

      @Option(
          names = "--unique",
          arity = "2",
          paramLabel = "TYPE PROP",
          hideParamSyntax = true,
          description = "No two entities of the type with one value of the prop.")
      private List<String> unique = List.of();

      @Option(names = "--query", paramLabel = "TEXT", description = "It must give no row.")
      private @Nullable String query;
    }

    @Parameters(paramLabel = "NAME", description = "The rule.")
    private String name;

    @ArgGroup(multiplicity = "1")
    private Kind kind;

    @Mixin private BranchOption branch;

    @Override
    public void run(Database db) {
      Rule.Builder rule = Rule.newBuilder().setName(name);
      if (kind.acyclic != null) {
        rule.setAcyclic(kind.acyclic);
      } else if (kind.query != null) {
        rule.setQuery(kind.query);
      } else if (kind.unique.size() == 2) {
        rule.getUniqueBuilder().setType(kind.unique.getFirst()).setProp(kind.unique.getLast());
      } else {
        throw new UsageException("a rule has one unique prop; create a rule for each");
      }
      Branch target = branch.in(db);
      target.createRule(rule.build());
      output.result(
          Row.of(rule.build()),
          "Merges into %s must now pass %s. `rule check` lists what breaks it already."
              .formatted(target, name));
    }
  }

  @Command(name = "list", description = "List a branch's rules.")
  static final class ListAll extends ClientCommand {
    @Mixin private BranchOption branch;

    @Override
    public void run(Database db) {
      List<Row> rows = branch.in(db).rules().stream().map(Row::of).toList();
      var table = new TextTable("NAME", "RULE");
      rows.forEach(row -> table.row(row.name(), row.text()));
      output.result(Map.of("rules", rows), table.toString());
    }
  }

  @Command(name = "drop", description = "For admins: remove a rule.")
  static final class Drop extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The rule.")
    private String name;

    @Mixin private BranchOption branch;

    @Override
    public void run(Database db) {
      branch.in(db).dropRule(name);
      output.result(Map.of("dropped", name), "Dropped " + name + ".");
    }
  }

  @Command(name = "check", description = "List what breaks a branch's rules now.")
  static final class Check extends BulkCommand {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private record Entry(String rule, String id, String example) {}

    private record Document(boolean ok, List<Entry> violations, long count) {}

    @Mixin private BranchOption branch;

    private long count;

    @Override
    public void run(Database db) {
      Violations found = branch.in(db).checkRules(Comparators.max(TIMEOUT, db.config().timeout()));
      count = found.getCount();
      List<Entry> entries =
          found.getViolationsList().stream()
              .map(each -> new Entry(each.getRule(), each.getId(), each.getExample()))
              .toList();
      var table = new TextTable("RULE", "ENTITY", "EXAMPLE");
      entries.forEach(each -> table.row(each.rule(), each.id(), each.example()));
      output.result(
          new Document(count == 0, entries, count),
          count == 0 ? "No rule is broken." : table + "Violations: " + count + ".");
    }

    @Override
    public int exitCode() {
      return count == 0 ? 0 : 1;
    }
  }
}
