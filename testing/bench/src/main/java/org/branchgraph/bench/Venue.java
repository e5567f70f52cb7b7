package org.branchgraph.bench;

import java.nio.file.Path;
import org.branchgraph.client.Config;
import org.branchgraph.local.LocalCluster;
import org.jspecify.annotations.Nullable;

/**
 * Where a workload runs.
 *
 * @param local the cluster's processes, if it was started for this run
 * @param disturbed the cluster's processes, if a period of the run disturbs them
 * @param partner the cluster to sync to, for a workload that syncs
 * @param run starts the names of the run's branches
 * @param part which of the {@code parts} generator processes this is, from 0
 * @param loaded whether {@code main} holds the workload's basin already
 * @param rehearses whether the generator first warms itself up on a cluster of its own
 * @param python where the scenarios' callers run, unless that is in this process
 */
public record Venue(
    Config config,
    @Nullable LocalCluster local,
    @Nullable LocalCluster disturbed,
    @Nullable Config partner,
    String run,
    int part,
    int parts,
    boolean loaded,
    boolean rehearses,
    @Nullable Python python) {
  /** Short enough that a pass finds the garbage during a run. */
  public static final String RETENTION = "10s";

  /** An interpreter that can import the client, and the client.json that it is to use. */
  public record Python(String program, Path config) {}

  public static Venue of(LocalCluster cluster, @Nullable LocalCluster partner) {
    Config mirror = partner == null ? null : Config.load(partner.clientConfig());
    return new Venue(
        Config.load(cluster.clientConfig()),
        cluster,
        null,
        mirror,
        "bench",
        0,
        1,
        false,
        false,
        null);
  }
}
