package org.branchgraph.server.front;

import com.google.common.base.Ascii;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.branchgraph.api.ErrorCode;
import org.branchgraph.api.Problem;
import org.branchgraph.api.Request;
import org.branchgraph.core.cluster.Timings;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.transaction.read.ReplyBatch;
import org.branchgraph.core.transaction.read.ReplyDraft;

/** A node's figures for Prometheus. Thread-safe. */
public final class Metrics {
  static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private static final String PREFIX = "branchgraph_";
  private static final int TIME_ONE_REQUEST_IN = 16;
  private static final int TIMED_REQUESTS_MAX = 4096;
  private static final double[] BUCKET_SECONDS = {
    0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10
  };

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Gauge sessions =
      Gauge.builder().name(PREFIX + "sessions").help("Open sessions of clients").register(registry);
  private final LongAdder requests = new LongAdder();
  private final LongAdder commits = new LongAdder();
  private final Counter problems = counter("problems", "Requests that failed", "code");
  private final Histogram requestSeconds =
      histogram("request_seconds", "Time to answer, for a sample of requests", "operation");
  private final Histogram callSeconds =
      histogram("call_seconds", "Time to answer a unary call", "method", "status");

  private final LongAdder refusals = new LongAdder();

  public Metrics() {
    ProcessMetrics.register(registry);
    total("requests", "Requests in transactions", requests::sum);
    total("commits", "Commits acknowledged to clients", commits::sum);
  }

  /** Adds a figure that is worked out at each scrape. */
  public void gauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(out -> out.call(value.getAsDouble()))
        .register(registry);
  }

  /** Adds a running total that is worked out at each scrape. */
  public void total(String name, String help, DoubleSupplier value) {
    CounterWithCallback.builder()
        .name(PREFIX + name)
        .help(help)
        .callback(out -> out.call(value.getAsDouble()))
        .register(registry);
  }

  /** The latest request times. Ask for them on the given lane. */
  public Supplier<Timings> recentTimings(Lane lane) {
    return new RecentLatency(requestSeconds, lane);
  }

  /** How many requests and calls have been answered with {@code UNAVAILABLE}. */
  public long refusals() {
    return refusals.sum();
  }

  byte[] scrape() {
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, registry.scrape());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toByteArray();
  }

  void called(MethodDescriptor<?, ?> method, Status status, long nanos) {
    callSeconds
        .labelValues(method.getBareMethodName(), status.getCode().name())
        .observe(nanos / 1e9);
    if (status.getCode() == Status.Code.UNAVAILABLE) {
      refusals.increment();
    }
  }

  Session openSession() {
    sessions.inc();
    return new Session();
  }

  /** Meters one stream, on that stream's lane. */
  final class Session {
    private record Timed(Request.OperationCase operation, long startNanos) {}

    private final Long2ObjectMap<Timed> timed = new Long2ObjectOpenHashMap<>();

    void received(long requestId, Request.OperationCase operation) {
      requests.increment();
      if (ThreadLocalRandom.current().nextInt(TIME_ONE_REQUEST_IN) == 0
          && operation != Request.OperationCase.ROLLBACK
          && timed.size() < TIMED_REQUESTS_MAX) {
        timed.put(requestId, new Timed(operation, System.nanoTime()));
      }
    }

    void replied(ReplyBatch batch) {
      int committed = 0;
      for (ReplyDraft reply : batch.replies()) {
        Problem problem = reply.problem();
        if (reply.hasCommitted()) {
          committed++;
        } else if (problem != null) {
          problems.labelValues(problem.getCode().name()).inc();
          refusals.add(problem.getCode() == ErrorCode.UNAVAILABLE ? 1 : 0);
        }
        Timed request = timed.isEmpty() ? null : timed.remove(reply.id());
        if (request != null) {
          requestSeconds
              .labelValues(Ascii.toLowerCase(request.operation().name()))
              .observe((System.nanoTime() - request.startNanos()) / 1e9);
        }
      }
      if (committed > 0) {
        commits.add(committed);
      }
    }

    void close() {
      sessions.dec();
    }
  }

  private Counter counter(String name, String help, String... labels) {
    return Counter.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames(labels)
        .withoutExemplars()
        .register(registry);
  }

  private Histogram histogram(String name, String help, String... labels) {
    return Histogram.builder()
        .name(PREFIX + name)
        .help(help)
        .labelNames(labels)
        .classicOnly()
        .classicUpperBounds(BUCKET_SECONDS)
        .withoutExemplars()
        .register(registry);
  }
}
