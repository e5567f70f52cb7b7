package org.branchgraph.core.merge.rules;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.branchgraph.api.Link;
import org.branchgraph.core.compare.Lookups;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.transaction.plan.Weights;

/**
 * Finds the cycles among the links of one type.
 *
 * <p>A cycle through a new link lies among all that its target reaches, and also among all that
 * reaches its source. So a merge walks both ways in turn, and stops when either walk has ended. In
 * a river that is the way to the sea or a small basin, whichever is shorter.
 */
final class CycleSearch {
  private static final int SPANS_PER_READ = 1000;

  /** A round trip takes about as long as reading the links of so many entities. */
  private static final int SPANS_PER_TRIP = 20;

  private final String type;
  private final Account memory;
  private final Digraph graph;

  CycleSearch(String type, Account memory, Deadline deadline) {
    this.type = type;
    this.memory = memory;
    graph = new Digraph(memory, deadline);
  }

  void findAll(GraphState state, RuleChecker.Findings findings) {
    forEachPage(state::read, links -> links.forEach(this::add));
    graph.reportCycles(graph.edgeCount(), findings);
  }

  void findAdded(GraphState before, GraphState after, RuleChecker.Findings findings) {
    Walk down = new Walk(false);
    Walk up = new Walk(true);
    forEachPage(
        after.outcome()::read,
        links -> {
          for (Link link : newAmong(links, before)) {
            add(link);
            down.reach(link.getTarget());
            up.reach(link.getSource());
          }
        });
    int added = graph.edgeCount();
    while (!down.left.isEmpty() && !up.left.isEmpty()) {
      (down.cost <= up.cost ? down : up).step(after);
    }
    graph.reportCycles(added, findings);
  }

  /** The outcome also has the links whose props it changes. */
  private List<Link> newAmong(List<Link> links, GraphState before) {
    List<Link> fresh = new ArrayList<>();
    for (List<Link> some : Lists.partition(links, SPANS_PER_READ)) {
      List<Span> records = some.stream().map(link -> Spans.of(Keys.out(link))).toList();
      Iterator<List<Version>> stored = Lookups.toEnds(records, before::read).iterator();
      some.stream().filter(_ -> stored.next().isEmpty()).forEach(fresh::add);
    }
    return fresh;
  }

  /** Hands over the live links of the type among all records. */
  private void forEachPage(Function<List<Span>, List<Page>> read, Consumer<List<Link>> visitor) {
    for (Span span = Spans.all(); span != null; ) {
      Page page = read.apply(List.of(span)).getFirst();
      visitor.accept(
          linksIn(Pages.retain(page, record -> record.part() == Part.OUT && record.isLive())));
      span = Spans.after(span, page);
    }
  }

  private List<Link> linksIn(Page page) {
    return Pages.versions(page).stream()
        .map(record -> Keys.link(record.getKey()).build())
        .filter(link -> link.getType().equals(type))
        .toList();
  }

  private void add(Link link) {
    graph.add(link.getSource(), link.getTarget());
  }

  /** Breadth first, from the ends of all new links at once. */
  private final class Walk {
    private final boolean incoming;
    private final BitSet reached = new BitSet();
    private final Deque<Span> left = new ArrayDeque<>();
    private long cost;
    private int longest;

    Walk(boolean incoming) {
      this.incoming = incoming;
    }

    void reach(String id) {
      int node = graph.node(id);
      if (!reached.get(node)) {
        reached.set(node);
        left.add(Spans.links(id, incoming, type));
        if (left.size() > longest) {
          longest = left.size();
          memory.keep(Weights.ofSpan(left.getLast()));
        }
      }
    }

    void step(GraphState state) {
      List<Span> spans = left.stream().limit(SPANS_PER_READ).toList();
      cost += SPANS_PER_TRIP + spans.size();
      for (Page page : state.read(spans)) {
        if (Spans.after(left.remove(), page) instanceof Span rest) {
          left.add(rest);
        }
        for (Link link : linksIn(page)) {
          add(link);
          reach(incoming ? link.getSource() : link.getTarget());
          cost++;
        }
      }
    }
  }
}
