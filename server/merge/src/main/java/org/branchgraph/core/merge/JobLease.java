package org.branchgraph.core.merge;

import static org.branchgraph.core.runtime.Failure.Kind.UNAVAILABLE;

import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.branchgraph.api.MergeProgress;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.catalog.CatalogTable;
import org.branchgraph.core.catalog.CatalogView;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.transaction.Gateway;
import org.jspecify.annotations.Nullable;

/**
 * The right to move one {@link Job} on. It is renewed every second; whoever takes a silent job over
 * changes its row, and so keeps the former driver from deciding anything more.
 */
final class JobLease {
  /** Keyed by the target's decimal id. */
  static final CatalogTable<Job> JOBS = new CatalogTable<>("merging", Job.parser());

  private static final long RENEWAL_MILLIS = 1000;
  private static final long STEP_MILLIS = 120_000;

  private final Gateway gateway;
  private Job job;
  private boolean ended;
  private Supplier<MergeProgress> progress = MergeProgress::getDefaultInstance;
  private Runnable leases = () -> {};

  private JobLease(Gateway gateway, Job job) {
    this.gateway = gateway;
    this.job = job;
  }

  /** Stores the row that the function gives, if it gives one, and drives that job. */
  static Optional<JobLease> claim(
      Gateway gateway, Deadline deadline, Function<Catalog.Update, Optional<Job.Builder>> row) {
    long token = gateway.lane().random().nextLong();
    Optional<JobLease> driver =
        gateway
            .catalog()
            .update(
                deadline,
                update ->
                    row.apply(update).map(job -> store(gateway, update, job.setDriver(token))))
            .map(job -> new JobLease(gateway, job));
    driver.ifPresent(each -> gateway.lane().start(each::keepAlive));
    return driver;
  }

  static @Nullable Job jobOn(CatalogView catalog, int target) {
    return catalog.get(JOBS, Integer.toString(target));
  }

  Gateway gateway() {
    return gateway;
  }

  /** As of this driver's last change. */
  Job job() {
    return job;
  }

  /** The deadline for the next piece of work, unless the job has been lost. */
  Deadline step() {
    if (ended) {
      throw lost();
    }
    return gateway.lane().deadline(STEP_MILLIS);
  }

  void report(MergeProgress.Phase phase, Supplier<Float> share) {
    progress = () -> MergeProgress.newBuilder().setPhase(phase).setShare(share.get()).build();
  }

  /** Runs this now and at every renewal, to keep snapshots from being pruned. */
  void lease(Runnable snapshots) {
    leases = snapshots;
    leases.run();
  }

  /** Changes the job's row, and with it whatever else. */
  void change(BiConsumer<Catalog.Update, Job.Builder> change) {
    job = update(change);
  }

  /** Removes the job's row, and changes whatever else. */
  void finish(Consumer<Catalog.Update> change) {
    gateway
        .catalog()
        .change(
            step(),
            update -> {
              own(update);
              change.accept(update);
              update.remove(JOBS, Integer.toString(job.getTarget()));
            });
  }

  /** If the job is not finished, it will soon be taken over. */
  void stop() {
    ended = true;
  }

  private Job update(BiConsumer<Catalog.Update, Job.Builder> change) {
    return gateway
        .catalog()
        .update(
            step(),
            update -> {
              Job.Builder row = own(update).toBuilder().setProgress(progress.get());
              change.accept(update, row);
              return store(gateway, update, row);
            });
  }

  private Job own(Catalog.Update update) {
    Job row = jobOn(update, job.getTarget());
    if (row == null || row.getDriver() != job.getDriver()) {
      stop();
      throw lost();
    }
    return row;
  }

  private void keepAlive() {
    Promise<Job> renewal = Promise.of(job);
    for (gateway.lane().sleep(RENEWAL_MILLIS); !ended; gateway.lane().sleep(RENEWAL_MILLIS)) {
      leases.run();
      if (renewal.isDone()) {
        renewal = gateway.lane().spawn(() -> update((update, row) -> {}));
      }
    }
  }

  private static Job store(Gateway gateway, Catalog.Update update, Job.Builder row) {
    Job job = row.setTouchedAt(gateway.clock().now()).build();
    update.put(JOBS, Integer.toString(job.getTarget()), job);
    return job;
  }

  private static Failure lost() {
    return UNAVAILABLE.because("another node has taken the merge over");
  }
}
