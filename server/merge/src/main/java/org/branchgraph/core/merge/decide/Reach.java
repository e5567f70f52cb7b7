package org.branchgraph.core.merge.decide;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.merge.sides.MergeSide;
import org.branchgraph.core.merge.sides.WalkMemory;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the roots reach given entities of one graph. It searches against the links and
 * stops at the first path, and what it learns serves later questions.
 */
final class Reach {
  private static final int SPANS_AT_ONCE = 250;

  /** A hub's first few links usually do, so pages grow only with the search. */
  private static final int LINKS_MIN = 16;

  private static final int LINKS_MAX = 2000;

  /** Where paths may start. */
  enum Roots {
    /** As for a traversal of the graph. */
    ROOT,
    /** As for the collector. */
    ROOT_AND_KEPT
  }

  private enum State {
    OPEN,
    REACHED,
    UNREACHED
  }

  private record Edge(Vertex target, ByteString key) {}

  private static final class Vertex {
    final String id;
    State state = State.OPEN;

    /** The incoming links that have not been read. */
    @Nullable Span unread;

    /** Whether it is known not to be kept. */
    boolean asked;

    List<Vertex> sources = new ArrayList<>(1);
    List<Edge> edges = new ArrayList<>(1);

    /** The key, at either end, of the link by which it is reached. */
    @Nullable ByteString via;

    Vertex(String id) {
      this.id = id;
      unread = Spans.links(id, true, null);
    }

    boolean isOpen() {
      return state == State.OPEN;
    }

    boolean hasMore() {
      return unread != null;
    }
  }

  private final MergeSide graph;
  private final Roots roots;
  private final WalkMemory memory;
  private final Map<String, Vertex> vertices = new HashMap<>();

  /** The outgoing links that the search from the root has yet to read. */
  private final Deque<Span> ahead = new ArrayDeque<>();

  private long linksRead;

  Reach(MergeSide graph, Roots roots, WalkMemory memory) {
    this.roots = roots;
    this.graph = graph;
    this.memory = memory;
    forget();
  }

  void forget() {
    vertices.clear();
    ahead.clear();
    reach(vertex(Keys.ROOT), null);
    ahead.add(Spans.links(Keys.ROOT, false, null));
  }

  /** Those of the entities that are reached, or else those that are not. */
  List<String> filter(Collection<String> ids, boolean reached) {
    search(ids.stream().map(this::vertex).toList());
    return ids.stream().filter(id -> (vertex(id).state == State.REACHED) == reached).toList();
  }

  /** The last link of a path to an entity that was found reached; null if the path starts there. */
  @Nullable ByteString linkTo(String id) {
    ByteString via = vertex(id).via;
    return via == null || Keys.part(via) == Part.OUT ? via : Keys.mirrorOf(via);
  }

  private void search(List<Vertex> wanted) {
    List<Vertex> open = new ArrayList<>(wanted);
    Set<Vertex> upstream = new LinkedHashSet<>();
    Deque<Vertex> queue = new ArrayDeque<>();
    linksRead = 0;
    widen(open, upstream, queue);
    while (!queue.isEmpty()) {
      // Where links are dense, two searches that meet read far less than one.
      if (!ahead.isEmpty() && queue.size() > Math.max(ahead.size(), 8 * SPANS_AT_ONCE)) {
        stepAhead();
      } else {
        List<Vertex> some = poll(queue).stream().filter(Vertex::isOpen).toList();
        widen(stepBack(some), upstream, queue);
        some.stream().filter(Vertex::hasMore).forEach(queue::add);
      }
      if (open.removeIf(vertex -> !vertex.isOpen())) {
        upstream.clear();
        queue.clear();
        widen(open, upstream, queue);
      }
    }
    upstream.stream().filter(Vertex::isOpen).forEach(vertex -> settle(vertex, State.UNREACHED));
  }

  /** Takes in the vertices and their known sources, and queues those with more to read. */
  private static void widen(List<Vertex> from, Set<Vertex> upstream, Deque<Vertex> queue) {
    for (Deque<Vertex> met = new ArrayDeque<>(from); !met.isEmpty(); ) {
      Vertex vertex = met.remove();
      if (vertex.isOpen() && upstream.add(vertex)) {
        met.addAll(vertex.sources);
        if (vertex.hasMore()) {
          queue.add(vertex);
        }
      }
    }
  }

  /** Reads whether each is kept, and else a page of its incoming links. Returns their sources. */
  private List<Vertex> stepBack(List<Vertex> some) {
    List<Vertex> unasked =
        some.stream().filter(vertex -> roots == Roots.ROOT_AND_KEPT && !vertex.asked).toList();
    Iterator<List<Version>> kept =
        graph.read(Lists.transform(unasked, each -> Spans.of(Keys.kept(each.id)))).iterator();
    for (Vertex vertex : unasked) {
      vertex.asked = true;
      if (!kept.next().isEmpty()) {
        reach(vertex, null);
      }
    }
    List<Vertex> open = some.stream().filter(Vertex::isOpen).toList();
    List<Span> spans = open.stream().map(vertex -> requireNonNull(vertex.unread)).toList();
    List<Page> pages = read(spans);
    List<Vertex> sources = new ArrayList<>();
    for (int i = 0; i < open.size(); i++) {
      Vertex vertex = open.get(i);
      vertex.unread = Spans.after(spans.get(i), pages.get(i));
      for (Version link : Pages.versions(pages.get(i))) {
        if (vertex.isOpen()) {
          sources.add(meet(vertex, link.getKey()));
        }
      }
    }
    return sources;
  }

  /** Notes an incoming link, and returns its source. */
  private Vertex meet(Vertex target, ByteString key) {
    Vertex source = vertex(Keys.rest(key).get(1));
    if (source.state == State.REACHED) {
      reach(target, key);
    } else if (source.isOpen()) {
      memory.take(target.id);
      target.sources.add(source);
      source.edges.add(new Edge(target, key));
    }
    return source;
  }

  private void stepAhead() {
    List<Span> spans = poll(ahead);
    List<Page> pages = read(spans);
    for (Page page : pages) {
      for (Version link : Pages.versions(page)) {
        Vertex target = vertex(Keys.rest(link.getKey()).get(1));
        if (target.isOpen()) {
          reach(target, link.getKey());
          ahead.add(Spans.links(target.id, false, null));
        }
      }
    }
    ahead.addAll(MergeSide.rests(spans, pages));
  }

  private List<Page> read(List<Span> spans) {
    if (spans.isEmpty()) {
      return List.of();
    }
    int limit = Math.clamp(linksRead / spans.size(), LINKS_MIN, LINKS_MAX);
    List<Page> pages = graph.pages(spans, limit, false);
    pages.forEach(page -> linksRead += page.getCount());
    return pages;
  }

  /** So is everything that it is known to link to. */
  private static void reach(Vertex first, @Nullable ByteString via) {
    first.via = via;
    Deque<Edge> edges = new ArrayDeque<>(first.edges);
    settle(first, State.REACHED);
    while (!edges.isEmpty()) {
      Edge edge = edges.remove();
      if (edge.target().isOpen()) {
        edge.target().via = edge.key();
        edges.addAll(edge.target().edges);
        settle(edge.target(), State.REACHED);
      }
    }
  }

  private static void settle(Vertex vertex, State state) {
    vertex.state = state;
    vertex.unread = null;
    vertex.sources = List.of();
    vertex.edges = List.of();
  }

  private Vertex vertex(String id) {
    return vertices.computeIfAbsent(
        id,
        unknown -> {
          memory.take(id);
          return new Vertex(id);
        });
  }

  private static <T> List<T> poll(Deque<T> queue) {
    List<T> some = new ArrayList<>();
    while (!queue.isEmpty() && some.size() < SPANS_AT_ONCE) {
      some.add(queue.remove());
    }
    return some;
  }
}
