package org.branchgraph.core.merge.rules;

import static org.branchgraph.core.runtime.Failure.Kind.ALREADY_EXISTS;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.NOT_FOUND;

import com.google.common.base.Utf8;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.branchgraph.api.Accepted;
import org.branchgraph.api.BranchName;
import org.branchgraph.api.BranchRulesGrpc;
import org.branchgraph.api.ChangeRuleRequest;
import org.branchgraph.api.Rule;
import org.branchgraph.api.RuleList;
import org.branchgraph.api.Violations;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.branch.BranchNames;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClientChange;
import org.branchgraph.core.catalog.MergeRules;
import org.branchgraph.core.catalog.Receipt;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.view.Views;

/**
 * The public calls on rules.
 *
 * @param queryCheck refuses a text that is no query, or one that writes
 */
public record RuleApi(
    Catalog catalog,
    Clock clock,
    Views views,
    RuleChecker checker,
    BiConsumer<String, Deadline> queryCheck) {
  private static final int RULES_MAX = 32;
  private static final int QUERY_BYTES_MAX = 4096;

  public void register(Api api) {
    api.serve(BranchRulesGrpc.getChangeRuleMethod(), Caller.Role.ADMIN, this::change);
    api.serve(BranchRulesGrpc.getListRulesMethod(), Caller.Role.READER, this::list);
    api.serve(BranchRulesGrpc.getCheckRulesMethod(), Caller.Role.READER, this::check);
  }

  private RuleList list(Caller caller, BranchName request, Deadline deadline) {
    CatalogView view = catalog.refresh(deadline);
    int branch = BranchNames.require(view, request.getName()).getId();
    return RuleList.newBuilder().addAllRules(MergeRules.of(view, branch)).build();
  }

  private Violations check(Caller caller, BranchName request, Deadline deadline) {
    CatalogView view = catalog.refresh(deadline);
    Branch branch = BranchNames.require(view, request.getName());
    long stamp = views.latest(branch, deadline).stamp();
    // The rest is for saying which rule ran out of time.
    Deadline most = deadline.within(deadline.millisLeft() * 9 / 10);
    return checker.check(MergeRules.of(view, branch.getId()), branch.getId(), stamp, null, most);
  }

  private Accepted change(Caller caller, ChangeRuleRequest request, Deadline deadline) {
    ClientChange change = ClientChange.of(caller.token(), request, catalog, clock, deadline);
    change.prepareAndMake(
        () -> {
          if (!request.hasDrop()) {
            requireSound(request.getCreate(), deadline);
          }
          return update -> {
            Branch branch =
                change.requireUnchanged(update, BranchNames.require(update, request.getBranch()));
            change.requireUnchanged(update, MergeRules.TABLE, Integer.toString(branch.getId()));
            if (branch.getMirror()) {
              throw INVALID_ARGUMENT.because("nothing is merged into a mirror, so it has no rules");
            }
            MergeRules.set(
                update, branch.getId(), changed(MergeRules.of(update, branch.getId()), request));
            return Receipt.newBuilder();
          };
        });
    return Accepted.getDefaultInstance();
  }

  private static List<Rule> changed(List<Rule> present, ChangeRuleRequest request) {
    Map<String, Rule> rules = new TreeMap<>(Maps.uniqueIndex(present, Rule::getName));
    Rule created = request.getCreate();
    if (request.hasDrop()) {
      if (rules.remove(request.getDrop()) == null) {
        throw NOT_FOUND.because("the branch has no rule '" + request.getDrop() + "'");
      }
    } else if (rules.put(created.getName(), created) != null) {
      throw ALREADY_EXISTS.because(
          "the branch has a rule '" + created.getName() + "'; drop it first");
    } else if (rules.size() > RULES_MAX) {
      throw INVALID_ARGUMENT.because("a branch may have " + RULES_MAX + " rules; drop one");
    }
    return List.copyOf(rules.values());
  }

  private void requireSound(Rule rule, Deadline deadline) {
    BranchNames.check("rule", rule.getName());
    switch (rule.getKindCase()) {
      case ACYCLIC -> requireName("link type", rule.getAcyclic());
      case UNIQUE -> {
        requireName("type", rule.getUnique().getType());
        requireName("prop name", rule.getUnique().getProp());
      }
      case QUERY -> {
        if (Utf8.encodedLength(rule.getQuery()) > QUERY_BYTES_MAX) {
          throw INVALID_ARGUMENT.because("a rule's query may have " + QUERY_BYTES_MAX + " bytes");
        }
        queryCheck.accept(rule.getQuery(), deadline);
      }
      case KIND_NOT_SET ->
          throw INVALID_ARGUMENT.because("a rule needs a link type, a unique prop or a query");
    }
  }

  private static void requireName(String what, String name) {
    Limits.checkName(what, name);
    if (name.isEmpty()) {
      throw INVALID_ARGUMENT.because("the rule's " + what + " is empty");
    }
  }
}
