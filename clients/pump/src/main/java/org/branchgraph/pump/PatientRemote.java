package org.branchgraph.pump;

import com.google.common.collect.Comparators;
import io.grpc.MethodDescriptor;
import java.time.Duration;

/**
 * Waits longer for a cluster that has answered once: its address is right, and a job is at stake.
 */
public final class PatientRemote implements Remote {
  /** Nodes that crash faster than they start leave no majority until the crashes end. */
  private static final Duration OUTAGE_MAX = Duration.ofMinutes(10);

  private final Remote cluster;
  private volatile boolean hasAnswered;

  private PatientRemote(Remote cluster) {
    this.cluster = cluster;
  }

  /** The steps of one job share one, so that each knows of the answers to those before it. */
  public static Remote of(Remote cluster) {
    return cluster instanceof PatientRemote ? cluster : new PatientRemote(cluster);
  }

  @Override
  public <Q, R> R call(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    R reply =
        cluster.call(method, request, hasAnswered ? Comparators.max(timeout, OUTAGE_MAX) : timeout);
    hasAnswered = true;
    return reply;
  }
}
