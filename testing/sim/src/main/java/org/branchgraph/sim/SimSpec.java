package org.branchgraph.sim;

import java.util.function.Consumer;
import org.branchgraph.core.cluster.Policy;
import org.branchgraph.core.cluster.Rules;

/**
 * The shape of a simulated cluster.
 *
 * @param name starts its nodes' names, so two clusters in one world need different ones
 * @param lanes on each node
 */
public record SimSpec(String name, int nodes, int lanes, Rules rules) {
  public static SimSpec of(int nodes) {
    return new SimSpec("n", nodes, 3, Policy.defaults().setReplicas(nodes < 3 ? 1 : 3).build());
  }

  public SimSpec named(String newName) {
    return new SimSpec(newName, nodes, lanes, rules);
  }

  public SimSpec withLanes(int count) {
    return new SimSpec(name, nodes, count, rules);
  }

  public SimSpec withRetention(long millis) {
    return withRules(changed -> changed.setRetentionMillis(millis));
  }

  public SimSpec withShards(int forMain, int forForks) {
    return withRules(changed -> changed.setMainShards(forMain).setForkShards(forForks));
  }

  public SimSpec withRules(Consumer<Rules.Builder> change) {
    Rules.Builder changed = rules.toBuilder();
    change.accept(changed);
    return new SimSpec(name, nodes, lanes, changed.build());
  }
}
