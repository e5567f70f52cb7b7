package org.branchgraph.core.usage;

import static org.branchgraph.core.runtime.Failure.Kind.DENIED;
import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.branchgraph.api.ActivitiesGrpc;
import org.branchgraph.api.Activity;
import org.branchgraph.api.ActivityReport;
import org.branchgraph.api.ActivityRequest;
import org.branchgraph.api.UsageReport;
import org.branchgraph.api.UsageRequest;
import org.branchgraph.core.api.Api;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.ClusterVersion;
import org.branchgraph.core.catalog.NodeRow;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.net.Method;
import org.branchgraph.core.net.Rpc;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.HeapBudget;
import org.branchgraph.core.runtime.JobGate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the Activities calls on one lane. */
public final class ActivityApi {
  private static final Logger LOG = LoggerFactory.getLogger(ActivityApi.class);
  private static final Method<TaskSearch, ActivityReport> TASKS =
      new Method<>("usage.tasks", TaskSearch.parser(), ActivityReport.parser());
  private static final Method<UsageRequest, UsageReport> USAGE =
      new Method<>("usage.past", UsageRequest.parser(), UsageReport.parser());
  private static final int CALLS_AT_ONCE = 4;
  private static final int CALLS_WAITING = 64;

  private final Rpc rpc;
  private final Catalog catalog;
  private final Tabs tabs;
  private final ClusterWideQuery<TaskSearch, ActivityReport> tasks;
  private final ClusterWideQuery<UsageRequest, UsageReport> usages;
  private final JobGate gate;

  /**
   * @param lanes how many of this node's lanes serve clients
   */
  public ActivityApi(Rpc rpc, int lanes, Catalog catalog, HeapBudget heap, Tabs tabs) {
    this.rpc = rpc;
    this.catalog = catalog;
    this.tabs = tabs;
    gate = new JobGate(rpc.lane(), heap, CALLS_AT_ONCE, CALLS_WAITING);
    tasks = new ClusterWideQuery<>(rpc, lanes, TASKS, this::findHere, UsageReports::join);
    usages =
        new ClusterWideQuery<>(
            rpc, lanes, USAGE, asked -> tabs.usage(asked, nodeName()), UsageReports::sum);
  }

  public void register(Api api) {
    api.serve(
        ActivitiesGrpc.getListActivityMethod(),
        Caller.Role.READER,
        (caller, request, deadline) -> find(caller, TaskSearch.newBuilder(), request, deadline));
    api.serve(ActivitiesGrpc.getCancelMethod(), Caller.Role.READER, this::cancel);
    api.serve(ActivitiesGrpc.getGetUsageMethod(), Caller.Role.READER, this::usage);
  }

  private ActivityReport cancel(Caller caller, ActivityRequest request, Deadline deadline) {
    if (request.getUser().isEmpty() && request.getId().isEmpty()) {
      throw INVALID_ARGUMENT.because("give an id that `activity` lists, or a user");
    } else if (!request.getUser().isEmpty() && !request.getUser().equals(caller.user())) {
      caller.require(Caller.Role.ADMIN);
    }
    ActivityRequest allowed =
        caller.role() == Caller.Role.ADMIN
            ? request
            : request.toBuilder().setUser(caller.user()).build();
    ActivityReport ended =
        find(caller, TaskSearch.newBuilder().setCancelledBy(caller.user()), allowed, deadline);
    if (ended.getActivitiesCount() > 0) {
      Set<String> users =
          new TreeSet<>(Lists.transform(ended.getActivitiesList(), Activity::getUser));
      LOG.info("User '{}' cancelled work of {}", caller.user(), users);
    } else if (!allowed.equals(request)
        && find(caller, TaskSearch.newBuilder(), request, deadline).getActivitiesList().stream()
            .anyMatch(each -> !each.getUser().equals(caller.user()))) {
      caller.require(Caller.Role.ADMIN);
    }
    return ended;
  }

  private ActivityReport find(
      Caller caller, TaskSearch.Builder search, ActivityRequest wanted, Deadline deadline) {
    Limits.checkName("user or id", wanted.getUser() + wanted.getId());
    search.setUser(wanted.getUser()).setId(wanted.getId());
    ActivityReport.Builder report =
        gate
            .pass(
                caller.user(),
                deadline,
                () ->
                    tasks.ask(
                        catalog.view(),
                        search.build(),
                        node -> ActivityReport.newBuilder().addSilent(node).build(),
                        deadline))
            .toBuilder();
    hideQueries(caller, report.getActivitiesBuilderList());
    return report.build();
  }

  private ActivityReport findHere(TaskSearch search) {
    String by = search.getCancelledBy();
    return tabs.find(
        search,
        by.isEmpty() ? null : DENIED.because("this work was cancelled by '" + by + "'"),
        nodeName());
  }

  private UsageReport usage(Caller caller, UsageRequest request, Deadline deadline) {
    if (request.getMillis() <= 0) {
      throw INVALID_ARGUMENT.because("the time to look back must be positive");
    }
    Limits.checkName("user or operation", request.getUser() + request.getOperation());
    if (request.getUntilMillis() < 0 || request.getUntilMillis() >= request.getMillis()) {
      throw INVALID_ARGUMENT.because("`until` must be a shorter time ago than `since`");
    }
    UsageRequest all = UsageRequest.newBuilder().setMillis(request.getMillis()).build();
    UsageRequest asked =
        all.toBuilder()
            .setUser(request.getUser())
            .setOperation(request.getOperation())
            .setUntilMillis(request.getUntilMillis())
            .build();
    if (!asked.equals(all)) {
      ClusterVersion.require(ClusterVersion.SINCE_0_6_0, catalog.view(), "filters for `slow`");
    }
    UsageReport.Builder report =
        gate
            .pass(
                caller.user(),
                deadline,
                () ->
                    usages.ask(
                        catalog.view(),
                        asked,
                        node -> UsageReport.newBuilder().addSilent(node).build(),
                        deadline))
            .toBuilder();
    hideQueries(caller, report.getSlowestBuilderList());
    return report.setNarrowed(!asked.equals(all)).build();
  }

  private static void hideQueries(Caller caller, List<Activity.Builder> activities) {
    if (caller.role() != Caller.Role.ADMIN) {
      activities.stream()
          .filter(each -> !each.getUser().equals(caller.user()))
          .forEach(Activity.Builder::clearQuery);
    }
  }

  private String nodeName() {
    NodeRow self = catalog.view().get(CatalogTable.NODES, rpc.self());
    return self == null ? rpc.self() : self.getName();
  }
}
