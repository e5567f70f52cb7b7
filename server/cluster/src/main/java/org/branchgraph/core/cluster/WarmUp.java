package org.branchgraph.core.cluster;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Makes a process that has just started fit for much work, without touching the cluster. */
@FunctionalInterface
public interface WarmUp {
  /**
   * Returns at once. The result fails if the process is left less than warm.
   *
   * @param wanted turns false if it should end early; any thread may ask
   */
  CompletableFuture<?> start(BooleanSupplier wanted);
}
