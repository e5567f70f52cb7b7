package org.branchgraph.core.image;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.transaction.read.LinkSource;
import org.jspecify.annotations.Nullable;

/**
 * Runs ahead of one traversal in the image. It walks the lists that it has, as far as the traversal
 * may still go, and asks each part once for all that it lacks on the way. Where it cannot tell the
 * part of a depth-first image that has an entity, it asks them all.
 */
final class Scout {
  /** A holder that takes longer is passed over. */
  private static final long CALL_MILLIS = 300;

  private static final int ENTITIES_AHEAD_MAX = 4096;

  /** Most entities lead little further within their parts, so each gets so many even shares. */
  private static final double SHARES_AHEAD = 3;

  /** A fork's own links may lead to this part of the rest, in place of what was foreseen. */
  private static final int DETOURS_SHARE = 4;

  /** With more in hand, it asks only for what is needed now. */
  private static final long HELD_BYTES_MAX = 4 << 20;

  private static final int OBJECT_BYTES = 160;
  private static final int ANY_PART = -1;

  /** After so many rounds, a walk <em>crawls</em> while it averages under so many levels in one. */
  private static final int ROUNDS_BEFORE_CRAWL = 32;

  private static final int LEVELS_PER_ROUND_MIN = 4;

  /** An entity that the traversal has come to, or probably will. */
  static final class Stop {
    final String id;

    /** Null until the image has given it, which it may not. */
    private @Nullable List<Hop> list;

    private boolean asked;

    /** The part that has said that it has the list. */
    private int part = ANY_PART;

    /** The traversal has reached it, so no route need lead there. */
    private boolean reached;

    private int lastRoute;

    /** On that route, how many levels it lay ahead. */
    private int level;

    private long bytes;

    private Stop(String id) {
      this.id = id;
    }
  }

  /** As an {@link Edge}. */
  record Hop(String type, Stop far) {}

  private record Call(int part, List<Stop> asked, Promise<PartLists> reply) {}

  /** Calls that are under way. */
  final class Round {
    private final List<Call> calls = new ArrayList<>();

    void await() {
      calls.forEach(Scout.this::receive);
    }
  }

  private final Directory directory;
  private final ImageLayout layout;
  private final Partition partition;
  private final WalkPart shell;
  private final LinkSource.Progress progress;
  private final Account memory;

  /** Those whose lists the traversal has yet to take. */
  private final Map<String, Stop> stops;

  private long heldBytes;
  private int routes;
  private int rounds;

  /** How many more entities the traversal may reach than the last route led to. */
  private int unforeseen;

  Scout(
      Directory directory,
      int window,
      Traverse query,
      LinkSource.Progress progress,
      Account memory) {
    this.directory = directory;
    this.progress = progress;
    this.memory = memory;
    layout = directory.layout();
    stops = HashMap.newHashMap((int) Math.min(progress.idsLeft(), ENTITIES_AHEAD_MAX));
    partition = new Partition(layout.getBoundsList());
    WalkPart.Builder request = WalkPart.newBuilder().setWindow(window);
    shell = (query.hasType() ? request.setType(query.getType()) : request).build();
  }

  /** For the entities whose links the traversal reads now. Each must then be {@link #take}n. */
  List<Stop> arriveAt(List<String> ids) {
    List<Stop> starts = new ArrayList<>(ids.size());
    for (String id : ids) {
      Stop stop = stops.computeIfAbsent(id, Stop::new);
      stop.reached = true;
      stop.level = 0;
      starts.add(stop);
    }
    return starts;
  }

  static boolean areAskedFor(List<Stop> some) {
    return Iterables.all(some, stop -> stop.asked);
  }

  /** Hands over an entity's list, if the image has given one, and forgets it. */
  @Nullable List<Hop> take(Stop stop) {
    List<Hop> list = stop.list;
    stop.list = null;
    stops.remove(stop.id);
    heldBytes -= stop.bytes;
    memory.giveBack(stop.bytes);
    return list;
  }

  /**
   * The entities whose lists the traversal will probably want, breadth first: the starts, and what
   * the lists in hand lead to from there, until those lists have shown it all that it may reach.
   */
  List<Stop> route(List<Stop> starts) {
    routes++;
    List<Stop> route = new ArrayList<>(starts);
    int most = starts.size() + entitiesAhead();
    int passed = 0;
    for (; passed < route.size() && route.size() < most; passed++) {
      Stop stop = route.get(passed);
      if (stop.list != null && stop.level < progress.levelsLeft()) {
        extend(route, stop.list, stop.level + 1);
      }
    }
    unforeseen = Math.max(0, most - route.size());
    return route.subList(0, Math.max(passed, starts.size()));
  }

  private void extend(List<Stop> route, List<Hop> list, int level) {
    for (Hop hop : list) {
      Stop far = hop.far();
      if (!far.reached && far.lastRoute != routes) {
        far.lastRoute = routes;
        far.level = level;
        route.add(far);
      }
    }
  }

  /**
   * The levels of a route up to the first in which a list has yet to be asked for. What that leads
   * to may crowd the rest out of the traversal's limit.
   */
  static List<Stop> settledPart(List<Stop> route) {
    int last =
        route.stream()
            .filter(stop -> !stop.asked)
            .mapToInt(stop -> stop.level)
            .findFirst()
            .orElse(Integer.MAX_VALUE);
    return route.stream().takeWhile(stop -> stop.level <= last).toList();
  }

  /** Calls each part once, for the stops of the last route that it has not asked for. */
  Round ask(List<Stop> route, Deadline deadline) {
    List<Stop> lacking = route.stream().filter(stop -> !stop.asked).toList();
    Round round = new Round();
    if (lacking.isEmpty()) {
      return round;
    }
    SortedMap<Integer, List<Stop>> byPart = new TreeMap<>();
    for (Stop stop : lacking) {
      stop.asked = true;
      partsFor(stop)
          .forEach(part -> byPart.computeIfAbsent(part, unused -> new ArrayList<>()).add(stop));
    }
    int ahead = Math.max(unforeseen, entitiesAhead() / DETOURS_SHARE);
    WalkPart common =
        shell.toBuilder()
            .setEntitiesAhead(ahead)
            .setEntitiesAheadEach(SHARES_AHEAD * ahead / lacking.size())
            .build();
    byPart.forEach(
        (part, some) ->
            round.calls.add(call(part, some, common, deadline.halfWithin(CALL_MILLIS))));
    rounds++;
    directory.noteRound(isCrawling());
    return round;
  }

  private IntStream partsFor(Stop stop) {
    if (!layout.getDepthFirst()) {
      return IntStream.of(partition.partOf(SplitId.of(stop.id)));
    }
    return stop.part == ANY_PART
        ? IntStream.range(0, layout.getHoldersCount())
        : IntStream.of(stop.part);
  }

  /** A wide and shallow walk takes many rounds too, but no order of the lists would spare them. */
  private boolean isCrawling() {
    long depth = progress.depth();
    return Math.min(rounds, depth) > ROUNDS_BEFORE_CRAWL
        && depth < (long) LEVELS_PER_ROUND_MIN * rounds;
  }

  private int entitiesAhead() {
    return heldBytes > HELD_BYTES_MAX ? 0 : (int) Math.min(progress.idsLeft(), ENTITIES_AHEAD_MAX);
  }

  private Call call(int part, List<Stop> some, WalkPart common, Deadline deadline) {
    WalkPart.Builder request = common.toBuilder().setName(ImageCalls.partOf(layout, part));
    int levels = Math.clamp(progress.levelsLeft(), 0, 2 * ENTITIES_AHEAD_MAX);
    for (Stop stop : some) {
      request.addIds(stop.id).addAhead(Math.max(0, levels - stop.level));
    }
    String holder = layout.getHolders(part);
    return new Call(part, some, directory.read(holder, ImageCalls.WALK, request.build(), deadline));
  }

  private void receive(Call call) {
    if (call.reply().settle() != null) {
      return;
    }
    PartLists reply = call.reply().await();
    call.asked().stream().skip(reply.getAnswered()).forEach(stop -> stop.asked = stop.list != null);
    BitSet staying = BitSet.valueOf(reply.getStaying().asReadOnlyByteBuffer());
    int passed = 0;
    // A list that was not asked for comes after one that leads to it.
    for (LinkChunk.Reader list = LinkChunk.readOnly(reply.getChunk()).reader(); list.next(); ) {
      List<Edge> edges = list.edges();
      if (stops.get(list.id().text()) instanceof Stop stop && stop.list == null) {
        List<Hop> hops = hold(stop, edges);
        for (int i = 0; i < hops.size(); i++) {
          if (staying.get(passed + i)) {
            hops.get(i).far().part = call.part();
          }
        }
      }
      passed += edges.size();
      Fiber.countRecords(1);
    }
    Fiber.giveWayIfDue();
  }

  /** Returns the stop's list, or none if there is no room for it. */
  private List<Hop> hold(Stop stop, List<Edge> edges) {
    // Each edge will become a record, whose key has the entity's id too.
    long each = OBJECT_BYTES + (long) Pages.TEXT_GROWTH * stop.id.length();
    long bytes = each;
    for (Edge edge : edges) {
      bytes +=
          each + (long) Pages.TEXT_GROWTH * (edge.type().length() + edge.far().stem().length());
    }
    if (heldBytes >= 2 * HELD_BYTES_MAX || !memory.tryTake(bytes)) {
      return List.of();
    }
    List<Hop> list = new ArrayList<>(edges.size());
    edges.forEach(edge -> list.add(new Hop(edge.type(), stopAt(edge.far().text()))));
    stop.list = list;
    stop.asked = true;
    stop.bytes = bytes;
    heldBytes += bytes;
    return list;
  }

  private Stop stopAt(String id) {
    Stop stop = stops.get(id);
    if (stop == null) {
      stop = new Stop(id);
      stop.reached = progress.hasReached(id);
      if (!stop.reached) {
        stops.put(id, stop);
      }
    }
    return stop;
  }
}
