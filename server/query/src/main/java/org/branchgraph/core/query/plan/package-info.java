/**
 * The logical plan, and the planner that makes it from a checked syntax tree.
 *
 * <p>A plan is a pipeline of steps. It starts with one row, and each step turns rows into rows.
 * {@code MATCH (a:Dam)-[:on]->(b {`~id`: $id}) RETURN a.name} becomes: find {@code b} by its id,
 * expand backwards to {@code a}, filter by the label, and compute the name.
 *
 * <p>The planner has rules and no statistics. It reads nothing, and so can run on any thread. An
 * index or a step that runs on the shards is a new kind of step, chosen in {@code MatchPlanner}.
 */
@NullMarked
package org.branchgraph.core.query.plan;

import org.jspecify.annotations.NullMarked;
