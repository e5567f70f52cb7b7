package org.branchgraph.local;

import java.time.Duration;
import java.util.List;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.LoadMessages;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.client.DeniedException;
import org.branchgraph.client.InvalidArgumentException;
import org.branchgraph.client.Isolation;
import org.branchgraph.client.NotFoundException;
import org.branchgraph.client.UnavailableException;

/** Finds out, as a client would, whether a cluster serves. */
final class Readiness {
  private static final Duration TRY_TIME = Duration.ofSeconds(3);
  private static final Duration TIME_TO_BIND = Duration.ofSeconds(10);

  private final Config config;
  private final long startNanos = System.nanoTime();
  private String obstacle = "";

  Readiness(Config config) {
    this.config = config.withTimeout(TRY_TIME);
  }

  /** What the last failed try ran into. */
  String obstacle() {
    return obstacle;
  }

  /** Whether a strong read through some node succeeds, or is refused only because of a load. */
  boolean serves() {
    return serves(config);
  }

  boolean servesThrough(LocalNode node) {
    return serves(config.withNodes(List.of(node.address())));
  }

  private boolean serves(Config through) {
    try (Database db = Database.connect(through)) {
      db.branch("main").run(Isolation.STRONG, tx -> tx.get("root"));
      return true;
    } catch (NotFoundException | InvalidArgumentException mainIsDeletedOrQuarantined) {
      return true;
    } catch (DeniedException e) {
      // The first token was revoked, or a stranger has the port, in which case our node will exit.
      obstacle = String.valueOf(e.getMessage());
      return System.nanoTime() - startNanos > TIME_TO_BIND.toNanos();
    } catch (UnavailableException e) {
      obstacle = String.valueOf(e.getMessage());
      return obstacle.contains(LoadMessages.HELD);
    }
  }

  /** Whether every shard has all its replicas caught up, and at least so many nodes have joined. */
  boolean isHealthy(int nodes) {
    try (Database db = Database.connect(config)) {
      ClusterStatus status =
          db.call(ClusterGrpc.getGetStatusMethod(), StatusQuery.getDefaultInstance());
      obstacle = String.join("; ", status.getProblemsList());
      return status.getHealthy() && status.getNodesCount() >= nodes;
    } catch (UnavailableException | DeniedException e) {
      obstacle = String.valueOf(e.getMessage());
      return false;
    }
  }
}
