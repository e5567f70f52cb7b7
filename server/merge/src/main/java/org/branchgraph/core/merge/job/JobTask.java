package org.branchgraph.core.merge.job;

import static org.branchgraph.core.runtime.Failure.Kind.EXPIRED;

import org.branchgraph.api.Activity;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.merge.Job;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.usage.Task;

/** A large merge or a rebase, as operators see it. */
public record JobTask(
    Lane lane, Catalog catalog, JobLease driver, String operation, Task.Label label)
    implements Task {
  private static final long CANCEL_MILLIS = 2000;

  @Override
  public Activity.Builder describe() {
    Branch target = catalog.view().branch(driver.job().getTarget());
    return Activity.newBuilder()
        .setOperation(operation)
        .setBranch(target == null ? "" : target.getName());
  }

  /** Takes an undecided job from its driver. The janitor then clears up, as after a crash. */
  @Override
  public boolean cancel(Failure reason) {

    Job own = driver.job();
    return catalog.update(
        lane.deadline(CANCEL_MILLIS),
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
