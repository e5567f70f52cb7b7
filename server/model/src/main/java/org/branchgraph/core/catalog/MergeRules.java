package org.branchgraph.core.catalog;

import java.util.List;
import org.branchgraph.api.Rule;
import org.branchgraph.api.RuleList;

/** The rules that admins have set for merges into branches. */
public final class MergeRules {
  /** Keyed by decimal branch id. It stays when empty, for the sake of late copies of requests. */
  public static final CatalogTable<RuleList> TABLE = new CatalogTable<>("rules", RuleList.parser());

  private MergeRules() {}

  /** By name. */
  public static List<Rule> of(CatalogView catalog, int branch) {
    return catalog.get(TABLE, Integer.toString(branch)) instanceof RuleList row
        ? row.getRulesList()
        : List.of();
  }

  public static void set(Catalog.Update update, int branch, List<Rule> rules) {
    if (!rules.equals(of(update, branch))) {
      ClusterVersion.require(ClusterVersion.SINCE_0_6_0, update, "rules");
      update.put(TABLE, Integer.toString(branch), RuleList.newBuilder().addAllRules(rules).build());
    }
  }

  /** For a rebase, which must be able to end in a full catalog. */
  static void handOn(Catalog.Update update, int from, int to) {
    List<Rule> rules = of(update, from);
    if (!rules.equals(of(update, to))) {
      update.putRegardless(
          TABLE, Integer.toString(to), RuleList.newBuilder().addAllRules(rules).build());
    }
  }

  public static void forget(Catalog.Update update, int branch) {
    if (update.get(TABLE, Integer.toString(branch)) != null) {
      update.remove(TABLE, Integer.toString(branch));
    }
  }
}
