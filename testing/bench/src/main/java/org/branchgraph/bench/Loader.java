package org.branchgraph.bench;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.branchgraph.api.ClusterStatus;
import org.branchgraph.api.Entity;
import org.branchgraph.api.Link;
import org.branchgraph.api.LoadState;
import org.branchgraph.api.LoadState.Phase;
import org.branchgraph.api.NodeStatus;
import org.branchgraph.client.Branch;
import org.branchgraph.client.BulkLoads;
import org.branchgraph.client.Config;
import org.branchgraph.client.Database;
import org.branchgraph.client.LoadOrder;
import org.branchgraph.client.Transaction;
import org.branchgraph.client.Values;
import org.branchgraph.pump.BulkLoad;
import org.branchgraph.pump.LoadSpool;
import org.branchgraph.pump.Workers;

/**
 * Writes a basin to a branch as an import would. A large one goes into an empty branch as one
 * {@link BulkLoad}. Any other is committed: all entities and then all links, grouped by their
 * {@link LoadOrder}, so that a commit touches few shards. Until its links have come nothing reaches
 * an entity, so the caller must keep the collector off with a {@link LongRetention}.
 */
final class Loader {
  private static final int WIDTH = 32;
  private static final int COMMIT_BYTES = 1 << 20;
  private static final int COMMIT_EDITS = 2_000;
  private static final int PROP_BYTES = 16;
  private static final int SHARDS_PER_BULK = 256;
  private static final int TOLD_EDITS_MIN = 100_000;
  private static final int BULK_MAX = 4;
  private static final int NODES_PER_COMMIT = 4;
  private static final int ENTITY_COMMITS_PER_CLIENT = 3;

  /** More hubs than this spread their links over the shards well enough. */
  private static final int FEW_HUBS = 16;

  /** Commits to a few hubs that the whole team has under way. More would only queue there. */
  private static final int HUB_WIDTH = 16;

  /**
   * Bounds the memory, at 8 bytes for each of two rounds. Each round goes through the whole basin
   * once more.
   */
  private static final long ROUND_ITEMS = 32_000_000;

  /** Each of them keeps all of the pool's items in memory. */
  private static final int POOL_GENERATORS = 8;

  private static final int TURNS_PER_POOL = 400;

  /** Stands where a cross link has its key. */
  private static final int TREE = -1;

  /** In a load by files, the same for the entity itself. */
  private static final int ENTITY = -2;

  /** In a load by files, marks a link's item at its target. */
  private static final long AT_TARGET = 1L << (Integer.SIZE - 1);

  private static final int RUN_BYTES = 12 << 20;
  private static final int RUN_ROWS = 100_000;
  private static final int RUNS_AT_ONCE_MIN = 8;
  private static final int RUNS_AT_ONCE_MAX = 16;
  private static final int RUNS_PER_CLIENT = 2;

  /** Lists the things to write for one entity, each as a number and with its place in the order. */
  private interface Items {
    void list(int entity, Sink sink);
  }

  private interface Sink {
    void add(int order, long item);
  }

  private final Workload.Graph graph;
  private final Basin basin;
  private final Team team;
  private final Consumer<String> progress;
  private final AtomicLong written = new AtomicLong();

  private final List<Branch> branches;

  /** A commit of links touches shards by the root of its size, so more shards get larger ones. */
  private final int linksPerCommit;

  private final int width;

  /** A commit of entities keeps just one shard busy. */
  private final int entitiesAtOnce;

  /** For a fork, whose leader takes all commits. */
  Loader(Workload.Graph graph, long seed, Branch fork) {
    this(graph, seed, List.of(fork), 1, Team.alone(fork.database()), line -> {});
  }

  private Loader(
      Workload.Graph graph,
      long seed,
      List<Branch> branches,
      long shards,
      Team team,
      Consumer<String> progress) {
    this.progress = progress;
    this.graph = graph;
    this.basin = new Basin(graph, seed);
    this.team = team;
    this.branches = branches;
    int bulk = Math.clamp(shards / SHARDS_PER_BULK, 1, BULK_MAX);
    linksPerCommit = bulk * COMMIT_EDITS;
    width = Math.max(branches.size(), WIDTH / bulk);
    entitiesAtOnce = Math.clamp(ENTITY_COMMITS_PER_CLIENT * branches.size(), width, WIDTH);
  }

  /** With several clients, since one would send all commits to one node, which has to plan them. */
  static void loadThroughManyNodes(
      Workload.Graph graph, long seed, Branch branch, Team team, Consumer<String> progress) {
    ClusterStatus status = Patience.status(branch.database());
    int nodes = Math.ceilDiv(status.getNodesCount(), NODES_PER_COMMIT * team.size());
    Config anyNode = withAllNodes(branch.database().config(), status).withStreams(1);
    List<Database> clients =
        Stream.generate(() -> Database.connect(anyNode)).limit(Math.min(nodes, WIDTH)).toList();
    try {
      List<Branch> branches = clients.stream().map(client -> client.branch(branch.info())).toList();
      var loader = new Loader(graph, seed, branches, countShards(status, branch), team, progress);
      if (!loader.loadByFiles()) {
        loader.load();
      }
    } finally {
      clients.forEach(Database::close);
    }
  }

  private static long countShards(ClusterStatus status, Branch branch) {
    long from = (long) branch.info().getId() << Integer.SIZE;
    long to = from + (1L << Integer.SIZE);
    return status.getShardsList().stream()
        .filter(shard -> shard.getFrom() < to && shard.getTo() > from)
        .count();
  }

  private static Config withAllNodes(Config config, ClusterStatus status) {
    return config.pinned()
        ? config
        : config.withNodes(status.getNodesList().stream().map(NodeStatus::getAddress).toList());
  }

  /** False, with nothing written, if the rows must be committed. */
  private boolean loadByFiles() {
    long rows = (long) (basin.size() * (1 + 2 * graph.linksPerEntity()));
    if (rows < BulkLoads.ROWS_MIN) {
      return false;
    }
    String job = "basin " + team.sum("job", ThreadLocalRandom.current().nextInt());
    Function<Branch, BulkLoad> load = branch -> BulkLoads.into(branch, job);
    BulkLoad own = load.apply(branches.getFirst());
    if (team.sum("refusals", team.isFirst() && own.begin("").getPhase() != Phase.OPEN ? 1 : 0)
        > 0) {
      return false;
    }
    long bytes = (long) basin.size() * (graph.contentBytes() + PROP_BYTES * graph.propsPerEntity());
    int perRun = (int) Math.clamp((double) RUN_BYTES / bytes * rows, 1, RUN_ROWS);
    var links = new AtomicLong();
    deal(
        "rows",
        rows,
        perRun,
        Math.clamp(RUNS_PER_CLIENT * branches.size(), RUNS_AT_ONCE_MIN, RUNS_AT_ONCE_MAX),
        this::listRows,
        (branch, items) -> links.addAndGet(send(load.apply(branch), items)));
    progress.accept("  This process has sent its rows");
    long allLinks = team.sum("links", links.get());
    LoadState end = team.isFirst() ? own.commit(basin.size(), allLinks) : null;
    if (end != null && end.getPhase() != Phase.COMMITTED) {
      progress.accept("  Committing the rows, since " + end.getRefusal().getMessage());
    }
    return team.sum("loaded", end != null && end.getPhase() == Phase.COMMITTED ? 1 : 0) > 0;
  }

  /** Returns the number of links. If the load has been undone, its end will say so. */
  private long send(BulkLoad load, LongList items) {
    var spool = new LoadSpool(new LoadSpool.InMemory());
    for (long item : items) {
      int entity = (int) (item & ~AT_TARGET);
      if (item >> Integer.SIZE == ENTITY) {
        spool.add(
            Entity.newBuilder()
                .setId(Basin.id(entity))
                .setType(Basin.ENTITY_TYPE)
                .addAllProps(Values.encode(basin.props(entity)))
                .setContent(basin.content(entity))
                .build());
      } else if ((item & AT_TARGET) == 0) {
        spool.addAtSource(linkOf(item));
      } else {
        spool.addAtTarget(linkOf(item & ~AT_TARGET));
      }
    }
    load.send(spool, Workers.threads(1), _ -> {});
    tell(spool.entities() + spool.links());
    return spool.links();
  }

  private void listRows(int entity, Sink sink) {
    int own = LoadOrder.ofEntity(Basin.id(entity));
    sink.add(own, linkItem(entity, ENTITY));
    if (hasTreeLink(entity)) {
      sink.add(LoadOrder.ofEntity(treeSource(entity)), linkItem(entity, TREE));
      sink.add(LoadOrder.ofEntity(treeTarget(entity)), linkItem(entity, TREE) | AT_TARGET);
    }
    int[] targets = basin.crossLinks(entity);
    for (int key = 0; key < targets.length; key++) {
      sink.add(own, linkItem(entity, key));
      sink.add(LoadOrder.ofEntity(Basin.id(targets[key])), linkItem(entity, key) | AT_TARGET);
    }
  }

  void load() {
    int entityBytes = graph.contentBytes() + PROP_BYTES * graph.propsPerEntity();
    int perCommit = Math.clamp(COMMIT_BYTES / entityBytes, 1, COMMIT_EDITS);
    write("entities", basin.size(), perCommit, entitiesAtOnce, Loader::listEntity, this::create);
    progress.accept("  This process has written its entities");
    team.meet("entities");
    long links = (long) (basin.size() * graph.linksPerEntity());
    long toHubs = graph.hubs() > FEW_HUBS ? 0 : (long) (links * graph.hubLinkShare());
    Tasks.together(
        List.of(
            () ->
                write("links", links - toHubs, linksPerCommit, width, this::listLinks, this::link),
            () ->
                write(
                    "hub-links",
                    toHubs,
                    COMMIT_EDITS,
                    Math.ceilDiv(HUB_WIDTH, team.size()),
                    this::listHubLinks,
                    this::link)));
    progress.accept("  This process has written its links");
    team.meet("links");
  }

  private void write(
      String name,
      long count,
      int perCommit,
      int atOnce,
      Items items,
      ObjLongConsumer<Transaction> edit) {
    deal(name, count, perCommit, atOnce, items, (branch, some) -> commit(branch, some, edit));
  }

  /**
   * Cuts the order into ranges of up to one commit's items. Some generators share a pool of these,
   * and each takes a few at a time, so that a slow one does less.
   */
  private void deal(
      String name,
      long count,
      int perCommit,
      int atOnce,
      Items items,
      BiConsumer<Branch, LongList> work) {
    // A power of two, since only such ranges of a Z-order curve are rectangles.
    int bits = Long.SIZE - Long.numberOfLeadingZeros(count / perCommit);
    int groups = Math.ceilDiv(team.size(), POOL_GENERATORS);
    int group = team.part() % groups;
    long pools = groups * Math.ceilDiv(count, groups * ROUND_ITEMS);
    var sent = new AtomicInteger();
    LongFunction<CompletableFuture<List<LongList>>> gathering =
        pool ->
            CompletableFuture.supplyAsync(
                () -> pool < pools ? gather(items, bits, pool, pools) : List.of());
    CompletableFuture<List<LongList>> next = gathering.apply(group);
    for (long pool = group; pool < pools; pool += groups) {
      List<LongList> ranges = new ArrayList<>(next.join());
      // Beside the sending, which leaves most of the processors idle.
      next = gathering.apply(pool + groups);
      // Neighbours have their shards in common, and would queue there.
      Collections.shuffle(ranges, new SplittableRandom(pool));
      List<List<LongList>> turns =
          Lists.partition(ranges, Math.ceilDiv(ranges.size(), TURNS_PER_POOL));
      IntSupplier counter = team.counter(name + "/" + pool);
      Tasks.drain(
          () -> {
            int turn = counter.getAsInt();
            return turn < turns.size() ? commitsOf(turns.get(turn), perCommit) : null;
          },
          atOnce,
          each -> work.accept(branches.get(sent.getAndIncrement() % branches.size()), each));
    }
  }

  private static List<LongList> commitsOf(List<LongList> ranges, int perCommit) {
    List<LongList> commits = new ArrayList<>();
    for (LongList range : ranges) {
      int size = Math.ceilDiv(range.size(), range.size() / perCommit + 1);
      for (int from = 0; from < range.size(); from += size) {
        commits.add(range.subList(from, Math.min(range.size(), from + size)));
      }
    }
    return commits;
  }

  private void commit(Branch branch, LongList items, ObjLongConsumer<Transaction> edit) {
    Patience.commit(branch, tx -> items.forEach((long item) -> edit.accept(tx, item)));
    tell(items.size());
  }

  private void tell(long edits) {
    long tenth = (long) (basin.size() * (1 + graph.linksPerEntity())) / team.size() / 10;
    long done = written.addAndGet(edits);
    if (tenth >= TOLD_EDITS_MIN && done % tenth < edits) {
      progress.accept("  " + 10 * (done / tenth) + "%");
    }
  }

  /** The items of every range whose number leaves {@code share} when divided by {@code shares}. */
  private List<LongList> gather(Items items, int bits, long share, long shares) {
    List<LongList> ranges =
        Stream.<LongList>generate(LongArrayList::new)
            .limit(Math.ceilDiv(1L << bits, shares))
            .toList();
    Sink sink =
        (order, item) -> {
          long number = Integer.toUnsignedLong(order) >>> (Integer.SIZE - bits);
          if (number % shares == share) {
            LongList range = ranges.get((int) (number / shares));
            synchronized (range) {
              range.add(item);
            }
          }
        };
    IntStream.range(0, basin.size()).parallel().forEach(entity -> items.list(entity, sink));
    return ranges;
  }

  private static void listEntity(int entity, Sink sink) {
    sink.add(LoadOrder.ofEntity(Basin.id(entity)), entity);
  }

  private void create(Transaction tx, long item) {
    int entity = (int) item;
    tx.create(Basin.id(entity), Basin.ENTITY_TYPE, basin.props(entity), basin.content(entity));
  }

  private void listLinks(int entity, Sink sink) {
    String id = Basin.id(entity);
    if (hasTreeLink(entity)) {
      sink.add(LoadOrder.ofLink(treeSource(entity), treeTarget(entity)), linkItem(entity, TREE));
    }
    int[] targets = basin.crossLinks(entity);
    for (int key = 0; key < targets.length; key++) {
      if (!isOneOfFewHubs(targets[key])) {
        sink.add(LoadOrder.ofLink(id, Basin.id(targets[key])), linkItem(entity, key));
      }
    }
  }

  private void listHubLinks(int entity, Sink sink) {
    int[] targets = basin.crossLinks(entity);
    for (int key = 0; key < targets.length; key++) {
      if (isOneOfFewHubs(targets[key])) {
        sink.add(LoadOrder.ofEntity(Basin.id(entity)), linkItem(entity, key));
      }
    }
  }

  private boolean isOneOfFewHubs(int entity) {
    return entity < graph.hubs() && graph.hubs() <= FEW_HUBS;
  }

  private static long linkItem(int entity, int key) {
    return (long) key << Integer.SIZE | entity;
  }

  private void link(Transaction tx, long item) {
    Link link = linkOf(item);
    tx.link(link.getSource(), link.getType(), link.getTarget(), link.getKey(), Map.of());
  }

  private Link linkOf(long item) {
    int entity = (int) item;
    int key = (int) (item >> Integer.SIZE);
    Link.Builder link = Link.newBuilder();
    if (key == TREE) {
      link.setSource(treeSource(entity)).setType(Basin.TREE_LINK).setTarget(treeTarget(entity));
      return link.setKey("0").build();
    }
    link.setSource(Basin.id(entity)).setType(Basin.CROSS_LINK);
    link.setTarget(Basin.id(basin.crossLinks(entity)[key]));
    return link.setKey(Integer.toString(key)).build();
  }

  private boolean hasTreeLink(int entity) {
    return entity < basin.live() || basin.nextInGarbage(entity) >= 0;
  }

  /** A live entity's tree link comes from its parent, and that of garbage leads to its group. */
  private String treeSource(int entity) {
    return Basin.id(entity < basin.live() ? basin.parent(entity) : entity);
  }

  private String treeTarget(int entity) {
    return Basin.id(entity < basin.live() ? entity : basin.nextInGarbage(entity));
  }
}
