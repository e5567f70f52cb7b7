package org.branchgraph.core.cluster.placement;

import java.util.Objects;
import java.util.function.Predicate;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.cluster.Absence;
import org.branchgraph.core.cluster.NodeReport;
import org.branchgraph.core.cluster.status.AbsenceLog;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.cluster.status.Vitals;
import org.branchgraph.core.runtime.Stamps;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link AbsenceLog} up to date. */
final class NodeAbsences {

  /** Stands in the log like a node's address. */
  private static final String MAJORITY = "the catalog's majority";

  private NodeAbsences() {}

  static void plan(Census census, Attendance attendance, Plan plan, long now) {
    for (NodeRow node : census.nodes()) {
      String key = node.getAddress();
      Absence last = census.view.get(AbsenceLog.TABLE, key);
      long silentMillis = attendance.silentMillis(key);
      if (last != null && last.getUntil() == 0) {
        if (census.report(key) != null) {
          put(plan, node, "answers again", last, last.toBuilder().setUntil(now));
        }
      } else if (attendance.hasStopped(key) && !node.getAbsent() && !census.isRetired(node)) {
        Absence.Builder next = following(last).setSince(now - silentMillis * Stamps.MILLISECOND);
        put(plan, node, "does not answer", last, next);
      }
    }
    noteLossOfMajority(census, plan, now);
    census
        .view
        .rows(AbsenceLog.TABLE, "")
        .forEach((key, absence) -> expire(census, plan, key, absence, now));
  }

  /** Nobody took attendance meanwhile, but the nodes that ran know when the surveys paused. */
  private static void noteLossOfMajority(Census census, Plan plan, long now) {
    long since = 0;
    long until = now;
    for (NodeRow node : census.nodes()) {
      if (census.report(node.getAddress()) instanceof NodeReport report) {
        since = Math.max(since, report.getSurveyedUntil());
        until = Math.min(until, report.getSurveyedSince());
      }
    }
    Absence last = census.view.get(AbsenceLog.TABLE, MAJORITY);
    if (since > (last == null ? 0 : last.getUntil() - 1)
        && until - since >= Vitals.BREAK_MILLIS * Stamps.MILLISECOND
        && until > now - Vitals.DAY) {
      Absence next = following(last).setSince(since).setUntil(until).build();
      plan.note(
          "The catalog has a majority again",
          isStill(MAJORITY, last),
          update -> update.put(AbsenceLog.TABLE, MAJORITY, next));
    }
  }

  private static Absence.Builder following(@Nullable Absence last) {
    return Absence.newBuilder().setCount(last == null ? 1 : last.getCount() + 1);
  }

  private static void put(
      Plan plan, NodeRow node, String news, @Nullable Absence last, Absence.Builder next) {
    plan.note(
        "Node " + node.getName() + " " + news,
        isStill(node.getAddress(), last),
        update -> update.put(AbsenceLog.TABLE, node.getAddress(), next.build()));
  }

  /**
   * A placement controller that has just started may have planned on an old copy of the catalog.
   */
  private static Predicate<CatalogView> isStill(String key, @Nullable Absence absence) {
    return view -> Objects.equals(view.get(AbsenceLog.TABLE, key), absence);
  }

  private static void expire(Census census, Plan plan, String key, Absence absence, long now) {
    NodeRow node = census.view.get(CatalogTable.NODES, key);
    boolean lasts = absence.getUntil() == 0 && node != null && !census.isRetired(node);
    if (!lasts && Math.max(absence.getSince(), absence.getUntil()) < now - Vitals.DAY) {
      plan.note(
          "Forgetting the absence of " + key,
          isStill(key, absence),
          update -> update.remove(AbsenceLog.TABLE, key));
    }
  }
}
