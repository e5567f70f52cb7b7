package org.branchgraph.core.image;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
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
 * may still go, and asks each part once for all that it lacks on the way.
 */
final class Scout {
  /** A holder that takes longer is passed over. */
  private static final long CALL_MILLIS = 300;

  private static final int ENTITIES_AHEAD_MAX = 4096;

  /** How far a holder walks ahead at first. It then grows with the depth of the traversal. */
  private static final int LEVELS_AHEAD_MIN = 8;

  /** A fork's own links may lead to this part of the rest, in place of what was foreseen. */
  private static final int DETOURS_SHARE = 4;

  /** With more in hand, it asks only for what is needed now. */
  private static final long HELD_BYTES_MAX = 4 << 20;

  private static final int OBJECT_BYTES = 160;

  /** An entity that the traversal has come to, or probably will. */
  static final class Stop {
    final String id;

    /** Null until the image has given it, which it may not. */
    private @Nullable List<Hop> list;

    private boolean asked;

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

  /** Calls that are under way, each with the stops that it asks for. */
  final class Round {
    private final List<List<Stop>> asked = new ArrayList<>();
    private final List<Promise<PartLists>> replies = new ArrayList<>();

    void await() {
      for (int i = 0; i < asked.size(); i++) {
        receive(asked.get(i), replies.get(i));
      }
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

  /** Calls each part once, for the stops of the last route that it has not asked for. */
  Round ask(List<Stop> route, Deadline deadline) {
    SortedMap<Integer, List<Stop>> byPart = new TreeMap<>();
    for (Stop stop : route) {
      if (!stop.asked) {
        byPart
            .computeIfAbsent(partition.partOf(SplitId.of(stop.id)), unused -> new ArrayList<>())
            .add(stop);
      }
    }
    Round round = new Round();
    int ahead = Math.max(unforeseen, entitiesAhead() / DETOURS_SHARE) / Math.max(1, byPart.size());
    byPart.forEach(
        (part, some) -> {
          round.asked.add(some);
          round.replies.add(call(part, some, ahead, deadline.halfWithin(CALL_MILLIS)));
        });
    return round;
  }

  private int entitiesAhead() {
    return heldBytes > HELD_BYTES_MAX ? 0 : (int) Math.min(progress.idsLeft(), ENTITIES_AHEAD_MAX);
  }

  private Promise<PartLists> call(int part, List<Stop> some, int entities, Deadline deadline) {
    WalkPart.Builder request =
        shell.toBuilder().setName(ImageCalls.partOf(layout, part)).setEntitiesAhead(entities);
    for (Stop stop : some) {
      long ahead = Math.max(LEVELS_AHEAD_MIN, progress.depth() + stop.level);
      request.addIds(stop.id);
      request.addAhead(
          Math.clamp(Math.min(ahead, progress.levelsLeft() - stop.level), 0, ENTITIES_AHEAD_MAX));
    }
    return directory.read(layout.getHolders(part), ImageCalls.WALK, request.build(), deadline);
  }

  private void receive(List<Stop> asked, Promise<PartLists> reply) {
    if (reply.settle() != null) {
      asked.forEach(stop -> stop.asked = true);
      return;
    }
    asked.subList(0, reply.await().getAnswered()).forEach(stop -> stop.asked = true);
    // A list that was not asked for comes after one that leads to it.
    for (LinkChunk.Reader list = LinkChunk.readOnly(reply.await().getChunk()).reader();
        list.next(); ) {
      if (stops.get(list.id().text()) instanceof Stop stop && stop.list == null) {
        hold(stop, list.edges());
      }
      Fiber.countRecords(1);
    }
    Fiber.giveWayIfDue();
  }

  private void hold(Stop stop, List<Edge> edges) {
    // Each edge will become a record, whose key has the entity's id too.
    long each = OBJECT_BYTES + (long) Pages.TEXT_GROWTH * stop.id.length();
    long bytes = each;
    for (Edge edge : edges) {
      bytes +=
          each + (long) Pages.TEXT_GROWTH * (edge.type().length() + edge.far().stem().length());
    }
    if (heldBytes < 2 * HELD_BYTES_MAX && memory.tryTake(bytes)) {
      List<Hop> list = new ArrayList<>(edges.size());
      edges.forEach(edge -> list.add(new Hop(edge.type(), stopAt(edge.far().text()))));
      stop.list = list;
      stop.asked = true;
      stop.bytes = bytes;
      heldBytes += bytes;
    }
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
