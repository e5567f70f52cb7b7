package org.branchgraph.cli.query;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.branchgraph.cli.common.ClientOptions;
import org.branchgraph.cli.common.LabelOption;
import org.branchgraph.cli.common.MessageOption;
import org.branchgraph.cli.print.Props;
import org.branchgraph.client.Database;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.Query;
import org.branchgraph.client.QueryResult;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code @Mixin} of {@code query} and {@code shell}: where and how a query runs. */
public final class QueryOptions {
  private static final Pattern WILDCARD = Pattern.compile("[*?\\[]");

  @Option(
      names = "--branch",
      paramLabel = "GLOB",
      description = "The branch, or a glob to read many. Default: main.")
  String branch = "main";

  @Option(
      names = "--at",
      paramLabel = "WHEN",
      description = "A stamp, a tag, or an ISO 8601 time with a zone. Default: now.")
  @Nullable String when;

  @Option(
      names = "--param",
      paramLabel = "NAME=VALUE",
      description = "The value of $NAME: JSON (3, 2.5, true, [1,2], \"007\", null), or else text.")
  private List<String> parameters = new ArrayList<>();

  @Option(
      names = "--across",
      description =
          "Aggregate, sort and limit the rows of all branches together. branch() names a row's.")
  private boolean across;

  @Option(names = "--isolation", description = "strong or weak. Default: strong.")
  private Isolation isolation = Isolation.STRONG;

  /** For each page. {@link ClientOptions} has the option. */
  public Duration timeout = Duration.ofMinutes(1);

  @Mixin private MessageOption message;
  @Mixin private LabelOption labels;

  Map<String, @Nullable Object> parameters() {
    return Props.parse(parameters);
  }

  /** Looks the name up first, so that a slip is seen at once. */
  void use(Database db, String nameOrGlob) {
    branch = isGlob(nameOrGlob) ? nameOrGlob : db.branch(nameOrGlob).name();
  }

  private static boolean isGlob(String name) {
    return WILDCARD.matcher(name).find();
  }

  QueryResult run(Database db, String text, Map<String, @Nullable Object> values) {
    Query query = Query.of(text, values).isolation(isolation).timeout(timeout);
    query = when == null ? query : query.at(when);
    query = across ? query.across() : query;
    return across || isGlob(branch) || labels.isGiven()
        ? db.query(List.of(branch), labels.wanted(), query)
        : message.on(db.branch(branch)).query(query);
  }
}
