package org.branchgraph.core.query.plan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.PathPattern;
import org.branchgraph.core.query.syntax.PathPattern.Selector;
import org.branchgraph.core.query.syntax.VariableNames;
import org.branchgraph.core.runtime.Invariants;

/**
 * Plans a path that has a selector. A breadth-first walk finds the shortest paths of one repeated
 * link, given conditions on single steps. For anything else, all paths are listed and compared.
 */
final class ShortestPaths {
  private final PathPattern path;
  private final Selector selector;
  private final List<Stretch> stretches;

  /** The clause's conditions on the path, if it must be the shortest of those that pass them. */
  private final List<Expr> onPath = new ArrayList<>();

  private final List<Expr> onEachStep = new ArrayList<>();
  private final boolean walk;

  /** It takes from the clause's conditions those that it will test itself. */
  ShortestPaths(PathPattern path, List<Stretch> stretches, List<Expr> where, Set<String> bound) {
    this.path = path;
    this.stretches = stretches;
    selector = Invariants.present(path.selector(), "a selector");
    if (selector.afterWhere()) {
      where.stream()
          .filter(condition -> !Collections.disjoint(VariableNames.in(condition), variables()))
          .forEach(onPath::add);
    }
    walk =
        selector.count() == 1
            && stretches.size() == 1
            && stretches.getFirst().isWalkable()
            && Collections.disjoint(stretches.getFirst().inner(), bound)
            && onPath.stream().allMatch(this::testOnEachStep);
    if (!walk) {
      where.removeAll(onPath);
    }
  }

  boolean isWalk() {
    return walk;
  }

  Stretch walk() {
    return stretches
        .getFirst()
        .selecting(selector.groups() ? Step.Paths.SHORTEST : Step.Paths.ONE_TO_EACH, onEachStep);
  }

  List<PathPattern.NodePattern> ends() {
    return List.of(path.nodes().getFirst(), path.nodes().getLast());
  }

  /** All but its ends. */
  Set<String> variables() {
    Set<String> variables = new LinkedHashSet<>(List.of(path.variable()));
    stretches.forEach(stretch -> variables.addAll(stretch.inner()));
    path.nodes().forEach(node -> variables.add(node.variable()));
    ends().forEach(end -> variables.remove(end.variable()));
    return variables;
  }

  /** The variables in the clause's conditions that it tests. */
  Set<String> mentioned() {
    return VariableNames.in(Conditions.allOf(onPath)).elementSet();
  }

  boolean needs(ShortestPaths other) {
    return !other.equals(this) && !Collections.disjoint(mentioned(), other.variables());
  }

  /** Recognises {@code all(x IN nodes(p) WHERE ...)} and its kin, and says whether it did. */
  private boolean testOnEachStep(Expr condition) {
    if (!(condition
            instanceof
            Expr.Quantified(
                Expr.Quantifier quantifier,
                String item,
                Expr list,
                Expr test,
                Position at))
        || (quantifier != Expr.Quantifier.ALL && quantifier != Expr.Quantifier.NONE)
        || !Collections.disjoint(
            Sets.difference(VariableNames.in(test).elementSet(), Set.of(item)), variables())) {
      return false;
    }
    Step.Segment segment = stretches.getFirst().segment();
    Expr whole = new Expr.Variable(path.variable(), at);
    String link = segment.hops().getFirst().link();
    boolean ofLinks =
        list.equals(Expr.call("relationships", at, whole))
            || list.equals(new Expr.Variable(link, at));
    if (!ofLinks && !list.equals(Expr.call("nodes", at, whole))) {
      return false;
    }
    Expr step =
        new Expr.ListOf(QueryPlanner.variables(ofLinks ? List.of(link) : segment.nodes()), at);
    onEachStep.add(new Expr.Quantified(quantifier, item, step, test, at));
    return true;
  }

  /** Its ends must be bound. */
  void enumerate(Pipeline pipeline, Multiset<String> mentions) {
    Pipeline body = pipeline.nested();
    Multiset<String> withPath = HashMultiset.create(mentions);
    withPath.add(path.variable());
    PathPattern plain =
        new PathPattern(path.variable(), null, path.nodes(), path.connections(), path.at());
    new MatchPlanner(body, withPath, false).plan(List.of(plain), Conditions.allOf(onPath));
    body.add(
        new Step.Shortest(
            Expr.call("length", path.at(), new Expr.Variable(path.variable(), path.at())),
            selector.count(),
            selector.groups()));
    pipeline.apply(body.finish(body.newTo(pipeline)), null, false);
  }
}
