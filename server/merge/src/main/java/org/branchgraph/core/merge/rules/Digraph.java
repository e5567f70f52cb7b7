package org.branchgraph.core.merge.rules;

import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;

/** Links between ids, in memory. Nodes and edges are numbered in the order of their arrival. */
final class Digraph {
  private static final int NONE = -1;
  private static final int BYTES_PER_NODE = 120;
  private static final int BYTES_PER_EDGE = 24;
  private static final int STEPS_PER_TURN = 1 << 14;
  private static final int IDS_SHOWN_MAX = 12;

  private final Account memory;
  private final Deadline deadline;
  private final Object2IntOpenHashMap<String> numbers = new Object2IntOpenHashMap<>();
  private final List<String> ids = new ArrayList<>();
  private final IntArrayList lastEdgeFrom = new IntArrayList();
  private final IntArrayList previousEdge = new IntArrayList();
  private final IntArrayList sources = new IntArrayList();
  private final IntArrayList targets = new IntArrayList();
  private int steps;

  Digraph(Account memory, Deadline deadline) {
    this.memory = memory;
    this.deadline = deadline;
  }

  int node(String id) {
    int known = numbers.getOrDefault(id, NONE);
    if (known != NONE) {
      return known;
    }
    memory.keep(BYTES_PER_NODE + id.length());
    numbers.put(id, ids.size());
    ids.add(id);
    lastEdgeFrom.add(NONE);
    return ids.size() - 1;
  }

  void add(String source, String target) {
    step();
    memory.keep(BYTES_PER_EDGE);
    int from = node(source);
    previousEdge.add(lastEdgeFrom.set(from, edgeCount()));
    sources.add(from);
    targets.add(node(target));
  }

  int edgeCount() {
    return targets.size();
  }

  /** One cycle for each strongly connected component that has any of the first so many edges. */
  void reportCycles(int edges, RuleChecker.Findings findings) {
    int[] components = components();
    int[] cameFrom = new int[ids.size()];
    Arrays.fill(cameFrom, NONE);
    BitSet reported = new BitSet();
    for (int edge = 0; edge < edges; edge++) {
      int source = sources.getInt(edge);
      int target = targets.getInt(edge);
      if (components[source] == components[target] && !reported.get(components[source])) {
        reported.set(components[source]);
        findings.add(ids.get(source), shortestCycle(source, target, components, cameFrom));
      }
    }
  }

  private String shortestCycle(int source, int target, int[] components, int[] cameFrom) {
    cameFrom[target] = source;
    IntArrayList queue = IntArrayList.of(target);
    for (int i = 0; cameFrom[source] == NONE; i++) {
      int node = queue.getInt(i);
      for (int edge = lastEdgeFrom.getInt(node); edge != NONE; edge = previousEdge.getInt(edge)) {
        step();
        int next = targets.getInt(edge);
        if (components[next] == components[source] && cameFrom[next] == NONE) {
          cameFrom[next] = node;
          queue.add(next);
        }
      }
    }
    Deque<String> cycle = new ArrayDeque<>();
    for (int node = source; node != source || cycle.isEmpty(); node = cameFrom[node]) {
      cycle.addFirst(ids.get(node));
    }
    String rest = cycle.size() > IDS_SHOWN_MAX ? " -> ... (" + cycle.size() + " links)" : "";
    return ids.get(source)
        + " -> "
        + String.join(" -> ", Iterables.limit(cycle, IDS_SHOWN_MAX))
        + rest;
  }

  /** For each node, one node of its component. This is Tarjan's algorithm, without recursion. */
  private int[] components() {
    int[] component = new int[ids.size()];
    Arrays.fill(component, NONE);
    int[] order = new int[ids.size()];
    int[] low = new int[ids.size()];
    int[] nextEdge = lastEdgeFrom.toIntArray();
    IntArrayList open = new IntArrayList();
    IntArrayList path = new IntArrayList();
    int visited = 0;
    for (int root = 0; root < ids.size(); root++) {
      if (order[root] == 0) {
        path.push(root);
      }
      while (!path.isEmpty()) {
        step();
        int node = path.topInt();
        if (order[node] == 0) {
          order[node] = ++visited;
          low[node] = visited;
          open.push(node);
        }
        int edge = nextEdge[node];
        if (edge == NONE) {
          path.popInt();
          while (low[node] == order[node] && component[node] == NONE) {
            component[open.popInt()] = node;
          }
        } else if (order[targets.getInt(edge)] == 0) {
          // The edge is looked at again once its target is done.
          path.push(targets.getInt(edge));
        } else {
          if (component[targets.getInt(edge)] == NONE) {
            low[node] = Math.min(low[node], low[targets.getInt(edge)]);
          }
          nextEdge[node] = previousEdge.getInt(edge);
        }
      }
    }
    return component;
  }

  private void step() {
    if (++steps % STEPS_PER_TURN == 0) {
      deadline.giveWay("looking for cycles");
    }
  }
}
