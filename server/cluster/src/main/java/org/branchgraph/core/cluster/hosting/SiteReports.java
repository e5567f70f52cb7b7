package org.branchgraph.core.cluster.hosting;

import java.util.List;
import org.branchgraph.core.cluster.Offer;
import org.branchgraph.core.cluster.ReplicaReport;
import org.branchgraph.core.cluster.Rules;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.runtime.Promise;
import org.jspecify.annotations.Nullable;

/**
 * The control lane's knowledge of one site. A lane that is overloaded answers late, which is when
 * the placement controller most needs to hear of it, so its last answer stands in for a while.
 */
public final class SiteReports {
  private static final long KEPT_MILLIS = 10_000;

  private static final long SAMPLE_NANOS = 900_000_000;

  private final Lane control;
  private final Site site;
  private @Nullable Promise<List<ReplicaReport>> asked;
  private List<ReplicaReport> latest = List.of();
  private Deadline keptUntil;

  // Written on the site's lane.
  private LaneSample sampled = new LaneSample(0, 0, 0);
  private volatile float busy;
  private volatile float computingPart = 1;
  private volatile List<Offer> offers = List.of();

  public SiteReports(Lane control, Site site) {
    this.control = control;
    this.site = site;
    keptUntil = control.deadline(0);
    site.lane().execute(() -> sampled = LaneSample.of(site.lane()));
  }

  /** Asks the site, unless it still owes an answer. */
  public Promise<List<ReplicaReport>> ask(Rules rules) {
    if (asked == null || asked.isDone()) {
      asked = control.spawn(() -> fetch(rules));
    }
    return asked;
  }

  public List<ReplicaReport> latest() {
    return keptUntil.passed() ? List.of() : latest;
  }

  public List<Offer> offers() {
    return keptUntil.passed() ? List.of() : offers;
  }

  /** The share of the time in which the lane had work, which is all of it if it owes an answer. */
  public float busy() {
    return asked == null || asked.isDone() ? busy : 1;
  }

  /** As {@link #busy}, without the time in which it waited for a core. */
  public float computing() {
    return busy() * computingPart;
  }

  private List<ReplicaReport.Builder> report(Rules rules) {
    LaneSample now = LaneSample.of(site.lane());
    LaneSample period = now.since(sampled);
    if (period.nanos() >= SAMPLE_NANOS) {
      busy = period.busy();
      computingPart = period.busy() > 0 ? period.computing() / period.busy() : 1;
      sampled = now;
    }
    offers = site.offers(rules);
    return site.report(rules);
  }

  private List<ReplicaReport> fetch(Rules rules) {
    latest =
        control.on(site.lane(), () -> report(rules)).await().stream()
            .map(ReplicaReport.Builder::build)
            .toList();
    keptUntil = control.deadline(KEPT_MILLIS);
    return latest;
  }
}
