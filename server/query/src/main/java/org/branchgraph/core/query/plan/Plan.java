package org.branchgraph.core.query.plan;

import java.util.List;

/**
 * Steps, and the variables of their last rows that are the result.
 *
 * @param columns none if it returns nothing
 */
public record Plan(List<Step> steps, List<String> columns) {}
