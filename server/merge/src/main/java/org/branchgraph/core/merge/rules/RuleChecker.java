package org.branchgraph.core.merge.rules;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.HashCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import org.branchgraph.api.Begin;
import org.branchgraph.api.Datum;
import org.branchgraph.api.Query;
import org.branchgraph.api.Rule;
import org.branchgraph.api.Violations;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.transaction.Overlay;
import org.branchgraph.core.transaction.Transaction;
import org.branchgraph.core.transaction.Transactions;
import org.branchgraph.core.transaction.session.QueryEngine;
import org.jspecify.annotations.Nullable;

/**
 * Finds what breaks rules. A rule that cannot be evaluated counts as broken.
 *
 * @param unorderedLevels of a query's text: for each column, how many levels of nested lists have
 *     no order of their own
 */
public record RuleChecker(
    Transactions transactions,
    QueryEngine.Factory engines,
    HeapBudget heap,
    BiFunction<String, Deadline, Map<String, Integer>> unorderedLevels) {
  private static final int LISTED_PER_RULE = 100;
  private static final int EXAMPLE_LENGTH_MAX = 400;

  /** An index is asked for no more at once. */
  private static final int VALUES_MAX = 20_000;

  /** Takes a violation. */
  interface Findings {
    void add(String id, String example);
  }

  /**
   * @param outcome if given, only the violations that it adds to the branch are wanted
   */
  public Violations check(
      List<Rule> rules, int branch, long stamp, @Nullable Overlay outcome, Deadline deadline) {
    Violations.Builder all = Violations.newBuilder();
    for (Rule rule : rules) {
      int listedBefore = all.getViolationsCount();
      Findings findings =
          (id, example) -> {
            all.setCount(all.getCount() + 1);
            if (all.getViolationsCount() - listedBefore < LISTED_PER_RULE) {
              all.addViolationsBuilder()
                  .setRule(rule.getName())
                  .setId(id)
                  .setExample(Ascii.truncate(example, EXAMPLE_LENGTH_MAX, "..."));
            }
          };
      try (Account memory = heap.open();
          GraphState before = open(branch, stamp, null, deadline);
          GraphState after = outcome == null ? null : open(branch, stamp, outcome, deadline)) {
        evaluate(rule, before, after, memory, findings);
      } catch (Failure failure) {
        if (failure.isTransient() && !isOutOfTime(deadline)) {
          throw failure;
        }
        findings.add("", "the rule could not be evaluated: " + failure.getMessage());
      }
    }
    return all.build();
  }

  public static boolean isOutOfTime(Deadline deadline) {
    return deadline.millisLeft() < Deadline.LONGEST_PAUSE_MILLIS;
  }

  private GraphState open(int branch, long stamp, @Nullable Overlay outcome, Deadline deadline) {
    Begin begin = Begin.newBuilder().setBranch(branch).setAt(stamp).build();
    Transaction tx = transactions.begin(begin, Transaction.Kind.SYSTEM, deadline);
    return new GraphState(transactions, tx, outcome, engines, heap.open());
  }

  private void evaluate(
      Rule rule, GraphState before, @Nullable GraphState after, Account memory, Findings findings) {
    switch (rule.getKindCase()) {
      case ACYCLIC -> {
        var search = new CycleSearch(rule.getAcyclic(), memory, before.deadline());
        if (after == null) {
          search.findAll(before, findings);
        } else {
          search.findAdded(before, after, findings);
        }
      }
      case UNIQUE -> {
        if (duplicates(rule.getUnique(), after) instanceof Query query) {
          newRows(query, before, after, memory, findings);
        }
      }
      case QUERY ->
          newRows(
              Query.newBuilder().setText(rule.getQuery()).build(), before, after, memory, findings);
      case KIND_NOT_SET -> throw INVALID_ARGUMENT.because("it is from a later release");
    }
  }

  /** Gives each entity that shares its value. Null if the merge cannot have added one. */
  private static @Nullable Query duplicates(Rule.Unique unique, @Nullable GraphState after) {
    String type = quoted(unique.getType());
    String prop = "n." + quoted(unique.getProp());
    String text =
        ("MATCH (n:%s) WHERE %s %s WITH %2$s AS value, collect(n) AS same WHERE size(same) > 1"
            + " UNWIND same AS n RETURN n, %2$s");
    List<Datum> ids = after == null ? null : givenValues(after.outcome(), unique.getProp());
    if (after == null || ids == null) {
      // NaN equals nothing.
      return Query.newBuilder().setText(text.formatted(type, prop, "= " + prop)).build();
    }
    if (ids.isEmpty()) {
      return null;
    }
    Query.Builder values =
        Query.newBuilder()
            .setText(
                "UNWIND $ids AS id MATCH (n:%s {`~id`: id}) RETURN collect(DISTINCT %s)"
                    .formatted(type, prop))
            .addParameterNames("ids")
            .addParameters(Datum.newBuilder().setList(ids.size()))
            .addAllParameters(ids);
    Query.Builder query =
        Query.newBuilder()
            .setText(text.formatted(type, prop, "IN $values"))
            .addParameterNames("values");
    after.pages(values.build(), page -> query.addAllParameters(page.getValuesList()));
    return query.getParameters(0).getList() == 0 ? null : query.build();
  }

  /** The ids of the entities that may get another value or type. Null if they are too many. */
  private static @Nullable List<Datum> givenValues(Overlay outcome, String prop) {
    List<Datum> ids = new ArrayList<>();
    for (Span span = Spans.all(); span != null && ids.size() <= VALUES_MAX; ) {
      Page page = outcome.read(List.of(span)).getFirst();
      for (PageCursor record = PageCursor.of(page); record.valid(); record.next()) {
        if (record.isLive()
            && (record.part() == Part.HEADER
                || (record.part() == Part.PROP
                    && Keys.rest(record.key()).getFirst().equals(prop)))) {
          ids.add(Datum.newBuilder().setText(Keys.entity(record.key())).build());
        }
      }
      span = Spans.after(span, page);
    }
    return ids.size() <= VALUES_MAX ? ids : null;
  }

  private static String quoted(String name) {
    return "`" + name.replace("`", "``") + "`";
  }

  /** The rows that the result has more often than the target; without a merge, all rows. */
  private void newRows(
      Query query,
      GraphState before,
      @Nullable GraphState after,
      Account memory,
      Findings findings) {
    Map<String, Integer> unordered = unorderedLevels.apply(query.getText(), before.deadline());
    if (after == null) {
      before.rows(query, unordered, row -> findings.add(row.id(), row.text()));
      return;
    }
    Multiset<HashCode> known = HashMultiset.create();
    AtomicBoolean isRead = new AtomicBoolean();
    after.rows(
        query,
        unordered,
        row -> {
          if (!isRead.getAndSet(true)) {
            before.rows(
                query,
                unordered,
                old -> {
                  memory.keep(ResultRow.BYTES_PER_HASH);
                  known.add(old.hash());
                });
          }
          if (!known.remove(row.hash())) {
            findings.add(row.id(), row.text());
          }
        });
  }
}
