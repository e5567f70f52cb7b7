package org.branchgraph.core.branch;

import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.branchgraph.api.BranchUsage;
import org.branchgraph.api.QuotaList;
import org.branchgraph.api.UserQuota;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.Pins;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.shard.route.Router;
import org.branchgraph.core.usage.QuotaLimits;
import org.branchgraph.core.usage.Quotas;

/** What each user owns, as quotas count it. */
record OwnerUsage(Catalog catalog, Router router) {
  private static final long MEASURE_MILLIS = 20_000;

  /** Records who stores more than their quota. It costs nothing while there is no such quota. */
  void recordOverdrafts() {
    CatalogView catalogView = catalog.view();
    Map<String, Long> before = Quotas.overdrafts(catalogView);
    Map<String, Long> after = new TreeMap<>();
    Deadline deadline = router.lane().deadline(MEASURE_MILLIS);
    if (Quotas.rules(catalogView).values().stream().anyMatch(QuotaLimits::hasBytes)) {
      List<BranchUsage> usages = measure(user -> Quotas.of(catalogView, user).hasBytes(), deadline);
      after.putAll(bytesByOwner(usages));
      // A silent shard must not free its branches' owners.
      usages.stream()
          .filter(BranchUsage::getPartial)
          .forEach(
              each ->
                  after.merge(
                      each.getOwner(), before.getOrDefault(each.getOwner(), 0L), Math::max));
      after
          .entrySet()
          .removeIf(each -> !Quotas.isTooMuch(catalogView, each.getKey(), each.getValue()));
    }
    if (!after.equals(before)) {
      catalog.change(deadline, update -> Quotas.setOverdrafts(update, after));
    }
  }

  QuotaList list(Deadline deadline) {
    CatalogView catalogView = catalog.refresh(deadline);
    Map<String, Long> counts =
        catalogView
            .branches()
            .filter(Quotas::counts)
            .collect(Collectors.groupingBy(Branch::getOwner, Collectors.counting()));
    Map<String, Long> bytes = bytesByOwner(measure(user -> true, deadline));
    Set<String> users =
        new TreeSet<>(Sets.union(counts.keySet(), Quotas.rules(catalogView).keySet()));
    users.add("");

    QuotaList.Builder list = QuotaList.newBuilder();
    for (String user : users) {
      UserQuota.Builder quota =
          list.addQuotasBuilder()
              .setUser(user)
              .setBranchesUsed(counts.getOrDefault(user, 0L))
              .setBytesUsed(bytes.getOrDefault(user, 0L));
      QuotaLimits limits = Quotas.of(catalogView, user);
      if (limits.hasBranches()) {
        quota.setBranches(limits.getBranches());
      }
      if (limits.hasBytes()) {
        quota.setBytes(limits.getBytes());
      }
    }
    return list.build();
  }

  private List<BranchUsage> measure(Predicate<String> users, Deadline deadline) {
    Usage usage = new Usage(catalog, router);
    CatalogView catalogView = catalog.view();
    return usage.of(router.lane().offload(() -> stored(catalogView, users)).await(), deadline);
  }

  /** A deleted or replaced branch counts while it stays stored for its owner's forks or tags. */
  private static List<Branch> stored(CatalogView catalog, Predicate<String> users) {
    Map<Integer, Branch> found = new LinkedHashMap<>();
    for (Branch live : catalog.branches().filter(Quotas::counts).toList()) {
      Deque<Integer> needed = new ArrayDeque<>();
      if (users.test(live.getOwner())) {
        needed.add(live.getId());
      }
      while (!needed.isEmpty()) {
        Branch each = catalog.branch(needed.remove());
        if (each != null
            && each.getOwner().equals(live.getOwner())
            && found.put(each.getId(), each) == null) {
          needed.add(each.getParent());
          if (Quotas.counts(each)) {
            each.getTagHoldersList().stream()
                .filter(holder -> !Pins.named(catalog, holder).isEmpty())
                .forEach(needed::add);
          }
        }
      }
    }
    return List.copyOf(found.values());
  }

  private static Map<String, Long> bytesByOwner(List<BranchUsage> usages) {
    return usages.stream()
        .collect(Collectors.toMap(BranchUsage::getOwner, BranchUsage::getBytes, Long::sum));
  }
}
