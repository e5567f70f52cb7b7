package org.branchgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.branchgraph.api.Anchors;
import org.branchgraph.api.Edit;
import org.branchgraph.api.IdHash;
import org.branchgraph.api.RequestOrBuilder;
import org.branchgraph.api.Stretch;

/** What a client remembers about one branch, whichever {@link Branch} object it is used through. */
final class Route {
  private static final int BEGINS_PER_MAP = 64;

  /** A connection that would carry fewer transactions a second costs more than it saves. */
  private static final int RATE_PER_CONNECTION = 8;

  private static final int FEW_IDS = 16;
  private static final int INTERRUPTED_MAX = 1024;
  private static final long MAP_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The nodes that lead a branch's shards, by the first hash of each shard. */
  private static final class Leaders {
    final long[] from;
    final String[] nodes;
    final long distinct;

    /** By the low bits of an id's hash, how often a transaction began with it. Races lose a few. */
    final int[] uses = new int[256];

    Leaders(List<Stretch> stretches) {
      from = stretches.stream().mapToLong(each -> Integer.toUnsignedLong(each.getFrom())).toArray();
      nodes = stretches.stream().map(Stretch::getNode).toArray(String[]::new);
      distinct = Arrays.stream(nodes).distinct().count();
    }

    String of(String id) {
      int hash = IdHash.of(id.getBytes(UTF_8));
      uses[hash & (uses.length - 1)]++;
      return nodes[indexOf(hash)];
    }

    /** The first hash of the id's shard. */
    long shardOf(String id) {
      return from[indexOf(IdHash.of(id.getBytes(UTF_8)))];
    }

    private int indexOf(int hash) {
      int found = Arrays.binarySearch(from, Integer.toUnsignedLong(hash));
      return found >= 0 ? found : Math.max(0, -found - 2);
    }

    int usesOf(String id) {
      return uses[IdHash.of(id.getBytes(UTF_8)) & (uses.length - 1)];
    }
  }

  /** A shard without a majority may still serve weak reads. The shard is -1 if it is not known. */
  private record GateKey(long shard, boolean needsLeader) {}

  final BranchKey branch;

  private final Map<GateKey, ShardGate> gates = new ConcurrentHashMap<>();

  /** The stamp of the client's newest commit here. */
  private final AtomicLong ownLast = new AtomicLong();

  /** How the weak transactions began whose later read met a cut, to know their repetitions by. */
  private final Set<String> interrupted = ConcurrentHashMap.newKeySet();

  private final AtomicInteger begins = new AtomicInteger();
  private final AtomicInteger heldBack = new AtomicInteger();
  private volatile long mapDue = System.nanoTime();
  private volatile long countedAt = mapDue;

  /** Transactions a second, lately. */
  private volatile double rate;

  private volatile Leaders leaders = new Leaders(List.of());

  /** The address of the node that serves the branch best, or empty. */
  private volatile String hint;

  private volatile int lane;

  Route(BranchKey branch, String hint) {
    this.branch = branch;
    this.hint = hint.intern(); // Thousands of branches name the same few nodes.
  }

  /** The best node for a transaction that starts with this entity. Either may be empty. */
  String nodeFor(String id) {
    Leaders known = leaders;
    return known.nodes.length == 0 || id.isEmpty() || isLight() ? hint : known.of(id);
  }

  /**
   * For a transaction that starts with this entity, which may be empty. One that needs several
   * shards gets a gate of its own, since its silence says nothing of any one of them.
   */
  ShardGate gateFor(String id, List<Edit> edits, RequestOrBuilder operation, boolean strong) {
    Leaders known = leaders;
    long shard = known.nodes.length == 0 || id.isEmpty() ? -1 : known.shardOf(id);
    if (shard != -1 && idsOf(edits, operation).anyMatch(other -> known.shardOf(other) != shard)) {
      return new ShardGate();
    }
    GateKey key = new GateKey(shard, strong || !edits.isEmpty());
    return gates.computeIfAbsent(key, unused -> new ShardGate());
  }

  private static Stream<String> idsOf(List<Edit> edits, RequestOrBuilder operation) {
    return Stream.concat(
        edits.stream().flatMap(Route::idsOf), operation.getGet().getIdsList().stream());
  }

  private static Stream<String> idsOf(Edit edit) {
    return switch (edit.getKindCase()) {
      case LINK -> Stream.of(edit.getLink().getSource(), edit.getLink().getTarget());
      case UNLINK -> Stream.of(edit.getUnlink().getSource(), edit.getUnlink().getTarget());
      case SET_FRAME -> edit.getSetFrame().getIdsList().stream();
      default -> Stream.of(Anchors.of(edit));
    };
  }

  /** Whether this client does too little here to be worth a connection to each shard's leader. */
  boolean isLight() {
    return rate < RATE_PER_CONNECTION * Math.max(2, leaders.distinct);
  }

  /** Whether one node has enough of this client's work for its successor to be kept warm. */
  boolean isBusyOnOneNode() {
    return leaders.nodes.length == 0 && !isLight();
  }

  /** The entity by which a read is routed, or empty. */
  String firstEntity(RequestOrBuilder operation, boolean strong) {
    return switch (operation.getOperationCase()) {
      case GET -> {
        List<String> ids = operation.getGet().getIdsList();
        yield ids.isEmpty() ? "" : strong ? busiest(ids) : ids.get(0);
      }
      case LINKS -> operation.getLinks().getId();
      case TRAVERSE -> operation.getTraverse().getStart();
      default -> "";
    };
  }

  /**
   * Of a few ids, the one that this client names most, and else the first. Strong transactions take
   * turns at a busy entity, and a turn is shortest for one that runs on the entity's own node.
   */
  String busiest(List<String> ids) {
    Leaders known = leaders;
    return known.nodes.length == 0 || ids.size() > FEW_IDS
        ? ids.get(0)
        : Collections.max(ids, Comparator.comparingInt(known::usesOf));
  }

  /** Counts a new transaction, and says whether it should ask for the branch's stretches. */
  boolean wantsStretches(long now) {
    if (begins.incrementAndGet() % BEGINS_PER_MAP != 0) {
      return false;
    }
    // By halves, so that one burst opens no connections.
    double gapNanos = Math.max(1, now - countedAt) / (double) BEGINS_PER_MAP;
    rate = 1e9 / (rate == 0 ? gapNanos : (gapNanos + 1e9 / rate) / 2);
    countedAt = now;
    if (now - mapDue < 0 || isLight()) {
      return false;
    }
    mapDue = now + MAP_GAP_NANOS;
    return true;
  }

  /** Counts the transactions that begin to wait in a backlog. */
  void countHeldBack(int transactions) {
    heldBack.addAndGet(transactions);
  }

  /** For {@code Begin.held_back}, as a transaction is sent that may have waited itself. */
  int takeHeldBack(boolean waited) {
    return (heldBack.get() == 0 ? 0 : heldBack.getAndSet(0)) - (waited ? 1 : 0);
  }

  /** The lane of the best node that serves the branch best, or 0 for any. */
  int lane() {
    return lane;
  }

  void learn(Answer answer, String from) {
    if (!answer.betterNode.isEmpty()) {
      // The lane stays: a shard mostly has the same on all its nodes.
      hint = answer.betterNode;
    } else if (answer.betterLane != 0) {
      hint = from;
      lane = answer.betterLane;
    }
    if (!answer.stretches.isEmpty()) {
      leaders = new Leaders(answer.stretches);
      lane = 0;
    }
  }

  void noteInterruption(String firstRead) {
    if (interrupted.size() >= INTERRUPTED_MAX) {
      interrupted.clear();
    }
    interrupted.add(firstRead);
  }

  /** True once for each interruption. */
  boolean takeInterruption(String firstRead) {
    return !interrupted.isEmpty() && interrupted.remove(firstRead);
  }

  long ownLast() {
    return ownLast.get();
  }

  void committed(long stamp) {
    ownLast.accumulateAndGet(stamp, Math::max);
  }
}
