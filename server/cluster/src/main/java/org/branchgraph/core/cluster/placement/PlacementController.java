package org.branchgraph.core.cluster.placement;

import java.util.ArrayList;
import java.util.List;
import org.branchgraph.core.catalog.Catalog;
import org.branchgraph.core.cluster.Duties;
import org.branchgraph.core.cluster.status.Census;
import org.branchgraph.core.cluster.status.NodeSurvey;
import org.branchgraph.core.runtime.Clock;
import org.branchgraph.core.runtime.Lane;

/**
 * Keeps the cluster in shape. Each round it surveys the nodes, plans, and records the first step of
 * each change in the catalog. It remembers nothing that matters, so any node can take over.
 */
public final class PlacementController {
  private static final long PAUSE_MILLIS = 1000;
  private static final long UPDATE_MILLIS = 5000;

  private final Lane lane;
  private final Catalog catalog;
  private final Clock clock;
  private final NodeSurvey survey;
  private final Attendance attendance;
  private final OverloadRebalancer rebalancer;
  private final Cooldowns cooldowns = new Cooldowns();
  private final Stragglers stragglers;
  private final Repacking repacking;
  private final NoisyHosts noisyHosts;
  private final Eras eras;
  private final List<Runnable> followUps = new ArrayList<>();

  public PlacementController(Lane lane, Catalog catalog, Clock clock, NodeSurvey survey) {
    this.lane = lane;
    this.catalog = catalog;
    this.clock = clock;
    this.survey = survey;
    attendance = new Attendance(lane);
    eras = new Eras(lane, clock, survey);
    repacking = new Repacking(lane);
    stragglers = new Stragglers(lane);
    rebalancer = new OverloadRebalancer(lane);
    noisyHosts = new NoisyHosts(lane);
  }

  public void register(Duties duties) {
    duties.every(PAUSE_MILLIS, this::round);
  }

  /** The task must not wait. */
  public void afterEachRound(Runnable task) {
    followUps.add(task);
  }

  private void round() {
    Census census = survey.census();
    cooldowns.beginRound(census, lane.nanos());
    Plan plan = new Plan(census, cooldowns);
    attendance.take(census, plan);
    NodeAbsences.plan(census, attendance, plan, clock.now());
    eras.plan(census, plan);
    Repairs.plan(census, attendance, plan);
    stragglers.plan(census, plan);
    noisyHosts.record(census, plan);
    if (census.rules.getBalance()) {
      RangePlanner.plan(census, plan, clock.now());
      rebalancer.plan(census, plan);
      NoisyHosts.moveLeaders(census, plan);
      repacking.plan(census, plan, rebalancer.isStrained());
      Balancer.plan(census, plan, rebalancer.isStrained());
    }
    plan.record(catalog, lane.deadline(UPDATE_MILLIS));
    followUps.forEach(Runnable::run);
  }
}
