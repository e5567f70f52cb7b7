package org.branchgraph.core.merge;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;

import org.branchgraph.api.Activity;
import org.branchgraph.core.api.Caller;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.transaction.Gateway;
import org.branchgraph.core.usage.Task;

/** A large merge or a rebase, as operators see it. */
record JobTask(JobLease driver, String operation, Task.Label label) implements Task {
  private static final long CANCEL_MILLIS = 2000;

  static void show(JobLease driver, Caller caller, String operation, Promise<?> work) {
    Gateway gateway = driver.gateway();
    Task.Label label = new Task.Label(caller.user(), gateway.lane().nanos());
    gateway.sessions().tabs().show(new JobTask(driver, operation, label), work);
  }

  @Override
  public Activity.Builder describe() {
    Branch target = driver.gateway().catalog().view().branch(driver.job().getTarget());
    return Activity.newBuilder()
        .setOperation(operation)
        .setBranch(target == null ? "" : target.getName());
  }

  /** Takes an undecided job from its driver. The janitor then clears up, as after a crash. */
  @Override
  public boolean cancel(Failure reason) {
    Gateway gateway = driver.gateway();
    Job own = driver.job();
    return gateway
        .catalog()
        .update(
            gateway.lane().deadline(CANCEL_MILLIS),
            update -> {
              Job row = JobLease.jobOn(update, own.getTarget());
              if (row == null || row.getDriver() != own.getDriver() || row.hasEnding()) {
                return false;
              }
              // Not DENIED, which clients take for a merge that may yet have been made.
              Job.Builder orphan = row.toBuilder().clearDriver().clearTouchedAt();
              orphan.getEndingBuilder().setFailure(EXPIRED.name()).setReason(reason.getMessage());
              update.put(JobLease.JOBS, Integer.toString(own.getTarget()), orphan.build());
              return true;
            });
  }
}
