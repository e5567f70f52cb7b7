package org.branchgraph.server;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.branchgraph.core.node.Figures;
import org.branchgraph.core.node.Node;
import org.branchgraph.server.front.Metrics;

/** Exports a node's {@link Figures}. They are NaN while the node cannot give them. */
final class ShardMetrics {
  private static final long PATIENCE_MILLIS = 1000;

  /** So that all figures of one scrape come from one question to the lanes. */
  private static final Duration KEPT = Duration.ofMillis(500);

  private final Supplier<Optional<Figures>> figures;

  ShardMetrics(Node node) {
    figures = Suppliers.memoizeWithExpiration(() -> ask(node), KEPT);
  }

  void register(Metrics metrics) {
    metrics.gauge(
        "lag_seconds", "Age of a weak read on the slowest replica", of(Figures::lagSeconds));
    metrics.gauge("shards_without_leader", "Replicas that know no leader", of(Figures::leaderless));
    metrics.gauge("shards_short_of_replicas", "Of those led here", of(Figures::shortOfReplicas));
    metrics.total("elections", "Terms led, by election or handover", of(Figures::elections));
    metrics.gauge("failing_jobs", "Background jobs that keep failing", of(Figures::failingJobs));
    metrics.gauge("pass_age_seconds", "Since the last collection", of(Figures::passAgeSeconds));
    metrics.gauge(
        "sync_sent_age_seconds", "Since chunks were cut here", of(Figures::syncSentAgeSeconds));
    metrics.gauge(
        "sync_received_age_seconds",
        "Since a mirror was published",
        of(Figures::syncReceivedAgeSeconds));
  }

  private DoubleSupplier of(ToDoubleFunction<Figures> figure) {
    return () -> figures.get().map(figure::applyAsDouble).orElse(Double.NaN);
  }

  private static Optional<Figures> ask(Node node) {
    try {
      return Optional.of(node.figures().get(PATIENCE_MILLIS, TimeUnit.MILLISECONDS));
    } catch (ExecutionException | TimeoutException e) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }
}
