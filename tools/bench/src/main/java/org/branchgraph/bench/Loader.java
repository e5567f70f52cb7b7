package org.branchgraph.bench;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.branchgraph.api.ClusterGrpc;
import org.branchgraph.api.StatusQuery;
import org.branchgraph.client.Branch;
import org.branchgraph.client.Database;
import org.branchgraph.client.Transaction;

/**
 * Writes a basin to a branch. Every live entity is linked to its parent in the commit that creates
 * it, so the collector never finds one unattached, however short the retention.
 */
final class Loader {
  private static final int WIDTH = 32;
  private static final int COMMIT_BYTES = 1 << 20;
  private static final int COMMIT_EDITS = 2_000;
  private static final int SHARDS_PER_BULK = 24;
  private static final int BULK_MAX = 8;
  private static final int TRIBUTARIES_PER_TASK = 16;
  private static final int ENTITIES_PER_TASK = 128 * Basin.GARBAGE_GROUP;

  private final Basin basin;
  private final Branch branch;
  private final Team team;

  /** A commit costs something on each shard that it touches, so more shards get larger commits. */
  private final int bulk;

  private final int width;

  Loader(Basin basin, Database database, Branch branch, Team team) {
    this.basin = basin;
    this.branch = branch;
    this.team = team;
    int shards = countShards(database, branch);
    bulk = Math.clamp(shards / SHARDS_PER_BULK, 1, BULK_MAX);
    width = Math.clamp(shards / 2 / team.size(), WIDTH / bulk, WIDTH);
  }

  private static int countShards(Database database, Branch branch) {
    long from = (long) branch.info().getId() << Integer.SIZE;
    long to = from + (1L << Integer.SIZE);
    var all = StatusQuery.getDefaultInstance();
    return (int)
        Patience.get(() -> database.call(ClusterGrpc.getGetStatusMethod(), all))
            .getShardsList()
            .stream()
            .filter(shard -> shard.getFrom() < to && shard.getTo() > from)
            .count();
  }

  void load() {
    if (team.isFirst()) {
      inCommits(0, basin.stemLength(), 1, this::addLive);
    }
    team.meet("stem");
    int perTask = TRIBUTARIES_PER_TASK * basin.tributarySize();
    share(basin.stemLength(), basin.live(), perTask, 1, this::addLive);
    team.meet("tributaries");
    share(0, basin.live(), ENTITIES_PER_TASK, 1, this::addCrossLinks);
    share(basin.live(), basin.size(), ENTITIES_PER_TASK, Basin.GARBAGE_GROUP, this::addGarbage);
    team.meet("loaded");
  }

  /** Adds the edits for one entity to a commit. */
  private interface Step {
    void add(int entity, Commit commit);
  }

  /** Does this process's share of the tasks that a range of entities is cut into. */
  private void share(int from, int to, int perSmallTask, int group, Step step) {
    int perTask = perSmallTask * bulk;
    int tasks = Math.ceilDiv(to - from, perTask);
    Tasks.forEach(
        tasks,
        width,
        task -> {
          if (team.owns(task)) {
            int first = from + task * perTask;
            inCommits(first, Math.min(to, first + perTask), group, step);
          }
        });
  }

  /** Commits in order, and never between the entities of one group. */
  private void inCommits(int from, int to, int group, Step step) {
    for (int entity = from; entity < to; ) {
      var commit = new Commit();
      do {
        step.add(entity++, commit);
      } while (entity < to && !(commit.isFull(bulk) && (entity - from) % group == 0));
      Patience.commit(branch, commit::applyTo);
    }
  }

  private void addLive(int entity, Commit commit) {
    create(entity, commit);
    commit.link(basin.parent(entity), Basin.TREE_LINK, entity, 0);
  }

  private void addGarbage(int entity, Commit commit) {
    create(entity, commit);
    addCrossLinks(entity, commit);
    int next = basin.nextInGarbage(entity);
    if (next >= 0) {
      commit.link(entity, Basin.TREE_LINK, next, 0);
    }
  }

  private void addCrossLinks(int entity, Commit commit) {
    int[] targets = basin.crossLinks(entity);
    for (int key = 0; key < targets.length; key++) {
      commit.link(entity, Basin.CROSS_LINK, targets[key], key);
    }
  }

  private void create(int entity, Commit commit) {
    ByteString content = basin.content(entity);
    Map<String, Object> props = basin.props(entity);
    commit.bytes += content.size() + 16L * props.size();
    commit.creates.add(tx -> tx.create(Basin.id(entity), Basin.ENTITY_TYPE, props, content));
  }

  /** Edits that can be sent again. Links come last, so that they may name any entity in it. */
  private static final class Commit {
    private final List<Consumer<Transaction>> creates = new ArrayList<>();
    private final List<Consumer<Transaction>> links = new ArrayList<>();
    private long bytes;

    void link(int source, String type, int target, int key) {
      links.add(
          tx -> tx.link(Basin.id(source), type, Basin.id(target), Integer.toString(key), Map.of()));
    }

    boolean isFull(int bulk) {
      return bytes >= (long) bulk * COMMIT_BYTES
          || creates.size() + links.size() >= bulk * COMMIT_EDITS;
    }

    void applyTo(Transaction tx) {
      creates.forEach(edit -> edit.accept(tx));
      links.forEach(edit -> edit.accept(tx));
    }
  }
}
