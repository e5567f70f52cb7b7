package org.branchgraph.bench;

import static java.util.Objects.requireNonNullElse;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A workload file. Every instance is valid; docs/reference/benchmark.md explains the fields. */
public record Workload(
    long seed,
    Graph graph,
    Branches branches,
    double entityZipf,
    Mix mix,
    WeakEdit weakEdit,
    WeakRead weakRead,
    Strong strong,
    @Omissible @Nullable Double commitsPerSecond,
    @Omissible @Nullable Integer clients,
    @Omissible @Nullable Integer separateClients,
    @Omissible boolean blocking,
    @Omissible boolean paced,
    @Omissible @Nullable Double cacheShare,
    @Omissible @Nullable Double killNodeAtSecond,
    @Omissible double rampSeconds,
    double warmupSeconds,
    double seconds,
    boolean gc,
    @Omissible @Nullable Double gcEverySeconds,
    @Omissible boolean fineTimeline,
    boolean sync,
    @Omissible @Nullable Batch syncBatch) {
  private static final int CONTENT_MEAN_MAX = 4_000_000;
  private static final int FINE_SECONDS_MAX = 3_600;
  private static final double ANY = 1e9;
  private static final double GC_EVERY_SECONDS = 15;
  private static final double RATE_ASSUMED = 100_000;
  private static final double FOLLOWED_EDITS_MAX = 10e6;
  private static final int REHEARSED_ENTITIES = 4_000;
  private static final int REHEARSED_FORKS = 40;
  private static final double REHEARSED_RATE = 3_000;

  /** Marks a field that a file may leave out. */
  @Retention(RetentionPolicy.RUNTIME)
  @Target(ElementType.RECORD_COMPONENT)
  @interface Omissible {}

  public Workload {
    within("entity_zipf", entityZipf, 0, 10);
    within("ramp_seconds", rampSeconds, 0, warmupSeconds);
    within("warmup_seconds", warmupSeconds, 0, ANY);
    within("seconds", seconds, 0.1, fineTimeline ? FINE_SECONDS_MAX : ANY);
    within("strong.reads", strong.reads, 1, Math.min(10_000, graph.live()));
    if (commitsPerSecond != null) {
      within("commits_per_second", commitsPerSecond, 0.1, ANY);
      require(mix.commitShare() > 0, "commits_per_second needs a mix that has commits");
    }
    if (clients != null) {
      within("clients", clients, 1, 10_000);
      require(commitsPerSecond == null, "set clients or commits_per_second, not both");
    }
    if (paced) {
      require(commitsPerSecond != null, "paced needs commits_per_second");
      require(branches.count > 0, "paced needs forks; set branches.count");
      require(branches.zipf == 0, "paced gives each fork an even share; set branches.zipf to 0");
    }
    if (separateClients != null) {
      within("separate_clients", separateClients, 1, 10_000);
    }
    if (cacheShare != null) {
      within("cache_share", cacheShare, 0.0001, 1);
    }
    if (gcEverySeconds != null) {
      within("gc_every_seconds", gcEverySeconds, 0, ANY);
    }
    if (killNodeAtSecond != null) {
      within("kill_node_at_second", killNodeAtSecond, 0, seconds);
    }
    require(
        graph.hubs > 0 || strong.hubLinkShare == 0,
        "strong.hub_link_share must be 0 when graph.hubs is 0");
  }

  /** That of an open load, or a guess if the rate is to be searched for. */
  double operationsPerSecond() {
    return commitsPerSecond == null ? RATE_ASSUMED : commitsPerSecond / mix.commitShare();
  }

  /** The same mix, at a size that three nodes on a generator's own machine can serve. */
  Workload forRehearsal() {
    int entities = Math.min(graph.entities, Math.max(REHEARSED_ENTITIES, strong.reads));
    int forks = Math.min(branches.count, REHEARSED_FORKS);
    return new Workload(
        seed,
        graph.smaller(entities, Math.min(graph.hubs, 1)),
        new Branches(
            forks, 1, branches.zipf, branches.mainShare, Math.min(branches.churnPerSecond, 1)),
        entityZipf,
        mix,
        weakEdit,
        weakRead,
        strong,
        mix.commitShare() == 0
            ? null
            : Math.min(REHEARSED_RATE, operationsPerSecond()) * mix.commitShare(),
        null,
        separateClients == null ? null : Math.min(separateClients, REHEARSED_FORKS),
        blocking,
        false,
        null,
        null,
        0,
        0,
        seconds,
        false,
        null,
        fineTimeline,
        false,
        null);
  }

  /** The options that hold a node to the {@code cache_share}. */
  public List<String> nodeOptions(int nodes) {
    return cacheShare == null ? List.of() : CacheShare.nodeOptions(graph, cacheShare, nodes);
  }

  /** From the start of one pass to that of the next. A short run still sees some end. */
  Duration gcPeriod() {
    double every = requireNonNullElse(gcEverySeconds, Math.min(GC_EVERY_SECONDS, seconds / 3));
    return Duration.ofMillis((long) (1000 * every));
  }

  /** The props of one entity in so many are followed, which bounds the generator's memory. */
  int followedOneIn() {
    double commits = requireNonNullElse(commitsPerSecond, RATE_ASSUMED) * (warmupSeconds + seconds);
    return (int) Math.ceil(commits * weakEdit.editsPerCommit / FOLLOWED_EDITS_MAX);
  }

  public record Graph(
      int entities,
      double linksPerEntity,
      int propsPerEntity,
      int contentBytes,
      int hubs,
      double hubLinkShare,
      int depth,
      double garbageShare) {
    public Graph {
      within("graph.entities", entities, 2, 2e9);
      within("graph.links_per_entity", linksPerEntity, 1, 1_000);
      within("graph.props_per_entity", propsPerEntity, 1, 10_000);
      within("graph.content_bytes", contentBytes, 0, CONTENT_MEAN_MAX);
      within("graph.garbage_share", garbageShare, 0, 0.99);
      long live = entities - Math.round(entities * garbageShare);
      within("graph.depth", depth, 1, live);
      within("graph.hubs", hubs, 0, live);
      // One link per entity is spent on the tree.
      within("graph.hub_link_share", hubLinkShare, 0, hubs == 0 ? 0 : 1 - 1 / linksPerEntity);
    }

    /** One of the same shape, without garbage. */
    Graph smaller(int size, int fewerHubs) {
      double toHubs = fewerHubs == 0 ? 0 : hubLinkShare;
      int levels = (int) Math.sqrt(size);
      return new Graph(
          size, linksPerEntity, propsPerEntity, contentBytes, fewerHubs, toHubs, levels, 0);
    }

    /** How many entities {@code root} reaches. */
    int live() {
      return (int) (entities - Math.round(entities * garbageShare));
    }
  }

  /**
   * So many branches, each with a basin of so many entities, and changes to some that it inherits.
   */
  public record Batch(int branches, int entities, @Omissible int inherited) {
    public Batch {
      within("sync_batch.branches", branches, 1, 1_000_000);
      within("sync_batch.entities", entities, 2, 100_000);
      within("sync_batch.inherited", inherited, 0, 10_000);
    }
  }

  public record Branches(
      int count, int nesting, double zipf, double mainShare, @Omissible double churnPerSecond) {
    public Branches {
      within("branches.count", count, 0, 1_000_000);
      within("branches.nesting", nesting, 1, 1_000_000);
      within("branches.zipf", zipf, 0, 10);
      within("branches.main_share", mainShare, 0, 1);
      within("branches.churn_per_second", churnPerSecond, 0, 10_000);
      require(count > 0 || mainShare == 1, "branches.main_share must be 1 when there are no forks");
    }
  }

  public record Mix(double weakEdit, double weakRead, double strong) {
    public Mix {
      weights("mix", weakEdit, weakRead, strong);
    }

    double commitShare() {
      return (weakEdit + strong) / (weakEdit + weakRead + strong);
    }
  }

  public record WeakEdit(
      double setProps,
      double addLink,
      double removeLink,
      double createEntity,
      double replaceContent,
      int editsPerCommit,
      int newContentBytes,
      @Omissible @Nullable Integer addedLinksMax) {
    public WeakEdit {
      if (addedLinksMax != null) {
        within("weak_edit.added_links_max", addedLinksMax, 1, ANY);
      }
      weights("weak_edit", setProps, addLink, removeLink, createEntity, replaceContent);
      within("weak_edit.edits_per_commit", editsPerCommit, 1, 50_000);
      within("weak_edit.new_content_bytes", newContentBytes, 0, CONTENT_MEAN_MAX);
    }
  }

  public record WeakRead(int hops, double contentShare, @Omissible double upstreamShare) {
    public WeakRead {
      within("weak_read.hops", hops, 1, 100);
      within("weak_read.content_share", contentShare, 0, 1);
      within("weak_read.upstream_share", upstreamShare, 0, 1);
    }
  }

  public record Strong(int reads, int writes, double hubLinkShare, @Omissible boolean oneRequest) {
    public Strong {
      within("strong.writes", writes, 0, reads);
      within("strong.hub_link_share", hubLinkShare, 0, 1);
    }
  }

  private static void weights(String section, double... weights) {
    double sum = 0;
    for (double weight : weights) {
      within("each weight of " + section, weight, 0, ANY);
      sum += weight;
    }
    require(sum > 0, "at least one weight of " + section + " must be above 0");
  }

  private static void within(String field, double value, double min, double max) {
    require(
        value >= min && value <= max,
        "%s must be from %s to %s, not %s".formatted(field, plain(min), plain(max), plain(value)));
  }

  private static String plain(double number) {
    return number == (long) number ? Long.toString((long) number) : Double.toString(number);
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
