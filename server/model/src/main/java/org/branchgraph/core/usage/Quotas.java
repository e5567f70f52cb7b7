package org.branchgraph.core.usage;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;
import static org.branchgraph.core.runtime.Failure.Kind.QUOTA_EXCEEDED;

import java.util.Map;
import java.util.TreeMap;
import org.branchgraph.api.SetQuotaRequest;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.BranchStatus;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.ClientChange;

/** Limits on the branches that a user owns, and on what those store. */
public final class Quotas {
  /** In a request, removes a limit. */
  private static final long NO_LIMIT = -1;

  private static final CatalogTable<QuotaRules> RULES =
      new CatalogTable<>("quota-rules", QuotaRules.parser());
  private static final CatalogTable<Overdrafts> OVERDRAFTS =
      new CatalogTable<>("quota-overdrafts", Overdrafts.parser());

  /** By user. Each fork under a limit writes its user's row, so no two pass it together. */
  private static final CatalogTable<BranchCount> COUNTS =
      new CatalogTable<>("quota-count", BranchCount.parser());

  private Quotas() {}

  public static Map<String, QuotaLimits> rules(CatalogView catalog) {
    return catalog.get(RULES, "") instanceof QuotaRules rules ? rules.getUsersMap() : Map.of();
  }

  /** Each limit is the user's own, or else the default's. */
  public static QuotaLimits of(CatalogView catalog, String user) {
    Map<String, QuotaLimits> rules = rules(catalog);
    QuotaLimits none = QuotaLimits.getDefaultInstance();
    return rules.getOrDefault("", none).toBuilder()
        .mergeFrom(rules.getOrDefault(user, none))
        .build();
  }

  public static void set(ClientChange change, Catalog.Update update, SetQuotaRequest request) {
    if (Math.min(request.getBranches(), request.getBytes()) < NO_LIMIT) {
      throw INVALID_ARGUMENT.because("a quota cannot be negative");
    }
    change.requireUnchanged(update, RULES, "");
    Map<String, QuotaLimits> rules = new TreeMap<>(rules(update));
    QuotaLimits.Builder limits =
        rules.getOrDefault(request.getUser(), QuotaLimits.getDefaultInstance()).toBuilder();
    if (request.getBranches() == NO_LIMIT) {
      limits.clearBranches();
    } else if (request.hasBranches()) {
      limits.setBranches(request.getBranches());
    }
    if (request.getBytes() == NO_LIMIT) {
      limits.clearBytes();
    } else if (request.hasBytes()) {
      limits.setBytes(request.getBytes());
    }
    rules.put(request.getUser(), limits.build());
    rules.remove(request.getUser(), QuotaLimits.getDefaultInstance());
    update.put(RULES, "", QuotaRules.newBuilder().putAllUsers(rules).build());
  }

  /** Whether it counts as one of its owner's branches. A rebase's draft does not. */
  public static boolean counts(Branch branch) {
    return BranchStatus.of(branch).isListed() && !branch.getOwner().isEmpty();
  }

  /** Lets the update give the user so many more branches, or refuses. */
  public static void takeBranches(Catalog.Update update, String user, int more) {
    QuotaLimits limits = of(update, user);
    requireRoom(update.unguarded(), user);
    if (user.isEmpty() || more == 0 || !limits.hasBranches()) {
      return;
    }
    long rules = update.versionOf(RULES, "");
    BranchCount known = update.get(COUNTS, user);
    long owned =
        known != null
                && known.getCountedUnder() == rules
                && known.getMost() + more <= limits.getBranches()
            ? known.getMost()
            : update
                .unguarded()
                .branches()
                .filter(each -> counts(each) && each.getOwner().equals(user))
                .count();
    if (owned + more > limits.getBranches()) {
      throw QUOTA_EXCEEDED.because(
          "'%s' may own %s branches, and owns %s; delete some, or ask an admin for a higher quota"
              .formatted(user, limits.getBranches(), owned));
    }
    update.put(
        COUNTS,
        user,
        BranchCount.newBuilder().setMost(owned + more).setCountedUnder(rules).build());
  }

  public static Map<String, Long> overdrafts(CatalogView catalog) {
    return catalog.get(OVERDRAFTS, "") instanceof Overdrafts row ? row.getBytesMap() : Map.of();
  }

  public static void setOverdrafts(Catalog.Update update, Map<String, Long> bytes) {
    update.put(OVERDRAFTS, "", Overdrafts.newBuilder().putAllBytes(bytes).build());
  }

  public static boolean isTooMuch(CatalogView catalog, String user, long bytes) {
    QuotaLimits limits = of(catalog, user);
    return limits.hasBytes() && bytes > limits.getBytes();
  }

  /** Refuses if the user's branches stored too much when they were last measured. */
  public static void requireRoom(CatalogView catalog, String user) {
    long bytes = overdrafts(catalog).getOrDefault(user, 0L);
    if (isTooMuch(catalog, user, bytes)) {
      throw QUOTA_EXCEEDED.because(
          "the branches of '%s' may store %s bytes, and store %s; delete some, or ask an admin for a higher quota"
              .formatted(user, of(catalog, user).getBytes(), bytes));
    }
  }
}
