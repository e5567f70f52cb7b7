package org.branchgraph.core.query.run;

import java.util.List;

/**
 * What a fragment has made of some of the nodes.
 *
 * @param rows the id of each node that it returns, followed by the values of its leaves
 * @param undecided the ids of entities that it leaves to the transaction. They may not exist.
 * @param groups the keys of each group, followed by the state of each of its aggregates
 */
public record FragmentResult(List<List<?>> rows, List<String> undecided, List<List<?>> groups) {}
