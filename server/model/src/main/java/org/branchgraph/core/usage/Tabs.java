package org.branchgraph.core.usage;

import com.google.common.collect.Iterables;
import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.branchgraph.api.Activity;
import org.branchgraph.api.ActivityReport;
import org.branchgraph.api.LogRequest;
import org.branchgraph.api.MergeResult;
import org.branchgraph.api.UsageReport;
import org.branchgraph.api.UsageRequest;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/** One lane's users: what they are doing there, and what they have used. */
public final class Tabs {
  private static final int ID_DIGITS = 12;

  private final Lane lane;
  private final Supplier<Stream<? extends Task>> transactions;
  private final UsageHistory history;
  private final Map<String, UsageMeter> byUser = new LinkedHashMap<>();
  private final Set<Task> calls = new LinkedHashSet<>();

  public Tabs(Lane lane, LongSupplier unixMillis, Supplier<Stream<? extends Task>> transactions) {
    this.lane = lane;
    this.transactions = transactions;
    history = new UsageHistory(lane, unixMillis);
  }

  public UsageMeter of(String user) {
    return byUser.computeIfAbsent(user, unused -> new UsageMeter(user, lane, history));
  }

  /** Lists work that outlasts its call, until it is done. */
  public void show(Task job, Promise<?> work) {
    calls.add(job);
    work.onDone(unused -> calls.remove(job));
  }

  /** Call it every few seconds. */
  public void closePeriod() {
    history.closePeriod(
        byUser.values().stream()
            .map(UsageMeter::take)
            .filter(
                each ->
                    each.getCpuSeconds() + each.getReads() + each.getCommits() + each.getBytes()
                        > 0)
            .toList(),
        byUser.values().stream().flatMap(meter -> meter.takeSlowest().stream()).toList());
  }

  /** Loads what this one of so many lanes had served before the node started, and stores more. */
  public void keepIn(Store store, int laneNumber, int lanes) {
    history.keepIn(store, laneNumber, lanes);
  }

  /** For a node that is about to stop. */
  public void save() {
    closePeriod();
    history.save();
  }

  /** Serves a unary call on the user's tab. The calling fiber waits for it. */
  public <Q, R> R serve(
      String user,
      MethodDescriptor<Q, R> method,
      Q request,
      Deadline deadline,
      Function<Deadline, R> work) {
    UsageMeter meter = of(user);
    Call call = new Call(new Task.Label(user, lane.nanos()), method);
    Deadline watched =
        deadline.abandonedWhen(() -> call.cancelled != null || deadline.abandoned().getAsBoolean());
    calls.add(call);
    Promise<R> result = meter.stopwatch().spawn(() -> work.apply(watched));
    result.settle();
    calls.remove(call);

    // A watch waits on purpose.
    if (!(request instanceof LogRequest log && log.getFollow())) {
      meter.answered(call, call.label.beganNanos);
    }
    if (call.cancelled != null) {
      throw call.cancelled;
    }
    R reply = result.await();
    meter.countBytes(size(request) + size(reply));
    if (method.isSafe()) {
      meter.countRead();
    } else if (reply instanceof MergeResult merge && merge.getStamp() != 0) {
      meter.countCommit();
    }
    return reply;
  }

  private static long size(Object message) {
    return ((MessageLite) message).getSerializedSize();
  }

  UsageReport usage(UsageRequest asked, String node) {
    closePeriod();
    UsageReport.Builder usage = lane.offload(history.sum(asked)::get).await().toBuilder();
    usage.getSlowestBuilderList().forEach(each -> each.setNode(node));
    return (history.hasRunFor(asked.getMillis()) ? usage : usage.addStarted(node)).build();
  }

  /** With a reason, it cancels them, and lists only those that it could. */
  ActivityReport find(TaskSearch wanted, @Nullable Failure reason, String node) {
    List<Task> found = new ArrayList<>(calls);
    transactions.get().forEach(found::add);
    found.removeIf(
        task -> !matches(wanted, task.label()) || (reason != null && !task.cancel(reason)));
    found.sort(Comparator.comparingLong(task -> task.label().beganNanos));

    ActivityReport.Builder report = ActivityReport.newBuilder().setTotal(found.size());
    for (Task task : Iterables.limit(found, UsageReports.ACTIVITIES_MAX)) {
      Task.Label label = task.label();
      if (label.id.isEmpty()) {
        label.id = HexFormat.of().toHexDigits(lane.random().nextLong(), ID_DIGITS);
      }
      Activity.Builder activity = task.describe().setId(label.id).setUser(label.user).setNode(node);
      if (task.isIdle()) {
        activity.setOperation("idle");
      }
      report.addActivities(history.lasting(activity, lane.nanos() - label.beganNanos));
    }
    return report.build();
  }

  private static boolean matches(TaskSearch wanted, Task.Label label) {
    return (wanted.getUser().isEmpty() || wanted.getUser().equals(label.user))
        && (wanted.getId().isEmpty() || wanted.getId().equals(label.id));
  }

  private static final class Call implements Task {
    final Task.Label label;
    final MethodDescriptor<?, ?> method;
    @Nullable Failure cancelled;

    Call(Task.Label label, MethodDescriptor<?, ?> method) {
      this.label = label;
      this.method = method;
    }

    @Override
    public Task.Label label() {
      return label;
    }

    @Override
    public Activity.Builder describe() {
      return Activity.newBuilder().setOperation(String.valueOf(method.getBareMethodName()));
    }

    @Override
    public boolean cancel(Failure reason) {
      cancelled = method.isSafe() ? reason : null;
      return cancelled != null;
    }
  }
}
