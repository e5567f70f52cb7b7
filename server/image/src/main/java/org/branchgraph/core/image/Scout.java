package org.branchgraph.core.image;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.branchgraph.api.Traverse;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.runtime.Account;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Fiber;
import org.branchgraph.core.runtime.Promise;
import org.branchgraph.core.transaction.read.LinkSource;

/**
 * Runs ahead of one traversal in the image. It walks the lists that it has, as far as the traversal
 * may still go, and asks each part once for all that it lacks on the way.
 */
final class Scout {
  /** A holder that takes longer is passed over. */
  private static final long CALL_MILLIS = 500;

  private static final int ENTITIES_AHEAD_MAX = 4096;

  /** How far a holder walks ahead at first. It then grows with the depth of the traversal. */
  private static final int LEVELS_AHEAD_MIN = 8;

  /** With more in hand, it asks only for what is needed now. */
  private static final long HELD_BYTES_MAX = 4 << 20;

  private static final int OBJECT_BYTES = 160;
  private static final int DETOURS_SHARE = 4;

  /** An entity that the traversal will probably reach, so many levels from now. */
  record Stop(SplitId id, int level) {}

  private final Directory directory;
  private final ImageLayout layout;
  private final Partition partition;
  private final WalkPart shell;
  private final LinkSource.Progress progress;
  private final Account memory;

  /** Empty for an entity that the image has no answer for. */
  private final Map<SplitId, Optional<List<Edge>>> lists = new HashMap<>();

  private long heldBytes;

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
    partition = new Partition(layout.getBoundsList());
    WalkPart.Builder request = WalkPart.newBuilder().setWindow(window);
    shell = (query.hasType() ? request.setType(query.getType()) : request).build();
  }

  boolean hasAskedFor(SplitId id) {
    return lists.containsKey(id);
  }

  /** Hands over an entity's list, if the image has given one, and forgets it. */
  Optional<List<Edge>> take(SplitId id) {
    Optional<List<Edge>> list = lists.remove(id);
    if (list == null) {
      return Optional.empty();
    }
    long bytes = bytesOf(id, list);
    heldBytes -= bytes;
    memory.giveBack(bytes);
    return list;
  }

  /**
   * The entities whose lists the traversal will probably want, breadth first: the starts, and what
   * the lists in hand lead to from there, until those lists have shown it all that it may reach.
   */
  List<Stop> route(List<SplitId> starts) {
    List<Stop> route = new ArrayList<>();
    starts.forEach(id -> route.add(new Stop(id, 0)));
    Set<SplitId> passed = new HashSet<>(starts);
    int most = starts.size() + entitiesAhead();
    int expanded = 0;
    for (; expanded < route.size() && route.size() < most; expanded++) {
      int level = route.get(expanded).level() + 1;
      for (Edge edge :
          lists.getOrDefault(route.get(expanded).id(), Optional.empty()).orElse(List.of())) {
        if (level <= progress.levelsLeft()
            && passed.add(edge.far())
            && !progress.hasReached(edge.far().text())) {
          route.add(new Stop(edge.far(), level));
        }
      }
    }
    unforeseen = Math.max(0, most - route.size());
    return route.subList(0, Math.max(expanded, starts.size()));
  }

  /** Calls that are under way, each with the stops that it asks for. */
  final class Round {
    private final Queue<Map.Entry<List<Stop>, Promise<PartLists>>> calls = new ArrayDeque<>();

    /** False if it learned nothing. */
    boolean await() {
      int before = lists.size();
      while (!calls.isEmpty()) {
        Map.Entry<List<Stop>, Promise<PartLists>> call = calls.remove();
        receive(call.getKey(), call.getValue());
      }
      return lists.size() > before;
    }
  }

  /** Calls each part once, for the stops of the last route that it has not asked for. */
  Round ask(List<Stop> route, Deadline deadline) {
    SortedMap<Integer, List<Stop>> byPart = new TreeMap<>();
    for (Stop stop : route) {
      if (!hasAskedFor(stop.id())) {
        byPart.computeIfAbsent(partition.partOf(stop.id()), unused -> new ArrayList<>()).add(stop);
      }
    }
    Round round = new Round();
    Deadline soon = deadline.halfWithin(CALL_MILLIS);
    // What the fork's own links lead to takes the place of some that was foreseen.
    int ahead = Math.max(unforeseen, entitiesAhead() / DETOURS_SHARE) / Math.max(1, byPart.size());
    byPart.forEach(
        (part, stops) -> round.calls.add(Map.entry(stops, call(part, stops, ahead, soon))));
    return round;
  }

  private int entitiesAhead() {
    return heldBytes > HELD_BYTES_MAX ? 0 : (int) Math.min(progress.idsLeft(), ENTITIES_AHEAD_MAX);
  }

  private Promise<PartLists> call(int part, List<Stop> stops, int entities, Deadline deadline) {
    WalkPart.Builder request =
        shell.toBuilder().setName(ImageCalls.partOf(layout, part)).setEntitiesAhead(entities);
    for (Stop stop : stops) {
      long ahead = Math.max(LEVELS_AHEAD_MIN, progress.depth() + stop.level());
      request.addIds(stop.id().text());
      request.addAhead(
          Math.clamp(Math.min(ahead, progress.levelsLeft() - stop.level()), 0, ENTITIES_AHEAD_MAX));
    }
    return directory.walk(layout.getHolders(part), request.build(), deadline);
  }

  private void receive(List<Stop> asked, Promise<PartLists> reply) {
    boolean failed = reply.settle() != null;
    Set<SplitId> unanswered = new LinkedHashSet<>();
    asked
        .subList(0, failed ? asked.size() : reply.await().getAnswered())
        .forEach(stop -> unanswered.add(stop.id()));
    if (!failed) {
      for (Chunk.Reader list = Chunk.readOnly(reply.await().getChunk()).reader(); list.next(); ) {
        SplitId id = list.id();
        if (unanswered.remove(id) || !progress.hasReached(id.text())) {
          hold(id, Optional.of(list.edges()));
        }
        Fiber.countRecords(1);
      }
    }
    unanswered.forEach(id -> hold(id, Optional.empty()));
    Fiber.giveWayIfDue();
  }

  private void hold(SplitId id, Optional<List<Edge>> list) {
    long bytes = bytesOf(id, list);
    if (!hasAskedFor(id) && heldBytes < 2 * HELD_BYTES_MAX && memory.tryTake(bytes)) {
      lists.put(id, list);
      heldBytes += bytes;
    }
  }

  private static long bytesOf(SplitId id, Optional<List<Edge>> list) {
    // Each edge will become a record, whose key has the entity's id too.
    long each = OBJECT_BYTES + (long) Pages.TEXT_GROWTH * id.stem().length();
    long bytes = each;
    for (Edge edge : list.orElse(List.of())) {
      bytes +=
          each + (long) Pages.TEXT_GROWTH * (edge.type().length() + edge.far().stem().length());
    }
    return bytes;
  }
}
