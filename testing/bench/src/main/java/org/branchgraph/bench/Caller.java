package org.branchgraph.bench;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.branchgraph.client.Branch;

/**
 * Makes the mix's calls through one of the clients. A read fails if it lacks an entity or props.
 */
sealed interface Caller permits JavaCaller, PythonCaller {
  /** Commits weakly, and gives the stamp. */
  CompletableFuture<Long> edit(Branch branch, Consumer<Edits> edits);

  /** Reads as many hops as the workload says, and gives the number of links that this showed. */
  CompletableFuture<Integer> read(Branch branch, String id, boolean content);

  CompletableFuture<List<String>> upstream(Branch branch, String id, int limit);

  /** Commits strongly, and gives the stamp. */
  CompletableFuture<Long> transfer(Branch branch, Transfer transfer, AtomicInteger attempts);
}
