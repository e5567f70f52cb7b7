package org.branchgraph.core.merge.job;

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
import org.branchgraph.core.merge.Job;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * The right to move one {@link Job} on. It is renewed every second; whoever takes a silent job over
 * changes its row, and so keeps the former driver from deciding anything more.
 */
public final class JobLease {
  /** Keyed by the target's decimal id. */
  public static final CatalogTable<Job> JOBS = new CatalogTable<>("merging", Job.parser());

  private static final long RENEWAL_MILLIS = 1000;
  private static final long STEP_MILLIS = 120_000;
  private static final long WHOLE_MILLIS = 86_400_000;

  private final Lane lane;
  private final Catalog catalog;
  private final Clock clock;
  private Job job;
  private boolean ended;
  private Supplier<MergeProgress> progress = MergeProgress::getDefaultInstance;
  private Runnable leases = () -> {};

  private JobLease(Lane lane, Catalog catalog, Clock clock, Job job) {
    this.lane = lane;
    this.catalog = catalog;
    this.clock = clock;
    this.job = job;
  }

  /** Stores the row that the function gives, if it gives one, and drives that job. */
  public static Optional<JobLease> claim(
      Lane lane,
      Catalog catalog,
      Clock clock,
      Deadline deadline,
      Function<Catalog.Update, Optional<Job.Builder>> row) {
    long token = lane.random().nextLong();
    Optional<JobLease> driver =
        catalog
            .update(
                deadline,
                update -> row.apply(update).map(job -> store(clock, update, job.setDriver(token))))
            .map(job -> new JobLease(lane, catalog, clock, job));
    driver.ifPresent(each -> lane.start(each::keepAlive));
    return driver;
  }

  public static @Nullable Job jobOn(CatalogView catalog, int target) {
    return catalog.get(JOBS, Integer.toString(target));
  }

  /** As of this driver's last change. */
  public Job job() {
    return job;
  }

  /** The deadline for the next piece of work, unless the job has been lost. */
  public Deadline step() {
    if (ended) {
      throw lost();
    }
    return lane.deadline(STEP_MILLIS);
  }

  /** For work that cannot be cut into steps. It ends early only if the job is lost. */
  public Deadline whileItLasts() {
    return lane.deadline(WHOLE_MILLIS).abandonedWhen(() -> ended);
  }

  public void report(MergeProgress.Phase phase, Supplier<Float> share) {
    progress = () -> MergeProgress.newBuilder().setPhase(phase).setShare(share.get()).build();
  }

  /** Runs this now and at every renewal, to keep snapshots from being pruned. */
  public void lease(Runnable snapshots) {
    leases = snapshots;
    leases.run();
  }

  /** Changes the job's row, and with it whatever else. */
  public void change(BiConsumer<Catalog.Update, Job.Builder> change) {
    job = update(change);
  }

  /** Removes the job's row, and changes whatever else. */
  public void finish(Consumer<Catalog.Update> change) {
    catalog.change(
        step(),
        update -> {
          own(update);
          change.accept(update);
          update.remove(JOBS, Integer.toString(job.getTarget()));
        });
  }

  /** If the job is not finished, it will soon be taken over. */
  public void stop() {
    ended = true;
  }

  private Job update(BiConsumer<Catalog.Update, Job.Builder> change) {
    return catalog.update(
        step(),
        update -> {
          Job.Builder row = own(update).toBuilder().setProgress(progress.get());
          change.accept(update, row);
          return store(clock, update, row);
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
    for (lane.sleep(RENEWAL_MILLIS); !ended; lane.sleep(RENEWAL_MILLIS)) {
      leases.run();
      if (renewal.isDone()) {
        renewal = lane.spawn(() -> update((update, row) -> {}));
      }
    }
  }

  private static Job store(Clock clock, Catalog.Update update, Job.Builder row) {
    Job job = row.setTouchedAt(clock.now()).build();
    update.put(JOBS, Integer.toString(job.getTarget()), job);
    return job;
  }

  private static Failure lost() {
    return UNAVAILABLE.because("another node has taken the merge over");
  }
}
