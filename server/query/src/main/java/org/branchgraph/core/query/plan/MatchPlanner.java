package org.branchgraph.core.query.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.function.Functions;
import org.branchgraph.core.query.index.Criterion;
import org.branchgraph.core.query.plan.Conditions.Lookup;
import org.branchgraph.core.query.syntax.Clause;
import org.branchgraph.core.query.syntax.Expr;
import org.branchgraph.core.query.syntax.Labels;
import org.branchgraph.core.query.syntax.PathPattern;
import org.branchgraph.core.query.syntax.PathPattern.Repetition;
import org.branchgraph.core.query.syntax.VariableNames;
import org.branchgraph.core.query.value.Elements;
import org.branchgraph.core.runtime.Invariants;
import org.jspecify.annotations.Nullable;

/**
 * Plans the patterns of one clause. It starts at the node that is cheapest to find, follows single
 * links before repeated ones, and tests each condition as soon as its variables are bound.
 */
final class MatchPlanner {
  private final Pipeline pipeline;

  /** In the whole query. */
  private final Multiset<String> mentions;

  private final boolean ignoresDuplicates;
  private final Set<String> nodes = new LinkedHashSet<>();
  private final List<Stretch> open = new ArrayList<>();
  private final List<Stretch> followed = new ArrayList<>();
  private final List<Condition> conditions = new ArrayList<>();

  /** The paths that are used, each with its first node and its stretches' links. */
  private final Map<String, List<String>> paths = new LinkedHashMap<>();

  /** The variables of this clause that have no value yet. */
  private final Set<String> unbound = new HashSet<>();

  private record Condition(Expr expr, Set<String> variables) {}

  MatchPlanner(Pipeline pipeline, Multiset<String> mentions, boolean ignoresDuplicates) {
    this.pipeline = pipeline;
    this.mentions = mentions;
    this.ignoresDuplicates = ignoresDuplicates;
  }

  void plan(List<PathPattern> patterns, Expr where) {
    List<Expr> all = new ArrayList<>(Conditions.conjuncts(where));
    List<ShortestPaths> searches = new ArrayList<>();
    for (PathPattern path : patterns) {
      List<Stretch> stretches = stretchesOf(path);
      if (path.selector() != null) {
        requireOwnLinks(path, stretches, patterns);
      }
      ShortestPaths search =
          path.selector() == null
              ? null
              : new ShortestPaths(path, stretches, all, pipeline.bound());
      if (search != null && !search.isWalk()) {
        searches.add(search);
        search.ends().forEach(this::add);
        unbound.addAll(Sets.difference(search.variables(), pipeline.bound()));
      } else {
        add(path, search == null ? stretches : List.of(search.walk()));
      }
    }
    all.forEach(this::require);
    while (!searches.isEmpty()) {
      bindAll();
      ShortestPaths search =
          searches.stream()
              .filter(each -> searches.stream().noneMatch(each::needs))
              .findFirst()
              .orElse(searches.getFirst());
      searches.remove(search);
      Sets.intersection(paths.keySet(), search.mentioned()).forEach(this::bindPath);
      search.enumerate(pipeline, mentions);
    }
    bindAll();
    List.copyOf(paths.keySet()).forEach(this::bindPath);
    pipeline.filter(Conditions.allOf(Lists.transform(conditions, Condition::expr)));
  }

  /** To avoid the links of another pattern, the path would have to be longer than the shortest. */
  private static void requireOwnLinks(
      PathPattern shortest, List<Stretch> own, List<PathPattern> patterns) {
    if (patterns.stream()
        .filter(other -> !other.equals(shortest))
        .flatMap(other -> stretchesOf(other).stream())
        .anyMatch(other -> own.stream().anyMatch(other::mayShareLinks))) {
      throw shortest
          .at()
          .error(
              "a shortest path could use a relationship that another pattern of its MATCH uses; give it a MATCH of its own");
    }
  }

  private static List<Stretch> stretchesOf(PathPattern path) {
    return IntStream.range(0, path.connections().size())
        .mapToObj(
            i ->
                Stretch.of(
                    path.nodes().get(i).variable(),
                    path.connections().get(i),
                    path.nodes().get(i + 1).variable()))
        .toList();
  }

  private void add(PathPattern path, List<Stretch> stretches) {
    path.elements().forEach(this::add);
    open.addAll(stretches);
    for (Stretch stretch : stretches) {
      stretch.inner().stream().filter(name -> !pipeline.binds(name)).forEach(unbound::add);
    }
    String first = path.nodes().getFirst().variable();
    if (stretches.isEmpty() && pipeline.binds(first)) {
      require(
          new Expr.HasLabels(
              new Expr.Variable(first, path.at()), new Labels.All(List.of()), path.at()));
    }
    if (isUsed(path.variable(), 1)) {
      paths.put(
          path.variable(),
          Lists.newArrayList(
              Iterables.concat(List.of(first), Lists.transform(stretches, Stretch::links))));
      unbound.add(path.variable());
    }
  }

  private void add(PathPattern.Element element) {
    if (element instanceof PathPattern.NodePattern) {
      nodes.add(element.variable());
    }
    if (!pipeline.binds(element.variable())) {
      unbound.add(element.variable());
    }
    Conditions.of(element).forEach(this::require);
  }

  private void require(Expr condition) {
    conditions.add(new Condition(condition, VariableNames.in(condition).elementSet()));
  }

  private boolean isUsed(String variable, int ownMentions) {
    return mentions.count(variable) > ownMentions;
  }

  private void bindAll() {
    for (filter(); !open.isEmpty() || !pipeline.bound().containsAll(nodes); filter()) {
      Stretch next =
          open.stream()
              .filter(this::canFollow)
              .min(Comparator.comparingInt(this::cost))
              .orElse(null);
      // A search for a shortest path can stop at its other end, if that is known.
      Start start =
          bestStart(
              next == null || next.shortest() == null ? nodes : List.of(next.left(), next.right()));
      if (start != null
          && (next == null
              || start.rank() <= (next.shortest() == null ? Start.ONE_ID : Start.PROP))) {
        conditions.removeIf(condition -> condition.expr() == start.replaces());
        pipeline.add(start.step(), start.node());
      } else if (next != null) {
        follow(next);
      } else {
        throw new QueryError(
            "the condition of a repeated path needs a variable that is known only after that path");
      }
    }
  }

  /** Tests what can be tested. What is random waits for whole rows. */
  private void filter() {
    unbound.removeAll(pipeline.bound());
    List<Expr> ready = new ArrayList<>();
    for (Iterator<Condition> each = conditions.iterator(); each.hasNext(); ) {
      Condition condition = each.next();
      if (isKnown(condition.variables()) && !Functions.varies(condition.expr())) {
        ready.add(condition.expr());
        each.remove();
      }
    }
    // The cheaper ones come first, and spare the others their reads.
    Map<Boolean, List<Expr>> costly =
        ready.stream()
            .collect(
                Collectors.partitioningBy(expr -> expr.contains(Expr.Subquery.class::isInstance)));
    pipeline.filter(Conditions.allOf(costly.getOrDefault(false, List.of())));
    pipeline.filter(Conditions.allOf(costly.getOrDefault(true, List.of())));
  }

  private boolean isKnown(Set<String> variables) {
    return Collections.disjoint(unbound, variables);
  }

  /** Paths are made last, since they are large. So are the tests of them. */
  private void bindPath(String variable) {
    if (!pipeline.binds(variable)) {
      List<Expr> parts = QueryPlanner.variables(Invariants.present(paths.get(variable), "a path"));
      pipeline.compute(
          List.of(
              new Clause.Item(
                  new Expr.Call(Functions.PATH, false, parts, Position.START), variable)));
    }
  }

  /**
   * A way to find a node without following a link.
   *
   * @param rank the lower, the fewer nodes it should find
   * @param replaces the condition that it makes needless
   */
  private record Start(String node, Step step, int rank, @Nullable Expr replaces) {
    static final int ONE_ID = 0;
    static final int IDS = 1;

    /** And the two ranks after it, by {@link IndexBounds#width}. */
    static final int INDEX = 2;

    static final int PROP = 4;
    static final int TYPE = 5;
    static final int ALL = 6;
  }

  private @Nullable Start bestStart(Collection<String> among) {
    return among.stream()
        .filter(node -> !pipeline.binds(node))
        .flatMap(node -> starts(node).stream())
        .min(Comparator.comparingInt(Start::rank))
        .orElse(null);
  }

  private List<Start> starts(String node) {
    List<Start> starts =
        new ArrayList<>(List.of(new Start(node, new Step.Scan(node, null), Start.ALL, null)));
    List<Expr> own =
        conditions.stream()
            .filter(each -> each.variables().contains(node))
            .map(Condition::expr)
            .toList();
    String type = null;
    for (Expr condition : own) {
      if (condition
          instanceof Expr.HasLabels(Expr.Variable _, Labels.Named(String name), Position _)) {
        type = name;
        starts.add(new Start(node, new Step.Scan(node, name), Start.TYPE, condition));
      }
    }
    byIndex(node, type, own).ifPresent(starts::add);
    for (Expr condition : own) {
      for (Lookup lookup : Conditions.lookups(condition)) {
        Expr value = lookup.value();
        if (!lookup.node().equals(node)
            || !isKnown(VariableNames.in(value).elementSet())
            || Functions.varies(value)) {
          continue;
        } else if (lookup.prop().equals(Elements.ID)) {
          Expr ids = lookup.many() ? value : new Expr.ListOf(List.of(value), value.at());
          starts.add(
              new Start(
                  node,
                  new Step.Seek(node, ids),
                  lookup.many() ? Start.IDS : Start.ONE_ID,
                  condition));
        } else if (!lookup.many()) {
          starts.add(
              new Start(node, new Step.Search(node, type, lookup.prop(), value), Start.PROP, null));
        }
      }
    }
    for (Stretch stretch : open) {
      if (stretch.repetition() == null
          && stretch.left().equals(node)
          && pipeline.binds(stretch.links())) {
        Expr link = new Expr.Variable(stretch.links(), Position.START);
        List<Expr> ids =
            Stream.of("startnode", "endnode")
                .<Expr>map(
                    end -> Expr.call("elementid", link.at(), Expr.call(end, link.at(), link)))
                .toList();
        starts.add(
            new Start(node, new Step.Seek(node, new Expr.ListOf(ids, link.at())), Start.IDS, null));
      }
    }
    return starts;
  }

  private Optional<Start> byIndex(String node, @Nullable String type, List<Expr> own) {
    Function<Step.Bound, Optional<String>> index =
        bound -> pipeline.indexes().on(type, bound.prop());
    List<Step.Bound> known =
        own.stream()
            .flatMap(condition -> IndexBounds.on(node, condition))
            .filter(bound -> isKnown(VariableNames.in(bound.value()).elementSet()))
            .filter(bound -> !Functions.varies(bound.value()))
            .toList();
    List<Step.Bound> indexed =
        known.stream()
            .filter(bound -> index.apply(bound).isPresent())
            .sorted(Comparator.comparingInt(bound -> IndexBounds.width(bound, known)))
            .toList();
    if (indexed.isEmpty()) {
      return Optional.empty();
    }
    int width = IndexBounds.width(indexed.getFirst(), known);
    // A join scans twice in all, which beats reading a range for each of its rows.
    boolean joins =
        known.stream()
            .anyMatch(
                bound ->
                    bound.relation() == Criterion.Relation.EQUAL
                        && !VariableNames.in(bound.value()).isEmpty());
    List<String> names = indexed.stream().map(index).flatMap(Optional::stream).distinct().toList();
    return width > 0 && joins
        ? Optional.empty()
        : Optional.of(
            new Start(
                node, new Step.IndexSeek(node, type, names, indexed), Start.INDEX + width, null));
  }

  private boolean canFollow(Stretch stretch) {
    Set<String> needs =
        Sets.difference(
            VariableNames.in(stretch.segment().condition()).elementSet(),
            Set.copyOf(stretch.inner()));
    return (pipeline.binds(stretch.left()) || pipeline.binds(stretch.right())) && isKnown(needs);
  }

  private int cost(Stretch stretch) {
    boolean closes = pipeline.binds(stretch.left()) && pipeline.binds(stretch.right());
    return (stretch.shortest() != null ? 4 : stretch.repetition() != null ? 2 : 0)
        + (closes ? 0 : 1);
  }

  private void follow(Stretch stretch) {
    open.removeIf(each -> each == stretch);
    boolean backwards = !pipeline.binds(stretch.left());
    String from = backwards ? stretch.right() : stretch.left();
    String to = backwards ? stretch.left() : stretch.right();
    Step.Segment segment = stretch.segment(backwards);
    List<String> taken =
        followed.stream().filter(stretch::mayShareLinks).map(Stretch::links).toList();
    followed.add(stretch);
    if (stretch.repetition() != null) {
      repeat(stretch, stretch.repetition(), from, to, backwards, taken);
      return;
    }
    Step.Hop hop = segment.hops().getFirst();
    String link =
        pipeline.binds(hop.link())
            ? sameAs(hop.link(), VariableNames.hidden(hop.link()))
            : hop.link();
    pipeline.add(
        new Step.Expand(
            from, new Step.Hop(link, hop.direction(), hop.labels()), to, pipeline.binds(to), taken),
        link,
        to);
  }

  private void repeat(
      Stretch stretch,
      Repetition repetition,
      String from,
      String to,
      boolean backwards,
      List<String> taken) {
    Multiset<String> own = VariableNames.in(repetition);
    List<String> lists =
        new ArrayList<>(
            stretch.inner().stream()
                .filter(name -> isUsed(name, own.count(name)) && !pipeline.binds(name))
                .toList());
    boolean needsLinks =
        paths.values().stream().anyMatch(parts -> parts.contains(stretch.links()))
            || open.stream().anyMatch(stretch::mayShareLinks);
    String firstLink = stretch.segment().hops().getFirst().link();
    if (pipeline.binds(firstLink)) {
      sameAs(firstLink, stretch.links());
      needsLinks = true;
    }
    boolean walks = ignoresDuplicates && stretch.isWalkable() && lists.isEmpty() && !needsLinks;
    Step.Paths wanted =
        stretch.shortest() != null
            ? stretch.shortest()
            : walks ? Step.Paths.ONE_TO_EACH : Step.Paths.ALL;
    String links = needsLinks ? stretch.links() : null;
    pipeline.add(
        new Step.Repeat(
            from,
            stretch.segment(backwards),
            repetition.min(),
            repetition.max(),
            wanted,
            to,
            pipeline.binds(to),
            taken,
            lists,
            links,
            backwards),
        to);
    pipeline.bound().addAll(lists);
    if (links != null) {
      pipeline.bound().add(links);
    }
  }

  /** What was bound before the clause is matched under another name, and then compared. */
  private String sameAs(String variable, String standIn) {
    require(
        new Expr.Call(
            "=", false, QueryPlanner.variables(List.of(standIn, variable)), Position.START));
    return standIn;
  }
}
